package router

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

// checkLastAttemptPrecedesLaterWrite disconnects a write's only hop. The replica then starts its last attempt as late as
// the lease and the deadline allow. As in replica.assignRequest, its timestamp is ahead of its start by timestampLead,
// the sum of the site's offset and the retry lead. The later write has no lead, so its timestamp is its arrivalTime.
func checkLastAttemptPrecedesLaterWrite(t *testing.T, timestampLead time.Duration) error {
	s, write := startUnproposedWrite(t)
	replicaDeadline := write.submitTime + operation.RequestTimeout - tickInterval
	s.nodes[0].core.changeConnection(1, false)
	var lastTimestamp time.Duration
	for ; write.reply == nil && s.now < write.submitTime+replyLimit; s.runFor(simulatedStep) {
		if write.canStartAttempt() && s.now+timestampLead < replicaDeadline {
			lastTimestamp = s.now + timestampLead
		}
	}
	if s.expectOutcome(write, operation.ReplyUnknown.Data, 0, 1); lastTimestamp == 0 {
		t.Fatalf("timestampLead %v: the replica could start no attempt", timestampLead)
	}
	later := s.submitWrite(1)
	if s.expectOutcome(later, nil, time.Second, 5); lastTimestamp >= later.arrivalTime {
		return fmt.Errorf("timestampLead %v: the -UNKNOWN write has timestamp %v; expected less than %v, that of the later acknowledged write",
			timestampLead, lastTimestamp, later.arrivalTime)
	}
	return nil
}

func TestLastAttemptOfUnknownWritePrecedesLaterWrite(t *testing.T) {
	var err error
	for _, timestampLead := range []time.Duration{0, 300 * time.Millisecond, 2400 * time.Millisecond} {
		err = errors.Join(err, checkLastAttemptPrecedesLaterWrite(t, timestampLead))
	}
	if err != nil {
		t.Error(err)
	}
}
