package mixedload

import (
	"errors"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const waiterTimeoutSeconds = 2

func (g *generator) getTakenJobs() string { return g.getTag(1) + "taken" }

// runWaiter starts late if its two lists may not yet be in one command.
func (l *Load) runWaiter(address string) {
	time.Sleep(l.Mix.SingleSlotDuration)
	for ; !l.isStopped.Load(); time.Sleep(time.Duration(l.random.Float64() * float64(retryInterval))) {
		o := l.newOperation(request{"BLMOVE", l.getQueue(), l.getTakenJobs(), "LEFT", "RIGHT", fmt.Sprint(waiterTimeoutSeconds)})
		o.isWrite, o.blockDuration = true, waiterTimeoutSeconds*time.Second
		l.sendOperations(address, o)
	}
}

func (l *Load) readJobs() error {
	reply, err := l.sendUntilFinal(nil, request{"MULTI"}, request{"LRANGE", l.getQueue(), "0", "-1"}, request{"LRANGE", l.getTakenJobs(), "0", "-1"}, request{"EXEC"})
	if err != nil || len(reply.Elements) != 2 {
		return errors.Join(err, fmt.Errorf("the read of the jobs has the reply %s", formatReply(reply)))
	}
	l.history.queuedJobs, l.history.takenJobs = countTexts(reply.Elements[0].Elements), countTexts(reply.Elements[1].Elements)
	return nil
}

func countTexts(values []resp.Value) map[string]int {
	counts := map[string]int{}
	for _, value := range values {
		counts[string(value.Text)]++
	}
	return counts
}

// CheckJobs checks that each committed push is in the lists once, and that a job is moved only for one waiter that may have received it.
func (h *History) CheckJobs() error {
	var violations violationList
	receivers, indeterminateCount := map[string]*operation{}, 0
	for _, o := range h.operations {
		switch result := o.getOutcome(); {
		case o.queue != "":
			if count := h.queuedJobs[o.id] + h.takenJobs[o.id]; count > 1 || !result.isIndeterminate && result.isCommitted() != (count == 1) {
				violations.addViolation("the lists have %d copies of the job of %v", count, o)
			}
		case o.blockDuration == 0:
		case result.isIndeterminate:
			indeterminateCount++
		case result.isCommitted() && result.reply.Type != resp.TypeNull:
			job := string(result.reply.Text)
			if receivers[job] != nil || h.takenJobs[job] != 1 {
				violations.addViolation("%v received a job that was taken %d times, with the earlier receiver %v", o, h.takenJobs[job], receivers[job])
			}
			receivers[job] = o
		}
	}
	if len(receivers) == 0 || len(h.takenJobs) > len(receivers)+indeterminateCount {
		violations.addViolation("%d jobs were taken, %d were received, and %d pops have no final reply", len(h.takenJobs), len(receivers), indeterminateCount)
	}
	return violations.joinViolations()
}
