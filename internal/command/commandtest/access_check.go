package commandtest

import (
	"flag"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
)

// RunWithAccessCheck is the body of a TestMain. It omits the check if benchmarks run, which would measure it.
func RunWithAccessCheck(m *testing.M) {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() == "" {
		command.EnableAccessCheck()
	}
	m.Run()
}
