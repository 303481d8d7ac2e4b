package replica

import "github.com/vurelia/onetrip/internal/consensus/order"

// The unit of cost is the execution of a small proposal. Costs affect only which thread runs a batch.
const (
	// MinOffloadedCost takes about half a millisecond. A cheaper batch does not justify waking a thread.
	MinOffloadedCost = 96
	keysPerCostUnit  = 16
	bytesPerCostUnit = 1 << 10
)

// estimateExtraCost is 0 for a small command.
func estimateExtraCost(keys []order.KeyHash, payload []byte) int {
	return len(keys)/keysPerCostUnit + len(payload)/bytesPerCostUnit
}

func (q *request) isLarge() bool { return estimateExtraCost(q.Keys, q.Payload) >= MinOffloadedCost }

func (w *workList) estimateCost() int {
	cost := len(w.tasks)
	for index := range w.tasks {
		cost += estimateExtraCost(w.tasks[index].keys, w.tasks[index].payload)
		if forecast := w.tasks[index].forecast; forecast != nil {
			cost += len(forecast.pending) / 2
		}
	}
	for index := range w.reads {
		cost += estimateExtraCost(w.reads[index].keys, w.reads[index].payload)
	}
	return cost
}

// offloadRead adds a large read to the next batch, and asks for the step that starts it.
func (r *Replica) offloadRead(w waitingRead) bool {
	w.request.wasOffloaded, r.reads.isLoading = true, true
	return r.addReadTask(w)
}
