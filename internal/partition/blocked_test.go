package partition

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/wal"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runWithoutPeers runs the loop of an empty replica until the test ends.
func runWithoutPeers(t *testing.T) *Partition { return runWrappedWithoutPeers(t, nil) }

func runWrappedWithoutPeers(t *testing.T, wrapMachine func(replica.StateMachine) replica.StateMachine) *Partition {
	cluster := transporttest.NewConfig(3, 1)
	cluster.StatusInterval = config.DefaultStatusInterval
	log, err := wal.Open("wal", wal.Options{FileSystem: disktest.New(1)}, func(uint16, wal.Offset, []byte) error { return nil })
	testutil.RequireNoError(t, err)
	stateMachine, checkpoint, err := statemachine.Open("store", statemachine.Options{FileSystem: disktest.New(2)})
	testutil.RequireNoError(t, err)
	p, err := New(Options{
		Cluster: cluster, Machine: stateMachine, Log: log, Logger: slog.New(slog.DiscardHandler), ProofFile: openProofFile(t),
		Monitor: clock.NewMonitor(transport.New(transport.Options{Cluster: cluster}), cluster, 0, nil, nil),
		Send:    func(knowledge.Site, []byte) {}, WrapMachine: wrapMachine,
	}, checkpoint, nil)
	testutil.RequireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		testutil.RequireNoError(t, errors.Join(log.Close(), stateMachine.Close()))
	})
	return p
}

func TestBlockedLoopStopsServingAndReturnsItsOperations(t *testing.T) {
	p, isBlocking := runWithoutPeers(t), make(chan struct{})
	blockContext, unblockLoop := context.WithCancel(t.Context())
	defer unblockLoop()
	replies := make(chan operation.Reply, 1)
	submitWrite := func() {
		p.Submit(operation.Session{}, command.Operation{Kind: command.KindWrite}, func(reply operation.Reply) { replies <- reply })
	}
	requireReturned := func(description string) {
		testutil.WaitUntil(t, description+" is answered", func() bool { return len(replies) > 0 })
		if reply := <-replies; reply.Outcome != replica.OutcomeReturned {
			t.Errorf("%s has the outcome %d; expected OutcomeReturned", description, reply.Outcome)
		}
	}
	p.inbox.addCall(func() {
		p.isServing.Store(true)
		p.status.Store(&replica.Status{IsServing: true})
		submitWrite()
		close(isBlocking)
		<-blockContext.Done()
	})
	<-isBlocking
	requireReturned("the queued write")
	submitWrite()
	requireReturned("a later write")
	if status := p.GetStatus(); p.IsServing() || status.IsServing {
		t.Errorf("IsServing is %t, and Status.IsServing %t; expected both false", p.IsServing(), status.IsServing)
	}
	unblockLoop()
	testutil.WaitUntil(t, "the loop is no longer blocked", func() bool { return !p.IsBlocked() })
}

// blockingMachine blocks each execution step, the first of which is part of Replica.ExecuteLog, until unblocked is closed.
type blockingMachine struct {
	replica.StateMachine
	unblocked <-chan struct{}
}

func (m blockingMachine) GetJournalBytes() int {
	<-m.unblocked
	return m.StateMachine.GetJournalBytes()
}

func TestLongLogReplayReturnsOperations(t *testing.T) {
	replayContext, finishReplay := context.WithCancel(t.Context())
	defer finishReplay()
	p := runWrappedWithoutPeers(t, func(wrapped replica.StateMachine) replica.StateMachine {
		return blockingMachine{wrapped, replayContext.Done()}
	})
	replies := make(chan operation.Reply, 1)
	p.Submit(operation.Session{}, command.Operation{Kind: command.KindWrite}, func(reply operation.Reply) { replies <- reply })
	testutil.WaitUntil(t, "the write is answered during the replay", func() bool { return len(replies) > 0 })
	if reply := <-replies; reply.Outcome != replica.OutcomeReturned {
		t.Errorf("the write has the outcome %d; expected OutcomeReturned", reply.Outcome)
	}
	finishReplay()
	testutil.WaitUntil(t, "the loop is no longer blocked", func() bool { return !p.IsBlocked() })
}
