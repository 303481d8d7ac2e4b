package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/operation"
)

// switchableLocal serves while isServing is set.
type switchableLocal struct {
	echoLocal
	isServing, isRedirecting bool
	delay                    time.Duration
}

func (l *switchableLocal) GetClientDelay() time.Duration { return l.delay }

func (l *switchableLocal) IsServing() bool { return l.isServing }

func (l *switchableLocal) IsRedirecting() bool { return l.isRedirecting }

func TestLateReturnedTransactionGetsNoQuorumOnlyIfAParticipantDidNotServe(t *testing.T) {
	const partner placement.PartitionID = 1
	const startDeadline = operation.RequestTimeout - operation.MinExecutionTime
	for _, test := range []struct {
		isServingAtReturn, isServingAtRefusal bool
		expected                              string
	}{{true, true, "-OVERLOADED"}, {true, false, "-NOQUORUM"}, {false, true, "-NOQUORUM"}, {false, false, "-NOQUORUM"}} {
		// The outstanding SET keeps the transaction from a second dispatch until the router's deadline, or just before it.
		for _, isRefusedByReplica := range []bool{false, true} {
			s, local := newSlotScript(t), &switchableLocal{isServing: true}
			s.ownSiteRoutes[partner].local = local
			s.submitLines("MSET a 1 b 1", "SET {b}other 2")
			s.expectSent("[0:b=1]", "0:{b}other=2", "[1:a=1]")
			s.now, local.isServing = startDeadline-4*tickInterval, test.isServingAtReturn
			s.returnSent(0)
			s.returnSent(2)
			s.expectSent()
			if isRefusedByReplica {
				s.now, local.isServing = startDeadline-tickInterval, true
				s.sent[1].done(replyOK)
				s.expectSent("[0:b=1]", "[1:a=1]")
				local.isServing = test.isServingAtRefusal
				s.sent[3].done(operation.ReplyOverloaded)
			} else {
				s.now, local.isServing = startDeadline, test.isServingAtRefusal
				s.runTick()
			}
			s.expectReply("MSET a 1 b 1", test.expected)
		}
	}
}
