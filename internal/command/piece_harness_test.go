package command_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newPartitionedDatabase divides the slots evenly. With three partitions, the hash tags b, c and a are in partitions 0, 1 and 2.
func newPartitionedDatabase(t testing.TB, partitionCount int) *database {
	d := newDatabase(t)
	d.partitionCount = partitionCount
	return d
}

// participantState is a guardedState that also fails the test on an access to a page of another partition.
type participantState struct {
	guardedState
	claims     slotmap.Table
	writeCount int
}

func (s *participantState) checkOwner(storageKey []byte) {
	if storageKey[0] == rowformat.RowPage && s.claims.FindRun(rowformat.DecodeSlot(storageKey)).Version == 0 {
		s.t.Fatalf("a piece with the slots %v accessed the page %q", s.claims, storageKey)
	}
}

func (s *participantState) Get(storageKey []byte) ([]byte, bool) {
	s.checkOwner(storageKey)
	return s.guardedState.Get(storageKey)
}

func (s *participantState) Set(storageKey, value []byte) {
	s.checkOwner(storageKey)
	s.guardedState.Set(storageKey, value)
	s.writeCount++
}

func (s *participantState) Delete(storageKey []byte) {
	s.checkOwner(storageKey)
	s.guardedState.Delete(storageKey)
	s.writeCount++
}

// buildPieces returns the pieces of operation, with time bounds.
func (d *database) buildPieces(operation command.Operation) []command.Operation {
	groups, err := command.GroupKeysBySlot(operation.Payload)
	testutil.RequireNoError(d.t, err)
	pieces := command.SplitByOwner(groups, slotmap.DivideEvenly([]slotmap.PartitionID{0, 1, 2, 3, 4}[:d.partitionCount]))
	command.ConvertToPieces(pieces, &operation, uint64(len(d.history)+1<<32), d.allowsVerdicts)
	for index := range pieces {
		pieces[index].Payload, _ = command.AddTimeBounds(harnessClusterVersion, d.getInterval(), pieces[index].Payload)
	}
	return pieces
}

// executePieces runs operation as a transaction across partitions, and repeats it after a void attempt.
func (d *database) executePieces(operation command.Operation) string {
	pieces := d.buildPieces(operation)
	return d.repeatAttempts(pieces)
}

func (d *database) repeatAttempts(pieces []command.Operation) string {
	for {
		results := d.exchangeInputs(pieces)
		if results[0].NeedsRows {
			for index := range pieces {
				command.RequireRows(pieces[index].Payload)
			}
			continue
		}
		if command.UsesVerdicts(pieces[0].Payload) && results[0].HasEffect {
			d.verdictCount++
		}
		for index, result := range results {
			if result.HasEffect != results[0].HasEffect || !bytes.Equal(result.Reply, results[0].Reply) {
				d.t.Fatalf("participant %d has HasEffect %v and reply %.200q, unlike participant 0 with %.200q", index, result.HasEffect, result.Reply, results[0].Reply)
			}
			pieces[index].Keys = append(pieces[index].Keys, result.Undeclared...)
		}
		if results[0].HasEffect {
			d.history = append(d.history, make([]proposal, len(pieces))...)
			return string(results[0].Reply)
		}
		if d.retryCount++; !slices.ContainsFunc(results, func(r order.PieceResult) bool { return len(r.Undeclared) > 0 }) {
			d.t.Fatal("a void attempt has no undeclared key")
		}
	}
}

// exchangeInputs calls the participants in a random order until all have finished.
func (d *database) exchangeInputs(pieces []command.Operation) []order.PieceResult {
	random, results, inputs := rand.New(rand.NewPCG(uint64(len(d.history)), 0)), make([]order.PieceResult, len(pieces)), make([][]byte, len(pieces))
	for d.roundCount = -1; slices.ContainsFunc(results, func(r order.PieceResult) bool { return !r.IsFinished }); d.roundCount++ {
		received := slices.Clone(inputs)
		for _, index := range random.Perm(len(pieces)) {
			if results[index].IsFinished {
				continue
			}
			state := &participantState{guardedState: guardedState{State: d.state, t: d.t, declared: pieces[index].Keys}, claims: pieces[index].Claims}
			position := order.Position{Epoch: order.Epoch(len(d.history) + 1 + index), Timestamp: d.now.Add(24 * time.Hour)}
			d.feed.StartExecution(position)
			state.events = d.feed.GetBuffer()
			result, err := command.ExecutePiece(state, position, pieces[index].Keys, command.TrimPiece(pieces[index].Payload), received, true)
			d.feed.FinishExecution(position)
			testutil.RequireNoError(d.t, err)
			if !bytes.HasPrefix(result.Input, inputs[index]) || len(result.Input) > command.MaxInputBytes+d.tokenHeaderBytes || !result.HasEffect && state.writeCount > 0 {
				d.t.Fatalf("participant %d has replaced its input, exceeded its limit, or written %d rows without an effect", index, state.writeCount)
			}
			results[index], inputs[index] = result, result.Input
		}
	}
	d.inputBytes = len(bytes.Join(inputs, nil))
	return results
}
