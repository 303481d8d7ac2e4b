package statemachine

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOpenViewRefusesOptionsThatExcludeEachOther(t *testing.T) {
	d := openDriver(t)
	for _, options := range []ViewOptions{{Position: d.position, StreamsChanges: true}, {IncludesSuspended: true, TrackedSlots: allSlots}} {
		failures := make(chan error, 1)
		d.OpenView(options, func(_ *Snapshot, err error) { failures <- err })
		testutil.RequireError(t, testutil.ReceiveValue(t, failures), "exclude each other")
	}
}
