package dataserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/pacing"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	methodWriteRows rpc.Method = "write-rows"

	// A row write costs writeByteCost for each byte of its payload, writeKeyCost for each key and writeOperationCost.
	writeByteCost      = 3
	writeKeyCost       = 64
	writeOperationCost = 1024
	// The proposals of a chunk that fail are repeated after rowRetryDelay, for up to rowRetryTimeout.
	rowRetryDelay   = 200 * time.Millisecond
	rowRetryTimeout = 4 * time.Second
)

type relayedChunk struct {
	admin.RowWrite
	ByteCount int64 `json:"byte_count"`
}

// WriteRows implements admin.DataServer. It relays the chunk to this site's replica of its first slot, if
// that is reachable, so that the work is spread over the site and one pacer sees all writes to a partition.
func (s *Server) WriteRows(ctx context.Context, write admin.RowWrite, chunk []byte, output io.Writer) error {
	if nodes := s.Views.ListReplicaNodes(s.findSlotOwner(write.FirstSlot % slotmap.SlotCount)); len(nodes) > 0 && nodes[0] != s.Self {
		if connection, err := s.Calls.OpenStream(ctx, nodes[0], methodWriteRows, relayedChunk{write, int64(len(chunk))}); err == nil {
			if _, err = connection.Write(chunk); err == nil {
				_, err = io.Copy(output, connection)
			}
			return err
		}
	}
	return s.answerChunk(ctx, write, bytes.NewReader(chunk), output)
}

func (s *Server) receiveChunk(ctx context.Context, relayed relayedChunk, stream io.ReadWriter) error {
	return s.answerChunk(ctx, relayed.RowWrite, io.LimitReader(stream, relayed.ByteCount), stream)
}

// answerChunk stores a chunk, and writes keep-alive white space and then an admin.RowWriteResult to output.
func (s *Server) answerChunk(ctx context.Context, write admin.RowWrite, chunk io.Reader, output io.Writer) error {
	operations, err := compileChunk(write, chunk, s.Views.ClusterVersion.Get(), max(admin.JobLifetime, s.Views.GetCluster().TokenRetention))
	if err = cmp.Or(admin.ValidateSpeed(write.Speed), err); err != nil {
		// A relay that fails leaves a truncated chunk, which the client may send again.
		return json.NewEncoder(output).Encode(admin.RowWriteResult{Error: err.Error(), IsInvalid: !errors.Is(err, io.ErrUnexpectedEOF)})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stored, _ := s.writePacers.LoadOrStore(s.findSlotOwner(write.FirstSlot%slotmap.SlotCount), newWritePacer())
	pacer := stored.(*writePacer)
	result, err := admin.RunWithKeepAlive(keepAliveFilter{pacer, output}, func() admin.RowWriteResult { return s.runOperations(ctx, pacer, operations, write.Speed) })
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(result)
}

// WriteFence implements admin.DataServer. It has its own pacer, so that it does not wait for the chunks that it supersedes.
func (s *Server) WriteFence(ctx context.Context, write admin.FenceWrite) (result admin.RowWriteResult, err error) {
	if write.Fence.Job == "" || len(write.Slots) > admin.MaxFencedSlots {
		return result, fmt.Errorf("%w: a fence needs a job, and at most %d slots", admin.ErrInvalid, admin.MaxFencedSlots)
	}
	operations := make([]command.Operation, len(write.Slots))
	for index, slot := range write.Slots {
		if operations[index], err = command.CompileFence(write.Fence, slot); err != nil {
			return result, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
		}
	}
	return s.runOperations(ctx, newWritePacer(), operations, 1), nil
}

// runOperations submits operations, and then again those that failed.
func (s *Server) runOperations(ctx context.Context, pacer *writePacer, operations []command.Operation, speed float64) (result admin.RowWriteResult) {
	for retryDeadline := (time.Time{}); len(operations) > 0; {
		replies, err := s.submitOperations(ctx, pacer, operations, speed)
		var failed []command.Operation
		for index, reply := range replies {
			keptCount, replyErr := parseIntegerReply(reply)
			if bytes.HasPrefix(reply, []byte("-ERR")) { // such as for a chunk ID that was used for other rows
				return admin.RowWriteResult{Error: replyErr.Error(), IsInvalid: true}
			}
			if result.KeptCount += keptCount; replyErr != nil {
				failed, err = append(failed, operations[index]), replyErr
			}
		}
		if operations, retryDeadline = failed, cmp.Or(retryDeadline, time.Now().Add(rowRetryTimeout)); err == nil {
			break
		} else if replies == nil || time.Now().After(retryDeadline) {
			return admin.RowWriteResult{Error: err.Error()}
		}
		time.Sleep(rowRetryDelay)
	}
	return result
}

// submitOperations returns the replies to operations, which it submits at the rate of pacer.
func (s *Server) submitOperations(ctx context.Context, pacer *writePacer, operations []command.Operation, speed float64) ([][]byte, error) {
	if err := pacer.permit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	pacer.resetIfIdle(time.Now())
	replies, pendingCost := make([][]byte, len(operations)), 0
	var answers sync.WaitGroup
	var err error
	for index := 0; index < len(operations) && err == nil; index++ {
		operation, startTime := operations[index], time.Now()
		operation.Keys = slices.Clone(operation.Keys) // The replica keeps and modifies them.
		answers.Add(1)
		// A random session number belongs to no client connection.
		s.Router.Submit(rand.Uint64(), operation, func(reply []byte) {
			pacer.recordAnswer(startTime, time.Now(), reply[0] == '-')
			replies[index] = bytes.Clone(reply)
			answers.Done()
		})
		pendingCost += writeByteCost*len(operation.Payload) + writeKeyCost*len(operation.Keys) + writeOperationCost
		if pendingCost >= writeBurstCost/2 || index == len(operations)-1 {
			err, pendingCost = pacing.WaitForCost(ctx, pacer.limiter, int(float64(pendingCost)/speed)), 0
		}
	}
	pacer.permit.Release(1)
	if err != nil {
		return nil, err
	}
	answers.Wait()
	return replies, nil
}

// compileChunk returns the same operations for the same arguments. Each has the rows of one slot, so it is
// routed like a client's write, and a token from the chunk's ID, so it can be repeated at any node.
func compileChunk(write admin.RowWrite, stream io.Reader, clusterVersion formats.Cluster, retention time.Duration) ([]command.Operation, error) {
	if write.ID == "" || write.Mode == command.RowModeCopy {
		return nil, errors.New("a chunk needs a chunk_id, and a mode other than copy")
	}
	var rows []rowformat.Row
	addRow := func(row rowformat.Row) error {
		rows = append(rows, row.Clone())
		return row.CheckClusterVersion(clusterVersion)
	}
	if _, err := rowstream.Read(stream, addRow); err != nil {
		return nil, err
	}
	slices.SortStableFunc(rows, func(a, b rowformat.Row) int { return cmp.Compare(a.GetSlot(), b.GetSlot()) })
	var operations []command.Operation
	var batch command.RowBatch
	for index, row := range rows {
		if isFull := batch.AddRow(row); !isFull && index+1 < len(rows) && rows[index+1].GetSlot() == row.GetSlot() {
			continue
		}
		token := fmt.Appendf(nil, "%s/%d", write.ID, len(operations))
		options := command.RowOptions{Mode: write.Mode, Token: token, Conditions: write.RowConditions, Options: command.Options{TokenRetention: retention}}
		operation, err := command.CompileRows(batch.Rows, options)
		if err != nil {
			return nil, err
		}
		operations, batch = append(operations, operation), command.RowBatch{Rows: batch.Rows[:0]}
	}
	return operations, nil
}

// parseIntegerReply returns the value of an integer reply, or any other reply as an error.
func parseIntegerReply(reply []byte) (int64, error) {
	text := string(bytes.TrimSpace(reply[1:]))
	if reply[0] != ':' {
		return 0, errors.New(text)
	}
	return strconv.ParseInt(text, 10, 64)
}
