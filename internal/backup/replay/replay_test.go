package replay

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/replication"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var errKilled = errors.New("the run was killed")

// modelCluster runs the replays of a request in any order. Each byte of their requests is the index of a transaction.
type modelCluster struct {
	t            *testing.T
	random       *rand.Rand
	transactions []replication.Transaction
	offsets      map[string]int64
	applied      []int
}

func (m *modelCluster) sendReplays(_ context.Context, replays []admin.Replay) ([]admin.ReplayResult, error) {
	const maxTransactionCount = 3
	results := make([]admin.ReplayResult, len(replays))
	for _, index := range m.random.Perm(len(replays)) {
		replay := replays[index]
		switch first := replay.Offsets[0]; {
		case first.Previous == command.AnyOffset:
			results[index].Offset = m.offsets[string(first.Key)]
		case m.random.IntN(100) == 0:
			return nil, errKilled
		case m.isRefused(replay):
			results[index].IsSkipped = true
		case len(replay.Requests) > maxTransactionCount:
			results[index] = admin.ReplayResult{Error: "ERR a limit", IsInvalid: true}
		default:
			m.applyReplay(replay)
		}
	}
	return results, nil
}

func (m *modelCluster) isRefused(replay admin.Replay) bool {
	isRefused := slices.ContainsFunc(replay.Offsets, func(change command.OffsetChange) bool { return m.offsets[string(change.Key)] != change.Previous })
	if isRefused && !replay.FollowsPrevious {
		m.t.Fatalf("the first replay of a chain has the offset changes %v, and the cluster has %v", replay.Offsets, m.offsets)
	}
	return isRefused
}

func (m *modelCluster) applyReplay(replay admin.Replay) {
	for _, change := range replay.Offsets {
		m.offsets[string(change.Key)] = change.Next
	}
	for _, index := range replay.Requests {
		keys := m.transactions[index].Keys
		for earlier, other := range m.transactions[:index] {
			if !slices.Contains(m.applied, earlier) && slices.ContainsFunc(other.Keys, func(key order.KeyHash) bool { return slices.Contains(keys, key) }) {
				m.t.Fatalf("transaction %d runs before %d, with which it shares a key", index, earlier)
			}
		}
		m.applied = append(m.applied, int(index))
	}
}

func TestTransactionsRunOnceAndInOrderOfEachKey(t *testing.T) {
	const transactionCount = 200
	for seed := range uint64(50) {
		m := &modelCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), offsets: map[string]int64{}}
		keySlots := m.random.Perm(slotmap.SlotCount)[:20+seed*10]
		for index := range transactionCount {
			added := replication.Transaction{Requests: []byte{byte(index)}, CommandCount: 1, End: replication.Position{Offset: int64(index + 1)}}
			for range 1 + m.random.IntN(3) {
				added.Keys = append(added.Keys, order.KeyHash(keySlots[m.random.IntN(len(keySlots))]))
			}
			added.Slot = uint16(added.Keys[0])
			m.transactions = append(m.transactions, added)
		}
		for err := errKilled; err != nil; {
			var r *Replayer
			r, err = Open(t.Context(), m.sendReplays, command.Fence{}, 0, command.AnyOffset)
			testutil.RequireNoError(t, err)
			for round := range slices.Chunk(m.transactions, 1+m.random.IntN(80)) {
				if err == nil {
					err = r.ApplyRound(t.Context(), round)
				}
			}
			if err != nil && !errors.Is(err, errKilled) {
				t.Fatal(err)
			}
		}
		if slices.Sort(m.applied); len(m.applied) != transactionCount || len(slices.Compact(m.applied)) != transactionCount {
			t.Fatalf("with seed %d the cluster has applied %v; expected each of %d transactions once", seed, m.applied, transactionCount)
		}
	}
}
