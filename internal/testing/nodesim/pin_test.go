//go:build linux

package nodesim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// exclusivePin moves the slot of storedKeys[0] to partition 1.
var exclusivePin = admin.PinRequest{Pin: membership.Pin{Tag: "b", Partition: 1, IsExclusive: true}}

func (p procedure) changePin(ctx context.Context, m *Machine, request admin.PinRequest) error {
	return m.GetAdminClient().ChangePin(ctx, request, readinessTimeout, admin.NewProgressPrinter(p.t.Output()))
}

// interruptPinChange ends the command directly after it has stored request.
func (p procedure) interruptPinChange(request admin.PinRequest) {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	if err := p.Sites[0][0].GetAdminClient().ChangePin(ctx, request, readinessTimeout, func(admin.ReconfigurationProgress) { cancel() }); !errors.Is(err, context.Canceled) {
		p.t.Fatalf("the interrupted command returned %v, expected its cancellation", err)
	}
}

// requireSlotCounts also requires that no slot moves, and that each pinned slot is in its partition.
func (p procedure) requireSlotCounts(expected ...int) {
	p.t.Helper()
	var slots admin.Slots
	p.waitForSuccess(func(ctx context.Context) (err error) {
		slots, err = p.Sites[1][0].GetAdminClient().GetSlots(ctx)
		return err
	})
	var counts []int
	for _, partition := range slots.Partitions {
		counts = append(counts, partition.Owned.CountSlots()+slotmap.SlotCount*partition.Departing.CountSlots())
	}
	if !slices.Equal(counts, expected) || slices.ContainsFunc(slots.Pins, func(pin admin.PinnedSlot) bool { return pin.Owner != pin.Partition }) {
		p.t.Fatalf("the slots are %+v, expected the counts %v and the pinned owners", slots, expected)
	}
}

func TestPinSurvivesKillsAndReconfiguration(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.interruptPinChange(exclusivePin)
		results := make(chan error, 1)
		go func() { results <- p.changePin(t.Context(), p.Sites[0][1], exclusivePin) }()
		time.Sleep(2 * time.Second)
		p.Sites[0][1].Kill()
		testutil.RequireNoError(t, <-results)
		p.requireSlotCounts(slotmap.SlotCount-1, 1)

		p.Sites[0][1].Start()
		for _, m := range p.ListMachines() {
			m.Kill()
			m.Start()
		}
		p.waitForSuccess(func(ctx context.Context) error { return WaitUntilReady(ctx, p.ListMachines()...) })
		_, err := p.buildChange(p.Sites[0][1], p.Sites[1][1], p.Sites[2][1]).Run(t.Context())
		p.requireError(err, `retire partition 1, to which the tag "b" is pinned`)
		growth := p.buildChange()
		growth.Target.PartitionCount = 3
		_, err = growth.Run(t.Context())
		testutil.RequireNoError(t, err)
		p.requireSlotCounts(8192, 1, 8191)

		unpin := admin.PinRequest{Pin: membership.Pin{Tag: "b"}, IsUnpin: true}
		p.interruptPinChange(unpin)
		testutil.RequireNoError(t, p.changePin(t.Context(), p.Sites[2][0], unpin))
		p.requireSlotCounts(5462, 5461, 5461)
		p.requireError(p.changePin(t.Context(), p.Sites[2][0], unpin), `the tag "b" is not pinned`)
		p.requireStoredKeys(p.Sites[2][1])
	})
}

func TestLaterPinCommandEndsAnEarlierOne(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		later := admin.PinRequest{Pin: membership.Pin{Tag: "b", Partition: 0}}
		runLaterCommand := sync.OnceFunc(func() { testutil.RequireNoError(t, p.changePin(t.Context(), p.Sites[1][0], later)) })
		err := p.Sites[0][0].GetAdminClient().ChangePin(t.Context(), exclusivePin, readinessTimeout, func(admin.ReconfigurationProgress) { runLaterCommand() })
		p.requireError(err, "another command has changed the pin")
		p.requireSlotCounts(8192, 8192)
	})
}

func TestPinNeedsClusterVersion3(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		for _, m := range p.ListMachines() {
			m.ClusterVersions = buildRange(formats.Cluster3 - 1)
		}
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		p.requireError(p.changePin(t.Context(), p.Sites[0][0], exclusivePin), "onetrip upgrade finalize")
	})
}
