package diskproof

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestHoldoverSurvivesOnlyTheProcess(t *testing.T) {
	useTemporaryDirectory(t)
	first, err := (*Memory)(nil).OpenHoldover("data")
	testutil.RequireNoError(t, err)
	first.StoreOffsets(1, 2, 3)
	reopened, err := (*Memory)(nil).OpenHoldover("data")
	testutil.RequireNoError(t, err)
	if bootTime, low, high, isStored := reopened.LoadOffsets(); bootTime != 1 || low != 2 || high != 3 || !isStored {
		t.Errorf("loaded %d, %d, %d and %t; expected 1, 2, 3 and true", bootTime, low, high, isStored)
	}
	reopened.stamp++ // another boot
	if _, _, _, isStored := reopened.LoadOffsets(); isStored {
		t.Error("the offsets of another boot were loaded")
	}
}
