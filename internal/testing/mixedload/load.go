// Package mixedload sends a random mix of all types, refunds, tokens, scripts, transactions, pipelines, blocking pops and
// subscriptions, and checks the recorded history. docs/testing.md#mixed-load lists the checks.
package mixedload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	retryInterval = 200 * time.Millisecond
	// retryTimeout bounds the retries of a command that must succeed.
	retryTimeout      = time.Minute
	maxDuplicateDelay = 2 * time.Second
	// expiryMargin is the time after its deadline by which a hold must have ended.
	expiryMargin = 2 * time.Second
)

// Options describes a load.
type Options struct {
	Seed uint64
	// Addresses has the client address of each node that gets commands.
	Addresses []string
	Dial      func(ctx context.Context, network, address string) (net.Conn, error)
	// PipelineInterval is the mean time between the starts of two pipelines, whatever their replies take.
	PipelineInterval time.Duration
	// ColdPipelineInterval is the same for the additional pipelines on new keys, or 0 if there are none.
	ColdPipelineInterval time.Duration
}

// Load is a running load. It is safe for concurrent use.
type Load struct {
	*generator
	options   Options
	isStopped atomic.Bool
	// writing has the goroutines that send commands, and subscribing those of the subscribers.
	writing, subscribing sync.WaitGroup
	stopSubscribers      context.CancelFunc
	// coldCounters belongs to sendColdPipelines until that returns.
	coldCounters []*object

	mutex           sync.Mutex
	lastTime        time.Duration
	connectionCount int
	idleConnections map[string][]*connection
	history         History
}

// lockedSource makes a rand.Rand safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

// Start fills an empty cluster, and starts the load.
func Start(options Options) (*Load, error) {
	l := &Load{
		generator: newGenerator(options.Seed), options: options,
		idleConnections: map[string][]*connection{},
	}
	for index := range tagCount {
		for _, command := range listPreloadRequests(l.getTag(index)) {
			if reply, err := l.sendUntilFinal(nil, command); err != nil || reply.Type == resp.TypeError {
				return nil, fmt.Errorf("preload %s: reply %s, error %w", command[1], formatReply(reply), err)
			}
		}
	}
	var ctx context.Context
	ctx, l.stopSubscribers = context.WithCancel(context.Background())
	for index, address := range options.Addresses {
		l.writing.Go(func() { l.runWaiter(address) })
		l.subscribing.Go(func() { l.runSubscriber(ctx, address, index%tagCount) })
	}
	l.writing.Go(func() {
		for !l.isStopped.Load() {
			l.startPipeline(l.drawAddress(), l.drawPipeline()...)
			time.Sleep(time.Duration(l.random.ExpFloat64() * float64(options.PipelineInterval)))
		}
	})
	if l.ReadRuns.Interval > 0 {
		l.writing.Go(l.sendReadRuns)
	}
	if options.ColdPipelineInterval > 0 {
		l.writing.Go(l.sendColdPipelines)
	}
	return l, nil
}

// GetTime returns the time since the call of Start. Each result exceeds the previous one.
func (l *Load) GetTime() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastTime = max(l.lastTime+1, time.Since(l.startTime))
	return l.lastTime
}

func (l *Load) drawAddress() string { return drawElement(l.random, l.options.Addresses...) }

func (l *Load) recordAttempt(a *attempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch o := a.operation; {
	case o == nil:
	case a.requests[0][0] == "RESOLVE":
		o.resolutions = append(o.resolutions, a)
	default:
		if o.attempts = append(o.attempts, a); len(o.attempts) == 1 {
			l.history.operations = append(l.history.operations, o)
		}
		l.history.attempts = append(l.history.attempts, a)
	}
}

func (l *Load) sendOperations(address string, operations ...*operation) {
	var attempts []*attempt
	for _, o := range operations {
		attempts = append(attempts, &attempt{operation: o, requests: o.requests})
	}
	l.sendPipeline(address, attempts, l.startFollowUps)
}

// startPipeline also sends delayed duplicates of some operations with tokens, to any node.
func (l *Load) startPipeline(address string, operations ...*operation) {
	l.writing.Go(func() { l.sendOperations(address, operations...) })
	for _, o := range operations {
		if o.token != "" && l.drawPercent(30) {
			l.writing.Go(func() {
				time.Sleep(time.Duration(l.random.Float64() * l.random.Float64() * float64(maxDuplicateDelay)))
				l.sendOperations(l.drawAddress(), o)
			})
		}
	}
}

// startFollowUps accesses the objects of a write without a final reply at once, and settles its token.
func (l *Load) startFollowUps(a *attempt) {
	o := a.operation
	if o.isWrite && a.hasError("UNKNOWN") && !l.isStopped.Load() {
		for _, accessed := range o.accesses {
			if accessed.object.isCold {
				l.startColdReads(accessed.object)
			} else {
				l.startPipeline(l.drawAddress(), l.buildRead(accessed.object))
			}
			if l.drawPercent(50) {
				l.startPipeline(l.drawAddress(), l.drawCommand([]*object{accessed.object}))
			}
		}
	}
	if o.token != "" && (a.isIndeterminate() || l.drawPercent(10)) {
		l.writing.Go(func() {
			time.Sleep(drawElement(l.random, 0, maxDuplicateDelay))
			_, _ = l.sendUntilFinal(o, request{"RESOLVE", o.keys[0], o.token, "100"}) // CheckReplies reports an unsettled token.
		})
	}
}

// sendUntilFinal repeats requests at random nodes. The attempts are recorded unless o is nil.
func (l *Load) sendUntilFinal(o *operation, requests ...request) (resp.Value, error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		a := &attempt{operation: o, requests: requests}
		if l.sendPipeline(l.drawAddress(), []*attempt{a}, func(*attempt) {}); a.isFinal() {
			return *a.reply, nil
		}
		if time.Now().After(deadline) {
			return resp.Value{}, fmt.Errorf("%.40s has no final reply after %v: %v", requests, retryTimeout, a)
		}
	}
}

// Stop ends the load, reads the final state, and returns the history. The cluster must be without faults.
// If areDeadlinesExact, all holds must have ended by then.
func (l *Load) Stop(areDeadlinesExact bool) (*History, error) {
	l.isStopped.Store(true)
	l.writing.Wait()
	time.Sleep(maxHoldMilliseconds*time.Millisecond + expiryMargin)
	reads := []*operation{l.buildStockRead(showCount, seatCount)}
	if areDeadlinesExact {
		reads[0] = l.buildStockRead(showCount, 0)
	}
	for _, target := range l.listAllObjects() {
		reads = append(reads, l.buildRead(target))
	}
	for _, o := range append(reads, l.buildColdReads()...) {
		l.writing.Go(func() { l.sendOperations(l.drawAddress(), o) })
	}
	l.writing.Wait()
	err := l.readJobs()
	l.stopSubscribers()
	l.subscribing.Wait()
	for _, address := range l.options.Addresses {
		l.CloseIdleConnections(address)
	}
	return &l.history, err
}
