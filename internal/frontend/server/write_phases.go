package server

import (
	"time"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
)

// WritePhases divides the time of the writes that were not refused, at the node of their clients.
type WritePhases struct {
	// Node lasts from a write's arrival until its reply is ready, and ReplyOrder from then until the earlier replies allow its sending.
	Node, ReplyOrder telemetry.AtomicHistogram
}

func (w *WritePhases) recordWrite(r *request, reply []byte) {
	if r.latency > 0 && findRefusalCode(reply) < 0 {
		w.Node.AddDuration(r.latency)
		w.ReplyOrder.AddDuration(max(time.Since(r.arrivalTime)-r.latency, 0))
	}
}
