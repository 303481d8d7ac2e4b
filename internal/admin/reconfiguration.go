package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/membership"
)

const (
	reconfigurationRetryInterval = 200 * time.Millisecond
	waitReasonPrintInterval      = 2 * time.Second
)

// ReconfigurationRequest asks a node for one step towards Target.
type ReconfigurationRequest struct {
	Target membership.Target `json:"target"`
	// IsDryRun asks for the plan only.
	IsDryRun bool `json:"dry_run"`
	// AreDisksTrusted is the operator's statement that no running node has lost a vote on an unfinished step.
	AreDisksTrusted bool `json:"trust_disks"`
}

// ReconfigurationProgress answers a ReconfigurationRequest.
type ReconfigurationProgress struct {
	// Bootstrap is the Client.Bootstrap of later requests, which may reach another cluster at a reused address.
	Bootstrap string `json:"founding,omitempty"`
	// Steps describes the steps that remained when the request arrived. The node attempted the first.
	Steps []string `json:"steps"`
	// WaitReason says why that step is not complete, or is empty if it is.
	WaitReason string `json:"wait_reason,omitempty"`
	// UnreachableNodes lists the members that the node cannot reach, if the step waits for one of them.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
	// RemainingSlotCount is the number of slots that the step has yet to move, or zero if that is unknown.
	RemainingSlotCount int `json:"remaining_slots,omitempty"`
	// LeavingNodes are removed and may be stopped.
	LeavingNodes []string `json:"leaving_nodes,omitempty"`
}

// Reconfiguration changes a running cluster's nodes.
type Reconfiguration struct {
	ReconfigurationRequest
	// Client has the credentials. Its address, if any, is the only one that runs steps; otherwise those of Target do.
	Client Client
	// Timeout bounds the time in which no step ends and no slot moves.
	Timeout time.Duration
	// OnProgress is called with each answer that has a step.
	OnProgress func(ReconfigurationProgress)
}

// Run repeats the request until no step remains, or once for a dry run, and returns the last answer. It
// changes to the next node when one is unavailable, and to any that reaches a member for which the step waits.
func (r *Reconfiguration) Run(ctx context.Context) (ReconfigurationProgress, error) {
	if !r.IsDryRun {
		defer r.sendMemberList(ctx)()
	}
	return r.repeatSteps(ctx, r.Target.Nodes, r.requestStep)
}

// stepRequester asks node for one step.
type stepRequester func(ctx context.Context, node membership.Node) (ReconfigurationProgress, error)

// repeatSteps is the loop of Run. It starts at the first of nodes.
func (r *Reconfiguration) repeatSteps(ctx context.Context, nodes []membership.Node, requestStep stepRequester) (ReconfigurationProgress, error) {
	nodeIndex, lastWaitReason, deadline := 0, "", time.Now().Add(r.Timeout)
	lastStep, lastSlotCount, candidateIndex := "", 0, 0
	for {
		progress, err := requestStep(ctx, nodes[nodeIndex%len(nodes)])
		if err == nil && len(progress.UnreachableNodes) > 0 && r.Client.Address == "" {
			r.Client.Bootstrap, candidateIndex = progress.Bootstrap, (candidateIndex+1)%len(nodes)
			if candidate := nodes[candidateIndex]; !slices.Contains(progress.UnreachableNodes, candidate.Name) {
				if other, err := requestStep(ctx, candidate); err == nil && len(other.UnreachableNodes) == 0 {
					progress, nodeIndex = other, candidateIndex
				}
			}
		}
		switch {
		case ctx.Err() != nil:
			return progress, ctx.Err()
		case errors.Is(err, ErrUnavailable):
			if nodeIndex++; nodeIndex == len(nodes) && lastWaitReason == "" {
				return progress, fmt.Errorf("no node can run the change; the last one: %w", err)
			}
		case err != nil || r.IsDryRun || len(progress.Steps) == 0:
			return progress, err
		default:
			r.Client.Bootstrap = progress.Bootstrap
			r.OnProgress(progress)
			lastWaitReason = progress.Steps[0] + ": " + progress.WaitReason
			if slotCount := cmp.Or(progress.RemainingSlotCount, lastSlotCount); progress.Steps[0] != lastStep || slotCount != lastSlotCount {
				lastStep, lastSlotCount, deadline = progress.Steps[0], slotCount, time.Now().Add(r.Timeout)
			}
			if progress.WaitReason == "" {
				continue
			}
			err = errors.New(lastWaitReason)
		}
		if time.Now().After(deadline) {
			return progress, fmt.Errorf("no progress for %v; run the command again to resume: %w", r.Timeout, err)
		}
		time.Sleep(reconfigurationRetryInterval)
	}
}

func (r *Reconfiguration) requestStep(ctx context.Context, node membership.Node) (progress ReconfigurationProgress, err error) {
	client := r.Client
	if client.Address == "" {
		client.Address = node.Addresses.Admin
	}
	err = client.callWithTimeout(ctx, http.MethodPost, "/reconfigure", r.ReconfigurationRequest, &progress)
	return progress, err
}

// GetMembership returns the newest membership that the node knows.
func (c Client) GetMembership(ctx context.Context) (current membership.Membership, err error) {
	err = c.callWithTimeout(ctx, http.MethodGet, "/membership", nil, &current)
	return current, err
}

// NewProgressPrinter returns an OnProgress that prints each step once, and its WaitReason periodically.
func NewProgressPrinter(output io.Writer) func(ReconfigurationProgress) {
	var lastStep string
	var stepNumber int
	var printTime time.Time
	return func(progress ReconfigurationProgress) {
		if step := progress.Steps[0]; step != lastStep {
			stepNumber++
			lastStep, printTime = step, time.Now()
			_, _ = fmt.Fprintf(output, "[%d/%d] %s\n", stepNumber, stepNumber+len(progress.Steps)-1, step)
		} else if progress.WaitReason != "" && time.Since(printTime) >= waitReasonPrintInterval {
			printTime = time.Now()
			_, _ = fmt.Fprintf(output, "      %s\n", progress.WaitReason)
		}
	}
}
