package store

import (
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

const (
	// Consecutive layers are merged once they are mergeFanIn times as large as the largest of them. A row is
	// therefore rewritten once for each such factor by which its layer grows.
	mergeFanIn = 10
	// A layer counts as at least minLayerBytes, which bounds the number of small ones.
	minLayerBytes = 256 << 10
	// minReclaimedBytes is the size of the smallest store that is merged for its garbage.
	minReclaimedBytes = 128 << 20
	// deferredGarbageBytes allows for the short-lived rows of the newest layers, which smaller merges drop.
	deferredGarbageBytes = 256 << 20
	// maxGarbageDebt bounds the initial rate of a merge for garbage, for which no write waits.
	maxGarbageDebt = 2
	// A merge gains debtPerFlushedInput while as many bytes are flushed as it has as input.
	debtPerFlushedInput = 2
	// A merge pauses, yields or ends after each step. It counts each row as rowStepBytes besides its content.
	mergeStepBytes, rowStepBytes = 128 << 10, 64
	// yieldInterval bounds the yields of a merge, since each can wake a thread.
	yieldInterval = 500 * time.Microsecond
)

var errMergeCancelled = errors.New("the merge was cancelled")

// mergeSet describes the running merges of a generation, which have disjoint inputs. It needs stateMutex.
type mergeSet struct {
	// reservedLayers are the inputs and outputs of the merges, and the placeholder of a loader's rows.
	reservedLayers []*sortedrun.Layer
	runningCount   int
	// err is that of a merge in a generation that STATE does not name. No further merge starts.
	err          error
	flushedBytes atomic.Int64
}

func (m *mergeSet) isReserved(layer *sortedrun.Layer) bool {
	return slices.Contains(m.reservedLayers, layer)
}

func (m *mergeSet) replaceReservation(previous, next []*sortedrun.Layer) {
	m.reservedLayers = append(slices.DeleteFunc(m.reservedLayers, func(layer *sortedrun.Layer) bool { return slices.Contains(previous, layer) }), next...)
}

// selectMerge returns the index from which consecutive layers of these sizes are due to be merged, or else len(sizes).
// All are due if they include the oldest, and a third to a half of their bytes are garbage.
func selectMerge(sizes []sortedrun.Sizes, includesOldest bool) (startIndex int, debt compactionDebt) {
	var fileBytes, garbageBytes, countedBytes, largestBytes int64
	startIndex = len(sizes)
	for index, size := range slices.Backward(sizes) {
		fileBytes, garbageBytes = fileBytes+size.FileBytes, garbageBytes+size.GarbageBytes
		countedBytes, largestBytes = countedBytes+max(size.FileBytes, minLayerBytes), max(largestBytes, size.FileBytes, minLayerBytes)
		if countedBytes >= mergeFanIn*largestBytes {
			startIndex = index
		}
	}
	if dueBytes := min(fileBytes/2, fileBytes/3+deferredGarbageBytes); includesOldest && fileBytes >= minReclaimedBytes && garbageBytes >= dueBytes {
		return 0, min(compactionDebt(garbageBytes)/compactionDebt(dueBytes), maxGarbageDebt)
	}
	return startIndex, 1
}

// startMergesLocked starts each due merge among the layers that are not reserved. It needs stateMutex.
func (g *generation) startMergesLocked() {
	layers := g.getView().getFileLayers()
	for start := 0; start < len(layers) && g.merges.err == nil && !g.isStopped(); start++ {
		var sizes []sortedrun.Sizes
		for end := start; end < len(layers) && !g.merges.isReserved(layers[end]); end++ {
			sizes = append(sizes, sortedrun.MeasureLayers(layers[end]))
		}
		if offset, debt := selectMerge(sizes, start == 0); offset < len(sizes) {
			m := &merge{generation: g, layers: slices.Clone(layers[start+offset : start+len(sizes)]), includesOldest: start+offset == 0, initialDebt: debt}
			g.merges.replaceReservation(nil, m.layers)
			g.merges.runningCount++
			g.workers.Go(m.runMerge)
		}
		start += len(sizes)
	}
}

func (g *generation) isStopped() bool {
	select {
	case <-g.stop:
		return true
	default:
		return false
	}
}

func (g *generation) hasRunningMerge() bool {
	g.store.stateMutex.Lock()
	defer g.store.stateMutex.Unlock()
	return g.merges.runningCount > 0
}

// merge replaces consecutive layers in files by one. It commits each file of its output, together with the removal of
// those keys from its inputs, so it needs little disk space and a restart loses little of its work.
type merge struct {
	generation *generation
	// layers are the committed output, if any, and the rest of the inputs.
	layers         []*sortedrun.Layer
	includesOldest bool
	initialDebt    compactionDebt

	inputBytes, initialFlushedBytes int64
	pacer                           pacer
	yieldTime                       time.Time
}

func (m *merge) runMerge() {
	err, g := m.writeOutput(), m.generation
	g.store.stateMutex.Lock()
	defer g.store.stateMutex.Unlock()
	if err != nil && !errors.Is(err, errMergeCancelled) {
		if g.merges.err = err; g.store.state.generation == g.number {
			g.store.stopOnError(err)
		}
	}
	g.merges.replaceReservation(m.layers, nil)
	g.merges.runningCount--
	g.startMergesLocked()
}

func (m *merge) writeOutput() error {
	g := m.generation
	m.inputBytes, m.initialFlushedBytes, m.pacer.stop = sortedrun.MeasureLayers(m.layers...).FileBytes, g.merges.flushedBytes.Load(), g.stop
	writer := g.files.NewWriter(!m.includesOldest)
	defer writer.Close()
	for inputs := m.layers; len(inputs) > 0; {
		nextKey, err := m.writeFile(writer, inputs)
		if err != nil {
			return err
		}
		output, err := writer.GetLayer()
		if err != nil {
			return err
		}
		var remaining []*sortedrun.Layer
		for index := 0; nextKey != nil && index < len(inputs); index++ {
			remaining = append(remaining, inputs[index].OmitKeysBelow(nextKey))
		}
		inputs = slices.DeleteFunc(remaining, (*sortedrun.Layer).IsEmpty)
		m.commitLayers(slices.DeleteFunc(append([]*sortedrun.Layer{output}, inputs...), (*sortedrun.Layer).IsEmpty))
	}
	return nil
}

// writeFile adds the first rows of inputs to writer, until that finishes a file. It returns the next key, or nil after the last.
func (m *merge) writeFile(writer *sortedrun.FileWriter, inputs []*sortedrun.Layer) (nextKey []byte, err error) {
	fileCount, stepBytes, writtenBytes := writer.GetFileCount(), 0, 0
	merger := sortedrun.NewMerger(inputs, nil, nil)
	for row := &merger.Row; err == nil && merger.Advance(); {
		if writer.GetFileCount() > fileCount {
			nextKey = slices.Clone(row.Key)
			break
		}
		if m.includesOldest {
			row.ReplacedSize = 0
		}
		if row.HasEffect() {
			err, writtenBytes = writer.AddRow(row), writtenBytes+len(row.Key)+len(row.Value)
		}
		if stepBytes += rowStepBytes; stepBytes+writtenBytes >= mergeStepBytes && err == nil {
			err, stepBytes, writtenBytes = m.finishStep(writtenBytes), 0, 0
		}
	}
	return nextKey, errors.Join(err, merger.Close())
}

// finishStep paces the merge. Yielding lets a partition loop that shares the processor run before Go's preemption at 10 ms.
func (m *merge) finishStep(writtenBytes int) error {
	g := m.generation
	debt := m.initialDebt + debtPerFlushedInput*compactionDebt(g.merges.flushedBytes.Load()-m.initialFlushedBytes)/compactionDebt(m.inputBytes)
	m.pacer.bytesPerSecond.Store(debt.computeRate())
	g.deletionPacer.bytesPerSecond.Store(deletionSpeedup * debt.computeRate())
	if m.pacer.waitForBytes(int64(writtenBytes)); time.Since(m.yieldTime) >= yieldInterval {
		runtime.Gosched()
		m.yieldTime = time.Now()
	}
	if g.isStopped() {
		return errMergeCancelled
	}
	return nil
}

// commitLayers replaces m.layers by next, whose references it takes.
func (m *merge) commitLayers(next []*sortedrun.Layer) {
	defer releaseLayers(next)
	g := m.generation
	g.store.stateMutex.Lock()
	defer g.store.stateMutex.Unlock()
	layers := g.getView().getFileLayers()
	start := slices.Index(layers, m.layers[0])
	g.commitLayersLocked(slices.Concat(layers[:start], next, layers[start+len(m.layers):]), 0, g.store.state.header)
	g.merges.replaceReservation(m.layers, next)
	m.layers = next
}
