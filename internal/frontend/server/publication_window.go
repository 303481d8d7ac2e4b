package server

import "time"

// Transactions that only publish run across the partitions of their channels, one for each exchange of inputs. A replica refuses those
// that exceed its window for a channel. So a connection stays within a smaller one. See journal/bugs/pipelined-publications-are-refused.md.
const (
	// initialPublicationWindow is below the replica's window for a key with a backlog.
	initialPublicationWindow = 24
	// targetPublicationBacklog is added to the latency for the period of recent replies. A replica tolerates twice as much.
	targetPublicationBacklog = 100 * time.Millisecond
	// answeredShare leaves a margin for the difference between the counts of the connection and of a replica.
	answeredShare = 0.75
)

// publicationWindow limits a connection's operations with IsPublication. It needs the pipeline's mutex.
type publicationWindow struct {
	inFlightCount int
	// answeredCount decays exponentially from answerTime.
	answeredCount float64
	answerTime    time.Time
}

func (w *publicationWindow) hasCapacity() bool {
	return w.inFlightCount < initialPublicationWindow+int(answeredShare*w.answeredCount)
}

// recordReply takes the lowest latency of the connection's writes.
func (w *publicationWindow) recordReply(isRefused bool, minLatency time.Duration) {
	if w.inFlightCount--; w.inFlightCount == 0 {
		*w = publicationWindow{}
	} else if !isRefused {
		now, period := time.Now(), float64(minLatency+targetPublicationBacklog)
		w.answeredCount, w.answerTime = 1+w.answeredCount*period/(period+float64(now.Sub(w.answerTime))), now
	}
}
