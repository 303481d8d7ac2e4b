package replica

import (
	"math"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// submitOnKeys is submitRequest for other keys. The payload of a read takes effect if it runs as a proposal.
func (n *testNode) submitOnKeys(isRead bool, payload string, keys ...order.KeyHash) *Result {
	result := &Result{}
	n.Submit(n.getClock(), Request{IsRead: isRead, Keys: keys, Payload: []byte(payload), Done: func(answer Result) { *result = answer }})
	return result
}

func TestReadOfSeveralKeysIsProposedOnlyIfOneChangesAfterItsBarrier(t *testing.T) {
	for name, test := range map[string]struct {
		isRead               bool
		payload              string
		key                  order.KeyHash
		expectedAttemptCount int
	}{
		"a write of its key":                 {false, "x", 2, 1},
		"a read that removes an expired key": {true, "x", 2, 1},
		"a write without effect":             {false, "", 2, 0},
		"a write of another key":             {false, "x", 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(false))
			b.submitOnKeys(test.isRead, test.payload, test.key)
			b.convertToProposal(b.requests.timeouts[0])
			b.sendTo(c)
			a.sendTo()
			read := a.submitOnKeys(true, "", 1, 2)
			exchangeMessages(a, b, c)
			if read.Reply == nil || read.AttemptCount != test.expectedAttemptCount {
				t.Errorf("the read has the result %+v; expected %d attempts", *read, test.expectedAttemptCount)
			}
			requireCondition(t, len(a.reads.watches.keys) == 0, "no key stays watched")
		})
	}
}

func TestReadOfSeveralKeysWithPendingWriteTakesNoBarrier(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.submitOnKeys(false, "x", 2)
	b.sendTo(a)
	read := a.submitOnKeys(true, "", 1, 2)
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "x" && a.reads.lastBarrier == 0, "the read is proposed at once")
}

// Early votes let site a execute y before it has heard of the earlier x.
func TestReadOfSeveralKeysWaitsForPositionsBelowExecutedWrite(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(true))
	c.submitOnKeys(false, "x", 2)
	c.sendTo()
	a.submitOnKeys(false, "y", 1)
	exchangeMessages(a, b)
	a.requireValue("y")
	read := a.submitOnKeys(true, "", 1, 2)
	a.sendTo(b)
	b.sendTo(a)
	requireCondition(t, len(a.reads.barriers) == 0 && read.Reply == nil, "the read waits after its barrier")
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "yx", "the read sees both writes")
}

func TestReadOfSeveralKeysIsProposedAfterSnapshot(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	read := a.submitOnKeys(true, "", 1, 2)
	a.sendTo()
	b.submitOnKeys(false, "x", 2)
	exchangeMessages(b, c)
	passCloseDeadline(b, c)
	b.makeDurable()
	a.state.value = b.state.value
	requireCondition(t, a.InstallSnapshot(b.state.checkpoint) == nil, "the snapshot is installed")
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "x" && read.AttemptCount > 0, "the read is proposed")
}

func TestChangeOfWatchedKeyIsDetectedAmongKeysWithEqualLowBits(t *testing.T) {
	for _, otherCount := range []int{1, math.MaxUint8 - 1, math.MaxUint8, math.MaxUint8 + 1} {
		for _, endsOthers := range []bool{false, true} {
			watches, read, other := readWatches{lastNumber: 1}, &request{Request: Request{Keys: []order.KeyHash{1 << 32}}}, &request{}
			for index := range otherCount {
				other.Keys = append(other.Keys, order.KeyHash(index+2)<<32)
			}
			watches.startWatch(read)
			if watches.startWatch(other); endsOthers {
				watches.endWatch(other)
			}
			if watches.recordChange(read.Keys); !watches.hasChanged(read) {
				t.Errorf("the change is missed with %d other keys and endsOthers %t", otherCount, endsOthers)
			}
		}
	}
}
