package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

const (
	// trafficDecay is the share of its history that the estimator keeps at each sample.
	trafficDecay = 0.7
	// priorWriteCount is the number of writes that the configured site weights count as. They decide
	// while traffic is too light to measure.
	priorWriteCount = 200
)

// trafficEstimator keeps decaying averages of a replica's site weights, conflict rate and write latency.
type trafficEstimator struct {
	previous                  replica.Status
	writeCounts               [knowledge.MaxSites]float64
	conflictCount, readCount  float64
	answerCount, totalLatency float64
	subtransactionCount       float64
}

func (t *trafficEstimator) addSample(status *replica.Status, answerCount int64, totalLatency time.Duration) {
	t.answerCount = trafficDecay*t.answerCount + float64(answerCount)
	t.totalLatency = trafficDecay*t.totalLatency + float64(totalLatency)
	for site := range t.writeCounts {
		t.writeCounts[site] = trafficDecay*t.writeCounts[site] + float64(status.SiteWrites[site]-t.previous.SiteWrites[site])
	}
	t.conflictCount = trafficDecay*t.conflictCount + float64(status.ClientConflicts-t.previous.ClientConflicts)
	t.readCount = trafficDecay*t.readCount + float64(status.ClientReads-t.previous.ClientReads)
	t.subtransactionCount = trafficDecay*t.subtransactionCount + float64(status.Counters.ExecutedPieces-t.previous.Counters.ExecutedPieces)
	t.previous = *status
}

// hasTransactions holds from about one transaction across partitions a second, and for half a minute after a thousand a second.
func (t *trafficEstimator) hasTransactions() bool { return t.subtransactionCount >= 1 }

func (t *trafficEstimator) getWeights(sites []config.Site) []float64 {
	totalWeight := 0.0
	for _, site := range sites {
		totalWeight += site.Weight
	}
	weights := make([]float64, len(sites))
	for index, site := range sites {
		weights[index] = t.writeCounts[index] + priorWriteCount*site.Weight/totalWeight
	}
	return weights
}

func (t *trafficEstimator) getConflictRate() float64 { return t.conflictCount / t.countWrites() }

// getReadShare tends to three quarters while traffic is too light to measure, since the operator has asked for local reads.
func (t *trafficEstimator) getReadShare() float64 {
	return (t.readCount + 3*priorWriteCount) / (t.readCount + t.countWrites() + 4*priorWriteCount)
}

// countWrites returns at least 1.
func (t *trafficEstimator) countWrites() float64 {
	writeCount := 1.0
	for _, count := range t.writeCounts {
		writeCount += count
	}
	return writeCount
}

func (t *trafficEstimator) getWriteLatency() time.Duration {
	if t.answerCount < 0.1 {
		return 0
	}
	return time.Duration(t.totalLatency / t.answerCount)
}
