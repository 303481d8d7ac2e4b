package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/rowstream"
)

// A row write costs the size of its payload, writeKeyCost for each key and writeOperationCost. See
// journal/data-transfers.md for the rate, which applies to each partition.
const (
	writeKeyCost       = 256
	writeOperationCost = 1024
	writeCostPerSecond = 32 << 20
	writeBurstCost     = 128 << 10
	// maxConcurrentRowWrites bounds the unanswered proposals of one chunk. The others wait.
	maxConcurrentRowWrites = 2048
	// A proposal that fails is repeated after rowRetryDelay, until its chunk is rowRetryTimeout old.
	rowRetryDelay   = 200 * time.Millisecond
	rowRetryTimeout = 8 * time.Second
)

// WriteRows implements admin.DataServer. Each proposal has the rows of one slot, so it is routed like a
// client's write, and a token from the chunk's ID, so it can be repeated at any node.
func (s *dataServer) WriteRows(ctx context.Context, write admin.RowWrite, stream io.Reader) (int64, error) {
	if err := validateSpeed(write.Speed); err != nil {
		return 0, err
	}
	operations, err := compileChunk(write, stream, max(admin.JobLifetime, s.node.getCluster().TokenRetention))
	if err != nil {
		return 0, fmt.Errorf("%w: chunk %q: %w", admin.ErrInvalid, write.ID, err)
	}
	retryDeadline := time.Now().Add(rowRetryTimeout)
	var keptCount atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRowWrites)
	for _, operation := range operations {
		cost := len(operation.Payload) + writeKeyCost*len(operation.Keys) + writeOperationCost
		if err = waitForCost(groupContext, s.getWriteLimiter(operation.Slot), int(float64(cost)/write.Speed)); err != nil {
			break
		}
		group.Go(func() error {
			count, err := s.submitRowWrite(groupContext, operation, retryDeadline)
			keptCount.Add(count)
			return err
		})
	}
	if err = cmp.Or(group.Wait(), err); err != nil {
		return 0, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	return keptCount.Load(), nil
}

// compileChunk returns the same operations for the same arguments.
func compileChunk(write admin.RowWrite, stream io.Reader, retention time.Duration) ([]command.Operation, error) {
	if write.ID == "" || write.Mode == command.RowModeCopy {
		return nil, errors.New("it needs an ID, and a mode other than copy")
	}
	var rows []command.Row
	if _, err := rowstream.Read(stream, func(row command.Row) error { rows = append(rows, row.Clone()); return nil }); err != nil {
		return nil, err
	}
	slices.SortStableFunc(rows, func(a, b command.Row) int { return cmp.Compare(a.GetSlot(), b.GetSlot()) })
	var operations []command.Operation
	var batch command.RowBatch
	for index, row := range rows {
		if isFull := batch.AddRow(row); !isFull && index+1 < len(rows) && rows[index+1].GetSlot() == row.GetSlot() {
			continue
		}
		token := fmt.Appendf(nil, "%s/%d", write.ID, len(operations))
		operation, err := command.CompileRows(batch.Rows, command.RowOptions{Mode: write.Mode, Token: token, Options: command.Options{TokenRetention: retention}})
		if err != nil {
			return nil, err
		}
		operations, batch = append(operations, operation), command.RowBatch{Rows: batch.Rows[:0]}
	}
	return operations, nil
}

func (s *dataServer) getWriteLimiter(slot uint16) *rate.Limiter {
	limiter, _ := s.writeLimiters.LoadOrStore(s.findSlotOwner(slot), rate.NewLimiter(writeCostPerSecond, writeBurstCost))
	return limiter.(*rate.Limiter)
}

func (s *dataServer) submitRowWrite(ctx context.Context, operation command.Operation, retryDeadline time.Time) (int64, error) {
	for {
		attempt := operation
		attempt.Keys = slices.Clone(operation.Keys) // The replica keeps and modifies them.
		// A random session number belongs to no client connection.
		keptCount, err := awaitInteger(ctx, func(done func([]byte)) { s.node.router.Submit(rand.Uint64(), attempt, done) })
		if err == nil || ctx.Err() != nil || time.Now().After(retryDeadline) {
			return keptCount, err
		}
		time.Sleep(rowRetryDelay)
	}
}

// awaitInteger returns the integer that submit passes to done in RESP, or any other reply as an error.
func awaitInteger(ctx context.Context, submit func(done func(reply []byte))) (int64, error) {
	replies := make(chan []byte, 1)
	submit(func(reply []byte) { replies <- bytes.Clone(reply) })
	select {
	case reply := <-replies:
		text := string(bytes.TrimSpace(reply[1:]))
		if reply[0] != ':' {
			return 0, errors.New(text)
		}
		return strconv.ParseInt(text, 10, 64)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
