package flowcontrol

import "time"

// diskGate makes the reads of evicted rows wait in the queue while the disk is behind. It has a shedding state of its own,
// in which they are refused at once, so that the operations which need no disk are neither refused nor delayed behind them.
type diskGate struct {
	isBehind bool
	// pacingEnd spreads the starts of waiting reads, since isBehind shows their load only later.
	pacingEnd, sheddingEnd time.Duration
}

func (g *diskGate) isClosed(now time.Duration) bool { return g.isBehind || now < g.pacingEnd }

// mustWait is false for a request that is to be refused instead.
func (g *diskGate) mustWait(request *Request, now time.Duration) bool {
	return g.isClosed(now) && now >= g.sheddingEnd && now-request.ArrivalTime < maxDiskWait
}

func (g *diskGate) recordStart(cost int, now time.Duration) {
	g.pacingEnd = min(max(g.pacingEnd, now-maxDiskBurst)+time.Duration(cost)*diskUnitTime, now+maxDiskBurst)
}
