package backup

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Each run of a job writes under a command.Fence. It starts with an odd generation, and makes its last writes with
// the next one, so that no delayed write of its own or of an earlier run follows them.

// maxConcurrentFenceWrites bounds the requests that store one fence.
const maxConcurrentFenceWrites = 8

// acquireFence returns a fence of the named job that is valid for lifetime, with a generation above minGeneration.
// No earlier run can change the job's record afterwards, so the caller must read that again. The clock must have been read.
func (c *cluster) acquireFence(ctx context.Context, name string, minGeneration uint32, lifetime time.Duration) (command.Fence, error) {
	content, err := c.readJobRow(ctx, command.GetFenceRowName(name))
	if err != nil {
		return command.Fence{}, err
	}
	stored, err := command.DecodeFence(content)
	if err != nil {
		return command.Fence{}, err
	}
	fence := command.Fence{
		Job: name, Generation: (max(stored.Generation, minGeneration) + 1) | 1, Run: rand.Uint64(),
		DeadlineMilliseconds: max(stored.DeadlineMilliseconds, c.getLatestTime().Add(lifetime).UnixMilli()),
	}
	return fence, c.writeFence(ctx, fence, []uint16{rowformat.JobSlot})
}

// writeFence returns once slots refuse the writes of every earlier generation of the fence's job.
func (c *cluster) writeFence(ctx context.Context, fence command.Fence, slots []uint16) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFenceWrites)
	for batch := range slices.Chunk(slots, admin.MaxFencedSlots) {
		group.Go(func() error {
			return c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) error {
				return client.WriteFence(ctx, admin.FenceWrite{Fence: fence, Slots: batch})
			})
		})
	}
	return group.Wait()
}

// advanceFence moves the run to its second generation.
func (j *job) advanceFence(ctx context.Context, c *cluster) error {
	j.fence.Generation++
	return c.writeFence(ctx, j.fence, []uint16{rowformat.JobSlot})
}

// fenceSlots returns once no chunk of an earlier generation can take effect.
func (j *job) fenceSlots(ctx context.Context, c *cluster) error {
	return c.writeFence(ctx, j.fence, j.Progress.Slots.ListSlots())
}

// getWriteFence returns the fence of the run's row writes, which must not outlast the tokens of the job's chunks.
func (j *job) getWriteFence() command.Fence {
	fence := j.fence
	if j.canExpire() {
		fence.DeadlineMilliseconds = min(fence.DeadlineMilliseconds, j.StartTime.Add(admin.JobLifetime).UnixMilli())
	}
	return fence
}
