package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const unknownTimeReply = "-NOQUORUM no majority of sites has agreed on the time of this deadline" + resp.RefusalSuffix

// collectProvisional returns the sweep's proposals for a closed interval.
func (d *database) collectProvisional() []command.Operation {
	return command.CollectProvisional(d.state, func(start order.Uptime) order.Timestamp { return startTime.Add(start.Elapsed) }, 1000)
}

func formatTime(sinceStart time.Duration) string {
	return fmt.Sprint(time.Duration(startTime.Add(sinceStart)).Milliseconds())
}

func TestOpenIntervalExpiresNothingEarly(t *testing.T) {
	runScripts(t, map[string]string{
		"a deadline is set from the upper end": `
			below 2h
			SET hold ann EX 30
			SET extended ann EX 1
			EXPIRE extended 30 GT => :1
			PTTL hold => :30000
			below 0s
			advance 30s
			sweep
			MGET hold extended => *2 ann ann
			advance 1ms
			MGET hold extended => *2 nil nil`,
		"a deadline is judged by the lower end": `
			SET {s}hold ann EX 30
			ONEXPIRE {s}hold {s}stock 1
			above 2h
			sweep
			GET {s}hold => ann
			STALEGET {s}hold => *1 ann
			SCAN 0 => *2 0 *2 {s}stock {s}hold
			SET {s}hold bob NX => nil
			PTTL {s}hold => ` + unknownTimeReply + `
			MULTI PTTL {s}hold; DEL {s}stock => ` + unknownTimeReply + `
			GET {s}stock => 0`,
		"an absolute deadline inside the interval has not passed": `
			above 2h
			SET hold ann PXAT ` + formatTime(time.Minute) + `
			above 0s
			PTTL hold => :60000`,
		"a duration of zero has passed": `
			SET hold ann
			above 2h
			EXPIRE hold 0 => :1
			GET hold => nil`,
		"an expired key stays expired when the lower end moves back": `
			SET hold ann EX 30
			advance 31s
			GET hold => nil
			below 2h
			GET hold => nil`,
		"a token is dated by the upper end": `
			below 2h
			ONCE t INCR a => :1
			below 0s
			advance 59m
			sweep
			ONCE t INCR a => :1`,
		"a token is removed by the lower end of its proposal": `
			ONCE t INCR a => :1
			advance 2h
			below 2h
			sweep
			ONCE t INCR a => :1`,
		"a token of the first release is removed by the lower end of its proposal": `
			legacy ONCE t INCR a => :1
			advance 2h
			below 2h
			sweep
			ONCE t INCR a => :1`,
		"an age counts back from the lower end": `
			retention 1m
			ONCE t INCR a => :1
			advance 2m
			sweep
			retention 1h
			above 2h
			RESOLVE a t 120 => *1 forgotten`,
	})
}

func TestProvisionalDeadlineIsSettled(t *testing.T) {
	runScripts(t, map[string]string{
		"the key expires on time": `
			above 2h
			MULTI SET {s}hold ann EX 30; ONEXPIRE {s}hold {s}stock 1
			advance 10s
			above 0s
			settle
			advance 20s
			GET {s}hold => ann
			advance 1ms
			sweep
			GET {s}stock => 1`,
		"no reply overstates the settled deadline": `
			above 2h
			SET hold ann EX 30
			advance 10s
			PTTL hold => :20000
			above 0s
			PTTL hold => :20000
			PEXPIRETIME hold => :` + formatTime(30*time.Second),
		"a watch stays valid": `
			above 2h
			SET hold ann EX 30
			above 0s
			WATCH hold
			settle
			MULTI GET hold => *1 ann`,
	})
}

func TestLoggedConditionalDeadlineIsSettled(t *testing.T) {
	runScriptsOn(t, newThirdReleaseDatabase, map[string]string{
		"a later final deadline is a minimum": `
			above 2h
			SET hold ann EX 30
			above 0s
			EXPIRE hold 600 GT => :1
			settle
			TTL hold => :600`,
		"GT never shortens a final deadline": `
			SET hold ann EX 600
			above 2h
			EXPIRE hold 0 GT => :0
			EXPIRE hold 30 GT => :0
			above 0s
			settle
			TTL hold => :600`,
		"GT keeps the later of two provisional deadlines": `
			above 2h
			below 2h
			SET long ann EX 600
			SET short ann EX 20
			advance 10s
			EXPIRE long 30 GT => :0
			EXPIRE short 30 GT => :1
			above 4h
			EXPIRE long 30 GT => :0
			above 0s
			below 0s
			settle
			TTL long => :590
			TTL short => :30`,
	})
}

func TestLoggedConditionalDeadlineInAnOpenInterval(t *testing.T) {
	for _, width := range []string{"above 2h", "below 2h"} {
		for _, test := range []struct{ lines, reply, remaining string }{
			{"EXPIRE hold 2 LT", ":1", ":2"},
			{"EXPIRE hold 900 LT", ":0", ":600"},
			{"EXPIRE hold 900 GT", ":1", ":900"},
			{"EXPIRE hold 100 LT \n EXPIRE hold 2 LT", ":1", ":2"},
			{"EXPIRE hold 3 \n EXPIRE hold 100 LT", ":0", ":3"},
			{"EXPIRE hold 3 \n PEXPIREAT hold " + formatTime(time.Hour) + " LT", ":0", ":3"},
			{"EXPIRE hold 300 \n PEXPIREAT hold " + formatTime(time.Minute) + " LT", ":1", ":60"},
			{"EXPIRE hold 18 \n PEXPIRE hold -9223372036854775808 GT", ":0", ":18"},
		} {
			if width == "above 2h" { // The lower end is right, so the reply is too.
				test.lines += " => " + test.reply
			}
			newThirdReleaseDatabase(t).runScript("SET hold ann EX 600\n" + width + "\n" + test.lines + "\nabove 0s\nbelow 0s\nsettle\nTTL hold => " + test.remaining)
		}
	}
}

func TestDurationEndsWhileTheIntervalStaysOpen(t *testing.T) {
	database, search := newDatabase(t), command.ElapsedSearch{}
	runSweeps := func(duration time.Duration) {
		for end := database.now.Add(duration); database.now < end; database.now = database.now.Add(100 * time.Millisecond) {
			for _, operation := range search.CollectSettlements(database.state, database.state, func() time.Duration { return database.now.Sub(startTime) }, 1) {
				database.proposeOperation(operation)
			}
			database.sweepExpired()
		}
	}
	database.runScript("above 2h \n below 2h \n SET other v EX 600 \n MULTI SET {s}hold ann EX 3; ONEXPIRE {s}hold {s}stock 1; SET {s}long bob EX 600")
	runSweeps(3 * time.Second)
	database.runScript("GET {s}hold => ann")
	runSweeps(time.Second)
	database.runScript("GET {s}stock => 1 \n above 0s \n below 0s \n settle \n TTL {s}long => :596")
}

func TestElapsedDurationIsNotDatedBeforeAnOlderTombstone(t *testing.T) {
	database, search := newUnboundDatabase(t), command.ElapsedSearch{}
	database.runScript(`SET {s}quota 1 PX 500
		advance 1s
		SET {s}quota 5
		below 30s
		MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}quota 1`)
	for range 40 {
		for _, operation := range search.CollectSettlements(database.state, database.state, func() time.Duration { return database.now.Sub(startTime) }, 1) {
			database.proposeOperation(operation)
		}
		database.runScript("sweep \n advance 1s")
	}
	database.runScript("MGET {s}hold {s}quota => *2 nil 6")
}

// expireHoldAfterCounter returns the final values of a 10 s hold and its counter. After counterSeconds the lower end of
// the open interval jumps forward, the counter expires, and it is set to 96.
func expireHoldAfterCounter(t *testing.T, counterSeconds int) string {
	database, search := newUnboundDatabase(t), command.ElapsedSearch{}
	database.runScript("SET {s}stock 6 PX 500 \n below 15s \n MULTI SET {s}hold ann EX 10; ONEXPIRE {s}hold {s}stock 4")
	for second := range 20 {
		if second == counterSeconds {
			database.runScript("below 2s \n MGET {s}hold {s}stock => *2 ann nil \n SET {s}stock 96")
		}
		for _, operation := range search.CollectSettlements(database.state, database.state, func() time.Duration { return database.now.Sub(startTime) }, 1) {
			database.proposeOperation(operation)
		}
		database.runScript("sweep \n advance 1s")
	}
	return database.runLine("MGET {s}hold {s}stock")
}

func TestTombstoneThatAppearsDuringAHoldDropsNoRefund(t *testing.T) {
	for _, counterSeconds := range []int{3, 8} {
		if reply := expireHoldAfterCounter(t, counterSeconds); reply != "*2 nil 100" {
			t.Errorf("with counterSeconds=%d, the hold and its counter are %q; expected nil and 100", counterSeconds, reply)
		}
	}
}

func TestTombstoneInTheLastSecondOfAHoldDropsNoRefund(t *testing.T) {
	if reply := expireHoldAfterCounter(t, 9); reply != "*2 nil 100" {
		t.Errorf("the hold and its counter are %q; expected nil and 100", reply)
	}
}

// Each hold has ended before its counter's duration starts, so its refund ends with that counter.
func TestElapsedCounterIsNotDatedBeforeAnEarlierHold(t *testing.T) {
	const hold = "MULTI SET {s}hold ann EX 5; ONEXPIRE {s}hold {s}stock 4"
	for _, lines := range []string{hold + "\n below 30s", "below 20s \n" + hold + "\n below 30s"} {
		database, search := newUnboundDatabase(t), command.ElapsedSearch{}
		database.runScript("SET {s}stock 6 \n" + lines + "\n advance 6s \n EXPIRE {s}stock 1 => :1 \n advance 1ms \n SET {s}other 1 EX 1")
		for range 3 {
			for _, operation := range search.CollectSettlements(database.state, database.state, func() time.Duration { return database.now.Sub(startTime) }, 1) {
				database.proposeOperation(operation)
			}
			database.runScript("advance 1s \n GET {s}stock")
		}
		database.runScript("GET {s}other => nil \n below 0s \n settle \n sweep \n MGET {s}hold {s}stock => *2 nil nil")
	}
}

// expireUnsettledHold returns the final values of a hold and its counter. The counter ends 100 ms after the hold, before
// the sweep, which starts after sweepDelay, has seen the hold's duration elapse.
func expireUnsettledHold(t *testing.T, sweepDelay time.Duration) string {
	database, search := newUnboundDatabase(t), command.ElapsedSearch{}
	database.runScript("SET {s}stock 6 PX 1100 \n above 30s \n MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4")
	database.runScript("advance " + sweepDelay.String())
	for range 40 {
		database.runScript("sweep")
		for _, operation := range search.CollectSettlements(database.state, database.state, func() time.Duration { return database.now.Sub(startTime) }, 1) {
			database.proposeOperation(operation)
		}
		database.runScript("advance 1s")
	}
	return database.runLine("MGET {s}hold {s}stock")
}

func TestUnsettledHoldDoesNotRecreateALaterCounterUnderClusterVersion1(t *testing.T) {
	setClusterVersion(t, 1)
	TestUnsettledHoldDoesNotRecreateALaterCounter(t)
}

func TestUnsettledHoldDoesNotRecreateALaterCounter(t *testing.T) {
	if reply := expireUnsettledHold(t, 0); reply != "*2 nil nil" {
		t.Errorf("the hold and its counter are %q; expected both to be absent", reply)
	}
}

func TestHoldFirstSeenAfterItsCounterEndedDoesNotRecreateIt(t *testing.T) {
	if reply := expireUnsettledHold(t, 2*time.Second); reply != "*2 nil nil" {
		t.Errorf("the hold and its counter are %q; expected both to be absent", reply)
	}
}

func TestHoldThatSharesItsCountersSettlementExpires(t *testing.T) {
	const transaction = "MULTI SET {s}hold%[1]d ann EX %[2]d; ONEXPIRE {s}hold%[1]d {s}quota -1; ONEXPIRE {s}hold%[1]d {s}stock 1; EXPIRE {s}quota 2 %[3]s"
	for _, holdSeconds := range []int{1, 2, 3} {
		database, search := newDatabase(t), command.ElapsedSearch{}
		database.runScript("SET {s}quota 2 \n below 1h \n" + fmt.Sprintf(transaction, 1, holdSeconds, "NX") + "\n advance 1ms")
		database.nodeIndex++
		database.runScript(fmt.Sprintf(transaction, 2, holdSeconds, "GT"))
		for range 6 {
			for _, operation := range search.CollectSettlements(database.state, database.state, func() time.Duration { return database.now.Sub(startTime) }, 1) {
				database.proposeOperation(operation)
			}
			database.runScript("advance 1s \n sweep")
		}
		database.runScript("MGET {s}hold1 {s}hold2 {s}stock {s}quota => *4 nil nil 2 nil")
	}
}

func TestDeadlineIsLateByAtMostTheWidthOfAnOpenInterval(t *testing.T) {
	newDatabase(t).runScript(`SET hold ann EX 30
		below 1h
		advance 1h30s
		GET hold => ann
		TTL hold => ` + unknownTimeReply + `
		advance 1ms
		GET hold => nil`)
}

func TestReadOfAnUnknownTimeIsRefused(t *testing.T) {
	for _, width := range []string{"above 1h", "below 1h"} {
		database := newDatabase(t)
		database.runScript("SET {s}final ann EX 600 \n SET {s}permanent bob \n" + width + "\n SET {s}provisional eve EX 600 \n advance 1m")
		database.runScript("TTL {s}provisional => :540 \n TTL {s}permanent => :-1 \n TTL {s}absent => :-2 \n PEXPIRETIME {s}final => :" + formatTime(10*time.Minute))
		for _, lines := range []string{
			"TTL {s}final", "MULTI GET {s}permanent; PTTL {s}final", "WATCH {s}final \n MULTI TTL {s}final", "EXPIRETIME {s}provisional",
			"MULTI CHECK {s}final EQ ann; TTL {s}final", "EXPIRE {s}final 540 GT", "MULTI DEL {s}final; EXPIRETIME {s}provisional",
		} {
			database.runScript(lines + " => " + unknownTimeReply)
		}
		database.nodeIndex++
		database.runScript("TTL {s}provisional => " + unknownTimeReply + "\n above 0s \n below 0s")
		if reply := database.proposeOperation(compileLine(t, "TTL {s}provisional")); reply != unknownTimeReply+"\r\n" {
			t.Errorf("a proposed TTL before the settlement replied %q; expected a refusal", reply)
		}
		database.runScript("settle \n TTL {s}provisional => :540 \n TTL {s}final => :540")
	}
	newDatabase(t).runScript("SET hold ann EX 600 \n above 750ms \n below 300ms \n PTTL hold => :599250")
}

func TestSettlementIgnoresAReplacedDeadline(t *testing.T) {
	database := newDatabase(t)
	database.runScript("above 2h \n below 2h \n SET hold ann EX 30")
	outdated := database.collectProvisional()
	database.runScript("advance 20s \n EXPIRE hold 30 \n above 0s \n below 0s")
	database.proposeOperation(outdated[0])
	database.runScript("settle \n PTTL hold => :30000 \n DEL hold")
	if rowCount := len(database.state.Rows); rowCount != 0 {
		t.Errorf("%d rows remain; expected none", rowCount)
	}
}

func TestLoggedExtensionAtAnotherNodeIsSettled(t *testing.T) {
	database := newThirdReleaseDatabase(t)
	database.runScript("above 2h \n below 2h \n SET long ann EX 600 \n SET short ann EX 20 \n advance 10s")
	database.nodeIndex++
	database.runScript(`
		EXPIRE long 30 GT => :0
		EXPIRE short 30 GT => :1
		above 0s
		below 0s
		settle
		TTL long => :590
		TTL short => :30`)
}

func TestReadAtAClosedIntervalReportsTheSettledDeadline(t *testing.T) {
	database := newDatabase(t)
	database.runScript("below 2h \n SET hold ann EX 30 \n advance 10s \n below 0s")
	now := database.getInterval()
	now.BoundTime = func(order.Uptime) order.Timestamp { return startTime }
	if reply, _ := command.Read(database.state, formats.MaxCluster, now, compileLine(t, "PTTL hold").Payload); string(reply) != ":20000\r\n" {
		t.Errorf("PTTL is %q; expected 20000", reply)
	}
}

func TestKeysOfOneWriteAreSettledTogether(t *testing.T) {
	database := newDatabase(t)
	database.runScript("above 2h \n MSETEX 3 {s}1 ann {s}2 ann {s}3 ann EX 30 \n above 0s")
	bound := startTime
	operations := command.CollectProvisional(database.state, func(order.Uptime) order.Timestamp {
		bound = bound.Add(time.Millisecond)
		return bound
	}, 1)
	database.proposeOperation(operations[0])
	database.runScript("MULTI PTTL {s}1; PTTL {s}2; PTTL {s}3 => *3 :30001 :30001 :30001")
}

func TestOnlyCommandsThatNeedTheUpperEndWaitForIt(t *testing.T) {
	now := order.Interval{Earliest: startTime}
	for line, expected := range map[string]bool{
		"SET a 1": true, "SET a 1 PXAT 5": true, "PEXPIRETIME a": true, "GET a": true,
		"SET a 1 EX 5": false, "MULTI INCR a; EXPIRE a 5": false, "ONCE t INCR a": false, "RESOLVE a t 1": false, "PTTL a": false,
	} {
		operation := compileLine(t, line)
		if _, ok := command.AddTimeBounds(formats.MaxCluster, now, operation.Payload); ok != expected {
			t.Errorf("%s: StampPayload returned %t; expected %t", line, ok, expected)
		}
		if _, ok := command.Read(newDatabase(t).state, formats.MaxCluster, now, operation.Payload); operation.Kind == command.KindRead && ok != expected {
			t.Errorf("%s: Read returned %t; expected %t", line, ok, expected)
		}
	}
}

func TestLegacyDeadlineIsDelayedOnce(t *testing.T) {
	database := newDatabase(t)
	database.isLegacy = true
	database.runScript("SET {s}hold ann EX 30 \n ONEXPIRE {s}hold {s}stock 1 \n PTTL {s}hold => :30000")
	for storageKey, value := range database.state.Rows {
		if version := value[0] >> 4; version != 1 {
			t.Errorf("row %q has version %d; expected 1, as at a replica that executed it before the upgrade", storageKey, version)
		}
	}
	database.isLegacy, database.legacyDelay = false, 2*time.Hour
	database.runScript(`
		advance 2h
		PTTL {s}hold => :30000
		SCAN 0 => *2 0 *1 {s}hold
		SET new bob EX 10
		sweep
		sweep
		PTTL {s}hold => :30000
		PTTL new => :10000
		advance 30001ms
		sweep
		GET {s}stock => 1`)
}

func BenchmarkAddTimeBounds(b *testing.B) {
	payload := compileLine(b, "MULTI TOKEN {s}stock order; DECRBY {s}stock 1; SET {s}seat held EX 600; ONEXPIRE {s}seat {s}stock 1").Payload
	now := order.Interval{Earliest: startTime, Latest: startTime.Add(130 * time.Millisecond)}
	var timeBounded []byte
	for b.Loop() {
		timeBounded, _ = command.AddTimeBounds(formats.MaxCluster, now, payload)
	}
	b.ReportMetric(float64(len(timeBounded)-len(payload)), "added-bytes")
}
