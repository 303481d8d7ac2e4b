package node

import (
	"errors"
	"syscall"
	"testing"
)

func TestFailureEndsAStepThatNeverReturns(t *testing.T) {
	n := &node{failures: make(chan error, 1)}
	err := n.runUntilFailure(func() error {
		n.reportFailure(syscall.ENOSPC)
		<-t.Context().Done()
		return nil
	})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("runUntilFailure returned %v, expected the reported failure", err)
	}
}
