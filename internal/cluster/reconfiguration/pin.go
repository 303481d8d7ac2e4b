package reconfiguration

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// This file runs the steps of 'onetrip slots pin' and 'unpin'. The first stores the pins in the membership, and the second moves the slots.

func (c *Coordinator) servePinStep(ctx context.Context, request admin.PinRequest) (progress admin.ReconfigurationProgress, err error) {
	if err := membership.CheckTag(request.Tag); err != nil {
		return progress, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	ctx = context.WithoutCancel(ctx)
	c.stepMutex.Lock()
	defer c.stepMutex.Unlock()
	run := c.startStepRun(ctx)
	if err := run.checkViewIsCurrent(); err != nil {
		return progress, err
	}
	current := run.View.Membership
	next, err := planPinChange(current, request)
	if err != nil {
		return progress, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	progress.Bootstrap, progress.Steps = c.Views.FormatBootstrap(), []string{"move the slots"}
	if next != nil {
		progress.Steps = []string{request.Describe(), progress.Steps[0]}
	} else if err = run.moveSlots(ctx); err == nil && current.IsBalanced {
		return admin.ReconfigurationProgress{Bootstrap: progress.Bootstrap}, nil
	} else {
		next = current.WithBalancedSlots()
	}
	if err == nil {
		run.Step = &membership.Step{Description: progress.Steps[0], Next: next}
		err = run.runStep(ctx, admin.ReconfigurationRequest{})
	}
	if err != nil {
		run.reportWait(&progress, err)
	}
	return progress, nil
}

// planPinChange returns the successor of current that request asks for, or nil if current has that state.
func planPinChange(current *membership.Membership, request admin.PinRequest) (*membership.Membership, error) {
	stored := current.FindPin(request.Tag)
	switch {
	case current.GetClusterVersion() < formats.Cluster3:
		return nil, fmt.Errorf("pins need cluster version %d, and the cluster has %d; run 'onetrip upgrade finalize' first", formats.Cluster3, current.GetClusterVersion())
	case request.IsUnpin && stored == nil && current.IsBalanced && !request.IsContinued:
		return nil, fmt.Errorf("the tag %q is not pinned; 'onetrip slots' lists the pins", request.Tag)
	case request.IsUnpin && stored == nil, !request.IsUnpin && stored != nil && *stored == request.Pin:
		return nil, nil
	case request.IsStored:
		return nil, fmt.Errorf("another command has changed the pin of the tag %q meanwhile", request.Tag)
	case request.IsUnpin:
		return current.WithoutPin(request.Tag), nil
	}
	return current.WithPin(request.Pin)
}
