package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/membership"
)

// PinPath is the path of the steps of 'onetrip slots pin' and 'unpin'.
const PinPath = "/slots/pin"

// PinRequest asks a node for one step towards a pin, or towards its removal. The answer is a ReconfigurationProgress.
type PinRequest struct {
	membership.Pin
	// IsUnpin removes the pin of Tag, whatever its other fields.
	IsUnpin bool `json:"unpin,omitempty"`
	// IsContinued is set once a request of the command has been accepted, so that its own removal of the pin is no error.
	IsContinued bool `json:"continued,omitempty"`
	// IsStored is set once the membership had the change. It is then not stored again, which would undo a later command.
	IsStored bool `json:"stored,omitempty"`
}

// Describe returns the change as an imperative.
func (r PinRequest) Describe() string {
	switch {
	case r.IsUnpin:
		return fmt.Sprintf("unpin the tag %q (slot %d)", r.Tag, r.GetSlot())
	case r.IsExclusive:
		return fmt.Sprintf("pin the tag %q (slot %d) exclusively to partition %d", r.Tag, r.GetSlot(), r.Partition)
	}
	return fmt.Sprintf("pin the tag %q (slot %d) to partition %d", r.Tag, r.GetSlot(), r.Partition)
}

// ChangePin repeats request until the slots have moved. It starts at c.Address, and continues at other members if that node
// fails. timeout and onProgress are those of a Reconfiguration.
func (c Client) ChangePin(ctx context.Context, request PinRequest, timeout time.Duration, onProgress func(ReconfigurationProgress)) error {
	if err := membership.CheckTag(request.Tag); err != nil { // JSON would replace invalid UTF-8.
		return err
	}
	current, err := c.GetMembership(ctx)
	if err != nil {
		return err
	}
	steps := Reconfiguration{Timeout: timeout, OnProgress: onProgress}
	nodes := slices.Insert(current.Nodes, 0, membership.Node{Addresses: membership.Addresses{Admin: c.Address}})
	_, err = steps.repeatSteps(ctx, nodes, func(ctx context.Context, node membership.Node) (progress ReconfigurationProgress, err error) {
		c.Address = node.Addresses.Admin
		if err = c.callWithTimeout(ctx, http.MethodPost, PinPath, request, &progress); err == nil {
			c.Bootstrap = progress.Bootstrap
			request.IsContinued, request.IsStored = true, request.IsStored || len(progress.Steps) <= 1 || progress.WaitReason == ""
		}
		return progress, err
	})
	return err
}
