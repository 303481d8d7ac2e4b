package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// The paths of the routes that concern slots.
const (
	SlotsPath     = "/slots"
	RebalancePath = "/rebalance"
	TopTagsPath   = "/slots/top"
)

// Slots is the division of the hash slots among the partitions.
type Slots struct {
	Partitions []PartitionSlots `json:"partitions"`
	Pins       []PinnedSlot     `json:"pins,omitempty"`
}

// PinnedSlot is a pin and the state of its slot.
type PinnedSlot struct {
	membership.Pin
	Slot uint16 `json:"slot"`
	// Owner differs from Partition until the slot has moved.
	Owner slotmap.PartitionID `json:"owner"`
}

// PartitionSlots describes the slots of one partition.
type PartitionSlots struct {
	ID    slotmap.PartitionID `json:"id"`
	Owned slotmap.Table       `json:"owned"`
	// Departing has the slots whose slot migration from this partition is unfinished, each with its next owner.
	Departing slotmap.Table `json:"departing"`
}

// RebalanceRequest asks for equal shares of the slots.
type RebalanceRequest struct {
	// Partitions get the shares, and all others only their pinned slots. Nil selects every partition without an exclusive pin.
	Partitions []slotmap.PartitionID `json:"partitions"`
}

// RebalanceProgress answers a RebalanceRequest, which the client repeats until RemainingSlots is zero.
type RebalanceProgress struct {
	RemainingSlots int `json:"remaining_slots"`
}

// GetSlots returns the slots of every partition.
func (c Client) GetSlots(ctx context.Context) (slots Slots, err error) {
	err = c.callWithTimeout(ctx, http.MethodGet, SlotsPath, nil, &slots)
	return slots, err
}

// AdvanceRebalancing sends request once.
func (c Client) AdvanceRebalancing(ctx context.Context, request RebalanceRequest) (progress RebalanceProgress, err error) {
	err = c.callWithTimeout(ctx, http.MethodPost, RebalancePath, request, &progress)
	return progress, err
}

// WriteTable writes one line for each partition, and one for each pin.
func (s *Slots) WriteTable(output io.Writer) error {
	var text strings.Builder
	text.WriteString("PARTITION\tSLOTS\tDEPARTING\tRANGES\n")
	for _, partition := range s.Partitions {
		var merged slotmap.Table
		for _, run := range partition.Owned {
			merged = merged.Append(slotmap.Run{First: run.First, Last: run.Last})
		}
		ranges := make([]string, len(merged))
		for index, run := range merged {
			ranges[index] = fmt.Sprintf("%d-%d", run.First, run.Last)
		}
		fmt.Fprintf(&text, "%d\t%d\t%d\t%s\n", partition.ID, merged.CountSlots(), partition.Departing.CountSlots(), strings.Join(ranges, " "))
	}
	if len(s.Pins) > 0 {
		text.WriteString("\nPINNED TAG\tSLOT\tPARTITION\tEXCLUSIVE\tOWNER\n")
	}
	for _, pin := range s.Pins {
		fmt.Fprintf(&text, "%q\t%d\t%d\t%t\t%d\n", pin.Tag, pin.Slot, pin.Partition, pin.IsExclusive, pin.Owner)
	}
	return writeAligned(output, text.String())
}

// TopTags has the busiest hash tags of the last 10 s at all sites, most writes first.
type TopTags []telemetry.HotTag

// GetTopTags returns the busiest tags at the nodes that answer.
func (c Client) GetTopTags(ctx context.Context) (tags TopTags, err error) {
	err = c.callWithTimeout(ctx, http.MethodGet, TopTagsPath, nil, &tags)
	return tags, err
}

// WriteTable writes one line for each tag.
func (t TopTags) WriteTable(output io.Writer) error {
	var text strings.Builder
	text.WriteString("TAG\tSLOT\tPARTITION\tWRITES/S\tREADS/S\n")
	for _, tag := range t {
		fmt.Fprintf(&text, "%s\t%d\t%d\t%.1f\t%.1f\n", tag.Tag, tag.Slot, tag.Partition, tag.WriteRate, tag.ReadRate)
	}
	return writeAligned(output, text.String())
}
