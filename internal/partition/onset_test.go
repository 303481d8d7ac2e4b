package partition

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/router"
)

func TestSuddenOverloadAdmitsNoWriteThatTimesOut(t *testing.T) {
	m := clusterModel{offeredRate: 32_000, capacity: 500}
	m.runModel()
	knownissue.ExpectFailure(t, func() error {
		if highest := slices.Max(m.latencies[0]); highest > router.RequestTimeout {
			return fmt.Errorf("an admitted write takes %v, and so gets -UNKNOWN; expected at most %v", highest, router.RequestTimeout)
		}
		return nil
	})
}
