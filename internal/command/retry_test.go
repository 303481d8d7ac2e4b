package command_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// executeAttempt runs one attempt of operation, without the checks of guardedState.
func (d *database) executeAttempt(operation command.Operation) (reply string, undeclared []order.KeyHash) {
	payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
	encoded, undeclared, _ := command.Execute(d.state, order.Position{Epoch: 1, Timestamp: d.now}, operation.Keys, payload, true)
	return string(encoded), undeclared
}

func TestRetryOfASeatMapDeclaresTheHoldsThatExpireMeanwhile(t *testing.T) {
	const seatCount = 100
	database := newDatabase(t)
	for seat := range seatCount {
		database.runScript(fmt.Sprintf("MULTI SET {e}%[1]d held PX %[2]d; ONEXPIRE {e}%[1]d {e}customer%[1]d -1", seat, 1+10*seat))
	}
	read := compileLine(t, "MGET"+repeatFormat(" {e}%d", seatCount))
	database.runScript("advance 50ms")
	_, undeclared := database.executeAttempt(read)
	read.Keys = append(read.Keys, undeclared...)
	database.runScript("advance 600ms")
	if _, undeclared = database.executeAttempt(read); undeclared != nil {
		t.Errorf("the second attempt lacks %d keys; expected none", len(undeclared))
	}
}

func TestPendingRefundsFollowAPipeline(t *testing.T) {
	pending := command.PendingRefunds{}
	for _, test := range []struct{ line, counter string }{
		{"ONEXPIRE {e}1 {e}ann 1", ""},
		{"EXPIRE {e}1 60", ""},
		{"EXPIRE {e}2 0", ""},
		{"EXPIRE {e}1 0", "{e}ann"},
		{"MULTI SET {e}2 held; ONEXPIRE {e}2 {e}bob 1; GETEX {e}2 PXAT 1", "{e}bob"},
	} {
		var expected []order.KeyHash
		if test.counter != "" {
			expected = append(expected, order.HashKey([]byte(test.counter)))
		}
		if actual := pending.AddPayload(startTime, compileLine(t, test.line).Payload); !slices.Equal(actual, expected) {
			t.Errorf("%s needs the counters %v; expected %v", test.line, actual, expected)
		}
	}
}

func TestLargeRefundTreeIsRefusedUntilTheSweepHasReducedIt(t *testing.T) {
	const keyCount, fanOut = 1 + 16 + 256 + 4096, 16
	database := newDatabase(t)
	for index := range keyCount {
		key := rowformat.Key{Name: fmt.Appendf(nil, "{e}%d", index), Value: []byte("0"), DeadlineMilliseconds: time.Duration(startTime).Milliseconds() - int64(index)}
		for child := range fanOut {
			key.Refunds = append(key.Refunds, rowformat.Refund{Counter: fmt.Appendf(nil, "{e}%d", fanOut*index+1+child), Amount: 1})
		}
		if fanOut*index >= keyCount { // Every proposal of the sweep then lists the root.
			key.Refunds[0].Counter = []byte("{e}0")
		}
		row, err := rowformat.EncodeKey(key)
		testutil.RequireNoError(t, err)
		database.writeRows([]rowformat.Row{row}, command.RowOptions{}, ":0")
	}
	database.runScript("advance 1s")
	deletion, before := compileLine(t, "DEL {e}0"), database.state.Clone()
	deletion.Keys = append(deletion.Keys, command.DryRunWrite(database.state, database.now, deletion.Payload).UndeclaredKeys...)
	if reply, _ := database.executeAttempt(deletion); reply != command.ReplyRefundBacklog || len(deletion.Keys) > 1+2*command.MaxReadKeys {
		t.Fatalf("DEL declares %d keys and replies %q; expected a bounded number and a refusal", len(deletion.Keys), reply)
	}
	payload, _ := command.AddTimeBounds(formats.MaxCluster, database.getInterval(), deletion.Payload)
	if reply, _, _ := command.Execute(database.state, order.Position{Timestamp: database.now}, deletion.Keys, payload, true); !command.IsRefundBacklog(reply) {
		t.Fatalf("IsRefundBacklog is false for the reply %q", reply)
	}
	requireEqualStates(t, database.state, before)
	for _, sweep := range command.CollectExpired(database.state, database.state, database.now, keyCount) {
		if reply, undeclared := database.executeAttempt(sweep); reply != "+OK\r\n" {
			t.Fatalf("the sweep replies %q, with %d undeclared keys", reply, len(undeclared))
		}
	}
	database.runScript("DEL {e}0 => :0")
}

func TestConcurrentTakeoversOfAHoldNeedOneRetry(t *testing.T) {
	database := newDatabase(t)
	database.runScript("MULTI SET {e}seat held; ONEXPIRE {e}seat {e}first 1")
	var retried command.RetriedRefunds
	takeovers := make([]command.Operation, 60)
	for index := range takeovers {
		takeover := compileLine(t, fmt.Sprintf("MULTI EXPIRE {e}seat 0; SET {e}seat held EX 600; ONEXPIRE {e}seat {e}quota%d 1", index))
		_, undeclared := database.executeAttempt(takeover)
		takeover.Keys = append(takeover.Keys, undeclared...)
		retried.AddPayload(takeover.Payload)
		takeovers[index] = takeover
	}
	for index, takeover := range takeovers {
		takeover.Keys = append(takeover.Keys, retried.FindCounters(takeover.Payload)...)
		if _, undeclared := database.executeAttempt(takeover); undeclared != nil {
			t.Fatalf("the retry of takeover %d lacks %d keys; expected none", index, len(undeclared))
		}
	}
	database.runScript("MGET {e}first {e}quota0 {e}quota58 {e}quota59 => *4 1 1 1 0")
}

func TestRetriedRefundsAreBounded(t *testing.T) {
	const payloadCount = 3000
	read := compileLine(t, "MGET {e}seat"+repeatFormat(" {e}%d", payloadCount))
	for format, limit := range map[string]int{"ONEXPIRE {e}seat {e}quota%d 1": 128, "ONEXPIRE {e}%[1]d {e}quota%[1]d 1": 1024} {
		var retried command.RetriedRefunds
		for index := range payloadCount {
			retried.AddPayload(compileLine(t, fmt.Sprintf(format, index)).Payload)
		}
		if count := len(retried.FindCounters(read.Payload)); count == 0 || count > limit {
			t.Errorf("%q left %d counters; expected 1 to %d", format, count, limit)
		}
	}
}
