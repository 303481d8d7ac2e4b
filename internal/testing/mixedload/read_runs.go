package mixedload

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// spreadCounterCount counters have a slot each, so that most batches of a resize move some of them.
const spreadCounterCount = 512

// ReadRunMix describes the additional pipelines that alternate between a run of overlapping reads and a few writes of their keys.
type ReadRunMix struct {
	// Interval is the mean time between the starts of two pipelines, or 0 if there are none.
	Interval time.Duration
	// MaxRunLength bounds the number of consecutive reads.
	MaxRunLength int
	// HotPercent is the share of counters that the other pipelines use too.
	HotPercent int
}

func drawReadRunMix(random *rand.Rand) ReadRunMix {
	if random.IntN(3) == 0 {
		return ReadRunMix{}
	}
	const intervalPerRead = 2 * time.Millisecond
	maxRunLength := drawElement(random, 6, 12, 48)
	return ReadRunMix{Interval: time.Duration(maxRunLength) * intervalPerRead, MaxRunLength: maxRunLength, HotPercent: drawElement(random, 0, 20)}
}

func listSpreadCounters() (counters []*object) {
	for index := range spreadCounterCount {
		counters = append(counters, listObjects(fmt.Sprintf("{spread%d}", index))[0])
	}
	return counters
}

func (g *generator) drawReadRunPipeline() (pipeline []*operation) {
	counters := g.drawSubset(g.spreadCounters, 3+g.random.IntN(4))
	for index, tagIndex := range g.random.Perm(tagCount)[:len(counters)] {
		if g.drawPercent(g.ReadRuns.HotPercent) {
			counters[index] = g.objects[tagIndex][0]
		}
	}
	for range 1 + g.random.IntN(2) {
		for range 1 + g.random.IntN(g.ReadRuns.MaxRunLength) {
			pipeline = append(pipeline, g.buildMultiGet(g.drawSubset(counters, drawElement(g.random, 1, 2, 2, 2, 2, 3))))
		}
		for _, counter := range g.drawSubset(counters, 1+g.random.IntN(2)) {
			write := g.newOperation(counter.buildWrite("")...)
			write.isWrite, write.keys, write.accesses = true, []string{counter.key}, []access{{counter, true, 0}}
			pipeline = append(pipeline, write)
		}
	}
	return pipeline
}

// sendReadRuns starts after Mix.SingleSlotDuration, because a write turns the reads before it into transactions.
func (l *Load) sendReadRuns() {
	for !l.isStopped.Load() {
		if l.allowsSeveralSlots() {
			l.startPipeline(l.drawAddress(), l.drawReadRunPipeline()...)
		}
		time.Sleep(time.Duration(l.random.ExpFloat64() * float64(l.ReadRuns.Interval)))
	}
}
