package mixedload

import (
	"fmt"
	"slices"
	"time"
)

// coldReadKeyCount is the number of cold keys in one MGET of the final state.
const coldReadKeyCount = 50

// sendColdPipelines sends short pipelines on new keys. On a hot key, a read waits for other clients' pending writes,
// which hides a write that takes effect late.
func (l *Load) sendColdPipelines() {
	for !l.isStopped.Load() {
		l.startPipeline(l.drawAddress(), l.drawColdPipeline()...)
		time.Sleep(time.Duration(l.random.ExpFloat64() * float64(l.options.ColdPipelineInterval)))
	}
}

// drawColdPipeline returns commands on two new counters in each of two new slots. Most are scripts that need a second attempt.
func (l *Load) drawColdPipeline() (pipeline []*operation) {
	const counterCount = 4
	for range counterCount {
		index := len(l.coldCounters)
		l.coldCounters = append(l.coldCounters, listObjects(fmt.Sprintf("{cold%d}%d", index/2, index%2))[0])
		l.coldCounters[index].isCold = true
	}
	mix := Mix{ScriptPercent: 80, TokenPercent: l.Mix.TokenPercent, UnlistedKeyPercent: 70}
	for range 1 + l.random.IntN(3) {
		counters := l.coldCounters[len(l.coldCounters)-counterCount:]
		if !l.allowsSeveralSlots() || l.drawPercent(70) {
			counters = counters[2*l.random.IntN(2):][:2]
		}
		pipeline = append(pipeline, l.drawCommandOfMix(l.drawSubset(counters, 1+l.random.IntN(len(counters))), mix))
	}
	return pipeline
}

// startColdReads reads target at every node at once, since only the nearest majority may miss a write in transit.
func (l *Load) startColdReads(target *object) {
	for _, address := range l.options.Addresses {
		l.startPipeline(address, l.buildRead(target))
	}
}

// buildColdReads requires that sendColdPipelines has returned.
func (l *Load) buildColdReads() (reads []*operation) {
	for counters := range slices.Chunk(l.coldCounters, coldReadKeyCount) {
		reads = append(reads, l.buildMultiGet(counters))
	}
	return reads
}
