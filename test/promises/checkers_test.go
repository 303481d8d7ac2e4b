package promises

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"
)

// setResult records that o was sent at sentSeconds, and received reply 100 ms later.
func setResult(o *operation, sentSeconds int, reply any) *operation {
	o.sent, o.reply = time.Duration(sentSeconds)*time.Second, reply
	o.received, o.batch = o.sent+100*time.Millisecond, sentSeconds+1
	return o
}

// checkViolation requires h to violate promise, or no promise if that is empty.
func checkViolation(t *testing.T, description, promise string, h *history) {
	actual := slices.Collect(maps.Keys(checkHistory(h, true)))
	if promise == "" && len(actual) > 0 || promise != "" && !slices.Contains(actual, promise) {
		t.Errorf("%s violates %q, expected %q", description, actual, promise)
	}
}

// TestCheckersReportEachViolation gives the checkers one minimal counterexample for each promise.
func TestCheckersReportEachViolation(t *testing.T) {
	const a, b, list, register = "0000001,", "0000002,", "list", "register"
	unknown, refused := errorReply("UNKNOWN"), errorReply("NOQUORUM")
	change := func(o *operation, apply func(*operation)) *operation { apply(o); return o }
	appendID := func(sent int, id string, reply any) *operation {
		return setResult(&operation{kind: kindAppend, keys: []string{list}, id: id}, sent, reply)
	}
	readList := func(sent int, value string) *operation {
		return setResult(newRead(kindListRead, []string{list}), sent, value)
	}
	readStale := func(sent int, value string) *operation {
		return setResult(newOperation(kindStaleRead, "STALEGET", list), sent, []any{value})
	}
	resolve := func(sent int, reply ...any) *operation {
		return setResult(&operation{kind: kindResolve, id: a}, sent, reply)
	}
	set := func(sent int, id string, reply any) *operation {
		return setResult(&operation{kind: kindRegisterWrite, keys: []string{register}, id: id, commands: [][]string{{"SET"}}}, sent, reply)
	}
	get := func(sent int, reply any) *operation {
		return setResult(newRead(kindRegisterRead, []string{register}), sent, reply)
	}
	hold := func(reply any) *operation {
		return setResult(&operation{kind: kindHold, keys: []string{"seat"}, id: a, lifetime: 5 * time.Second}, 0, reply)
	}
	readShow := func(sent, takenCount int, seat any) *operation {
		return setResult(newOperation(kindShowRead, "MGET", "stock", "seat"), sent, []any{fmt.Sprint(initialStock - takenCount), seat})
	}
	expectEmpty := func(o *operation) { o.condition = new("") }
	const isolationStart, drainStart, maintenanceStart = 300, 200, 100
	closeConnection := func(o *operation) { o.connected, o.connectionError = o.sent, io.EOF }
	getSize := func(sent, extraCount int) *operation {
		return setResult(newOperation(kindSize, "DBSIZE"), sent, int64(staticKeyCount+showCount+extraCount))
	}
	for index, test := range []struct {
		promise    string
		operations []*operation
	}{
		{"", []*operation{appendID(0, a, unknown), readList(1, ""), appendID(2, a, int64(8)), resolve(3, "committed", int64(8)), readList(4, a), readStale(5, "")}},
		{"", []*operation{set(0, a, unknown), get(1, nil), get(2, a), hold("OK"), readShow(4, 1, a), readShow(5, 0, nil)}},
		{"durability", []*operation{appendID(0, a, int64(8)), readList(1, "")}},
		{"durability", []*operation{appendID(0, a, unknown), resolve(1, "committed", int64(8)), readList(2, "")}},
		{"linearizability", []*operation{appendID(0, a, int64(8)), readList(1, ""), readList(2, a)}},
		{"linearizability", []*operation{appendID(0, a, unknown), readList(1, a), readList(2, "")}},
		{"linearizability", []*operation{appendID(0, a, int64(16)), appendID(1, b, int64(8)), readList(2, b+a)}},
		{"linearizability", []*operation{readList(0, a), appendID(1, a, int64(8))}},
		{"linearizability", []*operation{set(0, a, nil), set(1, b, a), get(2, a)}},
		{"linearizability", []*operation{set(0, a, refused), get(1, a)}},
		{"one order for all observers", []*operation{appendID(0, a, unknown), appendID(1, b, unknown), readStale(2, b), readList(3, a+b)}},
		{"refusals have no effect", []*operation{appendID(0, a, refused), readList(1, a)}},
		{"refusals have no effect", []*operation{hold(errorReply("CHECKFAILED 0 seat")), readShow(1, 1, a)}},
		{"at most once", []*operation{appendID(0, a, unknown), appendID(1, a, unknown), readList(2, a+a)}},
		{"the reply of the first execution", []*operation{appendID(0, a, int64(8)), appendID(1, a, int64(16)), readList(2, a)}},
		{"RESOLVE is final", []*operation{appendID(0, a, unknown), resolve(1, "aborted"), readList(2, a)}},
		{"RESOLVE is final", []*operation{appendID(0, a, unknown), resolve(1, "forgotten")}},
		{"RESOLVE is final", []*operation{appendID(0, a, errorReply("ABORTED"))}},
		{"WATCH and CHECK", []*operation{appendID(0, a, int64(8)), change(appendID(1, b, int64(16)), expectEmpty), readList(2, a+b)}},
		{"WATCH and CHECK", []*operation{change(appendID(0, a, errorReply("CHECKFAILED 0 list")), expectEmpty)}},
		{"pipeline order", []*operation{appendID(0, a, int64(16)), change(appendID(0, b, int64(8)), func(o *operation) { o.batchIndex = 1 }), readList(1, b+a)}},
		{"atomicity", []*operation{appendID(0, a, unknown), setResult(newRead(kindListRead, []string{list, "second"}), 1, []any{a, nil})}},
		{"ONEXPIRE exactly once", []*operation{hold("OK"), readShow(6, -1, nil)}},
		{"ONEXPIRE exactly once", []*operation{hold("OK"), readShow(6, 1, nil)}},
		{"expiry is final", []*operation{hold(unknown), readShow(5, 1, a), readShow(6, 0, nil), readShow(7, 1, a)}},
		{"no early expiry", []*operation{hold("OK"), readShow(4, 0, nil)}},
		{"no late expiry", []*operation{hold("OK"), readShow(6, 1, a)}},
		{"catch-up before answering", []*operation{setResult(newOperation(kindStaticRead, "STALEGET", "static"), 0, []any{nil})}},
		{"documented errors", []*operation{get(0, errorReply("LOADING"))}},
		{"open connection", []*operation{change(get(0, nil), func(o *operation) { o.connectionError = io.EOF })}},
		{"reply within 4 s", []*operation{change(get(0, nil), func(o *operation) { o.received = 5 * time.Second })}},
		{"no commit without a majority", []*operation{set(isolationStart, a, nil)}},
		{"refusal without a majority", []*operation{set(isolationStart+2, a, unknown)}},
		{"", []*operation{appendID(0, a, int64(8)), readStale(6, ""), readList(7, a)}},
		{"STALEGET staleness", []*operation{appendID(0, a, int64(8)), readStale(7, ""), readList(8, a)}},
		{"documented errors", []*operation{setResult(&operation{kind: kindMalformedWrite}, 0, "OK")}},
		{"STALEGET limit", []*operation{readStale(isolationStart+7, "")}},
		{"catch-up before answering", []*operation{setResult(newOperation(kindStaticRead, "MGET", "a", "b"), 0, []any{staticValue, nil})}},
		{"refusals have no effect", []*operation{appendID(0, a, errorReply("OVERLOADED")), readList(1, a)}},
		{"", []*operation{change(appendID(drainStart, a, nil), closeConnection), readList(drainStart+1, "")}},
		{"refusals have no effect", []*operation{change(appendID(drainStart, a, nil), closeConnection), readList(drainStart+1, a)}},
		{"no failure during maintenance", []*operation{appendID(maintenanceStart, a, unknown)}},
		{"no failure during maintenance", []*operation{get(maintenanceStart, refused)}},
		{"", []*operation{set(0, a, nil), getSize(1, 1), set(2, "", a), getSize(3, 0)}},
		{"DBSIZE", []*operation{set(0, a, nil), getSize(1, 0)}},
		{"DBSIZE", []*operation{getSize(1, showCount*seatCount+1)}},
		{"DBSIZE", []*operation{set(0, a, nil), set(1, "", a), getSize(2, showCount*seatCount+1)}},
	} {
		getInterval := func(start time.Duration) []interval {
			return []interval{{0, start * time.Second, (start + 50) * time.Second}}
		}
		checkViolation(t, fmt.Sprint("history ", index), test.promise, &history{operations: test.operations,
			isolations: getInterval(isolationStart), drains: getInterval(drainStart), maintenances: getInterval(maintenanceStart)})
	}

	// Each case damages a correct history with a snapshot and a SCAN, both from 3 s to 4 s.
	for index, test := range []struct {
		promise string
		damage  func(*snapshot, *scan)
	}{
		{"", func(*snapshot, *scan) {}},
		{"linearizability", func(s *snapshot, _ *scan) { s.values[list], s.values["second"], s.resolves = "", "", nil }},
		{"linearizability", func(s *snapshot, _ *scan) { delete(s.values, register) }},
		{"atomicity", func(s *snapshot, _ *scan) { s.values["second"] = a + b }},
		{"a snapshot is complete", func(s *snapshot, _ *scan) { delete(s.values, getStaticKey(7)) }},
		{"a snapshot has only written keys", func(s *snapshot, _ *scan) { s.values["other"] = a }},
		{"ONEXPIRE exactly once", func(s *snapshot, _ *scan) { s.values[getShowKeys(0)[1]] = a }},
		{"a backup has the tokens of its writes", func(s *snapshot, _ *scan) { s.resolves[0].reply = []any{"aborted"} }},
		{"a backup has the tokens of its writes", func(s *snapshot, _ *scan) { s.resolves[0].id = b }},
		{"SCAN", func(_ *snapshot, s *scan) { delete(s.counts, list) }},
		{"SCAN", func(_ *snapshot, s *scan) { s.counts[register]++ }},
		{"SCAN", func(_ *snapshot, s *scan) { s.counts["other"]++ }},
	} {
		addKey := func(o *operation) { o.keys = []string{list, "second"} }
		backup := &snapshot{"backup", 3 * time.Second, 4 * time.Second, map[string]string{list: a, "second": a, register: b},
			[]*operation{change(resolve(9, "committed", int64(8)), addKey)}}
		for index := range staticKeyCount {
			backup.values[getStaticKey(index)] = staticValue
		}
		for show := range showCount {
			backup.values[getShowKeys(show)[0]] = fmt.Sprint(initialStock)
		}
		keys := &scan{sent: backup.sent, received: backup.received, counts: map[string]int{}}
		for key := range backup.values {
			keys.counts[key] = 1
		}
		test.damage(backup, keys)
		checkViolation(t, fmt.Sprint("snapshot ", index), test.promise, &history{snapshots: []*snapshot{backup}, scans: []*scan{keys},
			operations: []*operation{change(appendID(0, a, int64(8)), addKey), set(1, b, nil), change(appendID(2, b, unknown), addKey), readList(5, a)}})
	}
}
