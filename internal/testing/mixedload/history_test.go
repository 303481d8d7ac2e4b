package mixedload

import (
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// historyBuilder records handwritten attempts on two counters.
type historyBuilder struct {
	History
	t    *testing.T
	a, b *object
}

// addAttempt takes reply in RESP with spaces for line ends. An empty one is a lost connection.
func (h *historyBuilder) addAttempt(o *operation, connectionID int, start, end time.Duration, reply string) *operation {
	if o.attempts = append(o.attempts, h.newAttempt(o, connectionID, start, end, reply)); len(o.attempts) == 1 {
		h.operations = append(h.operations, o)
	}
	h.attempts = append(h.attempts, o.attempts[len(o.attempts)-1])
	return o
}

func (h *historyBuilder) newAttempt(o *operation, connectionID int, start, end time.Duration, reply string) *attempt {
	a := &attempt{operation: o, connectionID: connectionID, start: start, end: end}
	if reply != "" {
		value, err := resp.ParseReply([]byte(strings.ReplaceAll(reply+" ", " ", "\r\n")))
		testutil.RequireNoError(h.t, err)
		a.reply = &value
	}
	return a
}

func newAccess(isWrite bool, objects ...*object) *operation {
	o := &operation{id: "op", hasArrayReply: len(objects) > 1}
	for index, target := range objects {
		o.keys, o.accesses = append(o.keys, target.key), append(o.accesses, access{target, isWrite, index})
	}
	return o
}

func TestChecksReportEachAnomaly(t *testing.T) {
	checkSerialOrder := func(h *History) error { return h.CheckOrder(OrderRules{}) }
	for name, test := range map[string]struct {
		// buildHistory has the anomaly if reply is wrongReply, and none if it is rightReply.
		buildHistory           func(h *historyBuilder, reply string)
		rightReply, wrongReply string
		check                  func(*History) error
	}{
		"stale read": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 1, 2, ":1")
			h.addAttempt(newAccess(false, h.a), 2, 3, 4, reply)
		}, ":1", ":0", checkSerialOrder},
		"lost update": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 1, 4, ":1")
			h.addAttempt(newAccess(true, h.a), 2, 2, 3, reply)
		}, ":2", ":1", checkSerialOrder},
		"reads that disagree on the order of two writes": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 1, 9, ":1")
			h.addAttempt(newAccess(true, h.b), 2, 1, 9, ":1")
			h.addAttempt(newAccess(false, h.a, h.b), 3, 1, 9, "*2 :1 :0")
			h.addAttempt(newAccess(false, h.a, h.b), 4, 1, 9, reply)
		}, "*2 :1 :1", "*2 :0 :1", checkSerialOrder},
		"effect of a refused write": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 1, 2, reply)
			h.addAttempt(newAccess(false, h.a), 2, 3, 4, ":1")
		}, "-UNKNOWN", "-NOQUORUM", checkSerialOrder},
		"effect after -UNKNOWN": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 1, 2, reply)
			h.addAttempt(newAccess(false, h.a), 2, 3, 4, ":0")
			h.addAttempt(newAccess(false, h.a), 2, 5, 6, ":1")
		}, "", "-UNKNOWN", func(h *History) error { return h.CheckOrder(OrderRules{HasUnknownOrder: true}) }},
		"read of a later write of its pipeline": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(false, h.a), 1, 1, 3, reply)
			h.addAttempt(newAccess(true, h.a), 1, 2, 4, ":1")
		}, ":0", ":1", func(h *History) error { return h.CheckOrder(OrderRules{HasConnectionOrder: true}) }},
		"repeat with another reply": {func(h *historyBuilder, reply string) {
			h.addAttempt(h.addAttempt(newAccess(true, h.a), 1, 1, 2, ":1"), 2, 3, 4, reply)
		}, ":1", ":2", (*History).CheckReplies},
		"commit of an aborted token": {func(h *historyBuilder, reply string) {
			o := h.addAttempt(newAccess(true, h.a), 1, 3, 4, reply)
			o.resolutions = []*attempt{h.newAttempt(o, 2, 1, 2, "*1 +aborted")}
		}, "-ABORTED", ":1", (*History).CheckReplies},
		"missed message": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 2, 3, reply).channel = h.a.key
			h.subscriptions = []*subscription{{startTimes: map[string]time.Duration{h.a.key: 1}, isComplete: true}}
		}, "-UNKNOWN", ":1", (*History).CheckMessages},
		"lost job": {func(h *historyBuilder, reply string) {
			h.addAttempt(&operation{id: "lost", queue: "jobs"}, 1, 1, 2, reply)
			h.addAttempt(&operation{blockDuration: time.Second}, 2, 1, 2, "+taken")
			h.takenJobs = map[string]int{"taken": 1}
		}, "-UNKNOWN", ":1", (*History).CheckJobs},
		"refusal without a fault": {func(h *historyBuilder, reply string) {
			h.addAttempt(newAccess(true, h.a), 1, 1, 2, reply)
		}, ":1", "-OVERLOADED", func(h *History) error { return h.CheckService(0, 3) }},
	} {
		for _, reply := range []string{test.rightReply, test.wrongReply} {
			h := &historyBuilder{t: t, a: listObjects("{a}")[0], b: listObjects("{b}")[0]}
			test.buildHistory(h, reply)
			if err := test.check(&h.History); (err != nil) != (reply == test.wrongReply) {
				t.Errorf("%s: with the reply %q the check returns %v, expected an error only for %q", name, reply, err, test.wrongReply)
			}
		}
	}
}
