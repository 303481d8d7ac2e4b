package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command/commandtest"
)

func TestMain(m *testing.M) { commandtest.RunWithAccessCheck(m) }
