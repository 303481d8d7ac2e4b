package node

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

func TestFailureEndsAStepThatNeverReturns(t *testing.T) {
	n := &node{firstFailure: make(chan error, 1)}
	err := n.runUntilFailure(func() error {
		n.reportFailure(syscall.ENOSPC)
		<-t.Context().Done()
		return nil
	})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("runUntilFailure returned %v, expected the reported failure", err)
	}
}

func TestOnlyDamageIsRepairable(t *testing.T) {
	for cause, expected := range map[error]bool{diskfile.ErrDamaged: true, diskfile.ErrVersion: false, syscall.ENOSPC: false} {
		if err := classifyFailure(fmt.Errorf("log: %w", cause)); errors.Is(err, datadir.ErrRepairable) != expected || !errors.Is(err, cause) {
			t.Errorf("%v is classified as %v", cause, err)
		}
	}
}
