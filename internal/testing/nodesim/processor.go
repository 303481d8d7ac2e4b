//go:build linux

package nodesim

import (
	"context"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// The CPU time of a node, in simulated time. journal/design/node-simulation.md derives the costs.
const (
	turnCost       = 2 * time.Microsecond
	systemCallCost = 4 * time.Microsecond
	readByteCost   = 30 * time.Nanosecond
	executionCost  = 18 * time.Microsecond
	readCost       = 5 * time.Microsecond
	// unfinishedPieceCost is that of a run that only produces an input. It has no share of replication and storage, unlike executionCost.
	unfinishedPieceCost = 3 * time.Microsecond
	// minSleepDuration batches the costs, since each sleep takes real time.
	minSleepDuration = 50 * time.Microsecond
)

// processor is the one core that runs the fibers of a process. Its other goroutines take no time.
type processor struct {
	thread *fiber.SimulatedThread
	// unpaidCost is the time for which the thread has yet to sleep.
	unpaidCost atomic.Int64
	slowdown   atomic.Int64
	// extraExecutionCost is added to executionCost.
	extraExecutionCost atomic.Int64
	// stallEnd is the Unix time in nanoseconds until which the thread does not run, even within a turn.
	stallEnd atomic.Int64

	resumed  sync.Cond
	isPaused bool
}

func newProcessor() *processor {
	p := &processor{thread: fiber.NewSimulatedThread(), resumed: sync.Cond{L: new(sync.Mutex)}}
	p.slowdown.Store(1)
	return p
}

func (p *processor) addCost(cost time.Duration) { p.unpaidCost.Add(int64(cost) * p.slowdown.Load()) }

func (p *processor) recordTransfer(readSize int) {
	p.addCost(systemCallCost + time.Duration(readSize)*readByteCost)
}

// spendTime must be called on the thread, and without a mutex.
func (p *processor) spendTime(cost time.Duration) {
	if p.addCost(cost); time.Duration(p.unpaidCost.Load()) >= minSleepDuration {
		time.Sleep(time.Duration(p.unpaidCost.Swap(0)))
		p.waitForStallEnd()
	}
}

func (p *processor) waitForStallEnd() { time.Sleep(time.Until(time.Unix(0, p.stallEnd.Load()))) }

func (p *processor) runTurn(turn func()) {
	p.resumed.L.Lock()
	for p.isPaused {
		p.resumed.Wait()
	}
	p.resumed.L.Unlock()
	p.waitForStallEnd()
	turn()
	p.spendTime(turnCost)
}

func (p *processor) setPaused(isPaused bool) {
	p.resumed.L.Lock()
	defer p.resumed.L.Unlock()
	p.isPaused = isPaused
	p.resumed.Signal()
}

// chargedMachine makes the calls of the real state machine take time.
type chargedMachine struct {
	replica.StateMachine
	processor *processor
}

func (p *processor) wrapMachine(wrapped replica.StateMachine) replica.StateMachine {
	return chargedMachine{wrapped, p}
}

func (m chargedMachine) Execute(position order.Position, keys []order.KeyHash, payload []byte, needsReply bool) ([]byte, []order.KeyHash) {
	m.processor.spendTime(executionCost + time.Duration(m.processor.extraExecutionCost.Load()))
	return m.StateMachine.Execute(position, keys, payload, needsReply)
}

// ExecutePiece charges each run: a piece runs once for its own input, and again with its partners'.
func (m chargedMachine) ExecutePiece(position order.Position, keys []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) order.PieceResult {
	result := m.StateMachine.ExecutePiece(position, keys, payload, inputs, needsReply)
	if result.IsFinished {
		m.processor.addCost(executionCost + time.Duration(m.processor.extraExecutionCost.Load()))
	} else {
		m.processor.addCost(unfinishedPieceCost)
	}
	m.processor.spendTime(0)
	return result
}

func (m chargedMachine) AssembleReply(position order.Position, payload []byte, inputs [][]byte, needsReply bool) []byte {
	m.processor.spendTime(unfinishedPieceCost)
	return m.StateMachine.AssembleReply(position, payload, inputs, needsReply)
}

func (m chargedMachine) ForecastVerdicts(pending []verdict.Pending, isContinued bool) {
	m.processor.spendTime(time.Duration(len(pending)) * unfinishedPieceCost)
	m.StateMachine.ForecastVerdicts(pending, isContinued)
}

func (m chargedMachine) Read(payload []byte) ([]byte, bool) {
	m.processor.spendTime(readCost)
	return m.StateMachine.Read(payload)
}

// threads maps the profiler labels of a process to its thread. Labels are the only state that a goroutine inherits.
var threads sync.Map

// getGoroutineLabels is kept linkable by the runtime; see go.dev/issue/67401.
//
//go:linkname getGoroutineLabels runtime/pprof.runtime_getProfLabel
func getGoroutineLabels() unsafe.Pointer

// adoptGoroutine has p run the fibers that the calling goroutine and its descendants create.
func (p *processor) adoptGoroutine(nodeName string) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("node", nodeName)))
	threads.Store(getGoroutineLabels(), p.thread)
}

func getCurrentThread() *fiber.SimulatedThread {
	thread, exists := threads.Load(getGoroutineLabels())
	if !exists {
		panic("package fiber was called by a goroutine that belongs to no simulated node")
	}
	return thread.(*fiber.SimulatedThread)
}
