package node

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

// runUntilFailure returns the error of step, or a failure that is reported meanwhile. A store operation
// that fails, as on a full disk, reports its failure and never returns.
func (n *node) runUntilFailure(step func() error) error {
	result := make(chan error, 1)
	go func() { result <- step() }()
	select {
	case err := <-result:
		if errors.Is(err, diskfile.ErrUnreadable) {
			return classifyFailure(err)
		}
		return err
	case err := <-n.firstFailure:
		return classifyFailure(err)
	}
}

func (n *node) reportFailure(err error) {
	select {
	case n.firstFailure <- err:
	default:
	}
}

// classifyFailure marks the failures that a restart repairs.
func classifyFailure(err error) error {
	if errors.Is(err, diskfile.ErrDamaged) {
		return fmt.Errorf("%w: %w", datadir.ErrRepairable, err)
	}
	return fmt.Errorf("the node has stopped: %w", err)
}
