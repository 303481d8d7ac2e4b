package partition

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
)

const freezeDuration = 2 * time.Hour

// freezableMonitor has the interval of a node whose clocks all stood still for freezeDuration, until it takes new
// samples. The protocol clocks agree, as they do if the other nodes were suspended for as long.
type freezableMonitor struct {
	*clock.Monitor
	hasFrozen atomic.Bool
	// isOpen raises the upper end by freezeDuration.
	isOpen atomic.Bool
	// protocolSkew is the time.Duration that Now adds.
	protocolSkew atomic.Int64
}

func (m *freezableMonitor) Now() order.Timestamp {
	return m.Monitor.Now().Add(time.Duration(m.protocolSkew.Load()))
}

func (m *freezableMonitor) RequestSamples() {
	m.hasFrozen.Store(false)
	m.Monitor.RequestSamples()
}

func (m *freezableMonitor) ReadInterval() order.Interval {
	now := m.Monitor.ReadInterval()
	if m.hasFrozen.Load() && now.Latest != 0 {
		now.Earliest, now.Latest, now.WallTime = now.Earliest.Add(-freezeDuration), now.Latest.Add(-freezeDuration), now.WallTime.Add(-freezeDuration)
		now.SampleAge += freezeDuration
	}
	if m.isOpen.Load() && now.Latest != 0 {
		now.Latest, now.Uptime = now.Latest.Add(freezeDuration), order.Uptime{Process: 1, Elapsed: time.Duration(now.Earliest)}
	}
	return now
}

func TestFrozenOriginSetsNoEarlyDeadline(t *testing.T) {
	replicas := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	waitForReply(t, replicas[1], "+OK", "SET", "before", "1", "EX", "3600")
	replicas[1].options.Monitor.(*freezableMonitor).hasFrozen.Store(true)
	waitForReply(t, replicas[1], "+OK", "SET", "hold", "1", "EX", "3600")
	waitForReply(t, replicas[0], ":1", "EXISTS", "hold")
}

func TestHoldIsRefundedWhileTheIntervalStaysOpen(t *testing.T) {
	replicas := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	for _, p := range replicas {
		p.options.Monitor.(*freezableMonitor).isOpen.Store(true)
	}
	runReplicas(t, replicas)
	waitForReply(t, replicas[1], "+OK", "SET", "{s}hold", "1")
	waitForReply(t, replicas[1], "+OK", "ONEXPIRE", "{s}hold", "{s}stock", "1")
	waitForReply(t, replicas[1], ":1", "ONCE", "token", "PEXPIRE", "{s}hold", "100")
	waitForReply(t, replicas[1], "$1\r\n1", "GET", "{s}stock")
}

func TestTimeBoundsBecomesOutdatedUnlessLaterSamplesConfirmIt(t *testing.T) {
	const sampleAge = time.Second
	origin := order.NewInstant(order.Timestamp(time.Hour))
	origin.SampleAge = sampleAge
	hold, plain := []string{"SET", "a", "1", "EX", "5"}, []string{"SET", "a", "1"}
	for _, test := range []struct {
		words                               []string
		requestAge, transitTime             time.Duration
		isTransitSlow, mustWait, isOutdated bool
	}{
		{words: hold},
		{words: hold, requestAge: sampleAge, transitTime: time.Millisecond, isOutdated: true},
		{words: hold, requestAge: sampleAge + 1, transitTime: time.Hour},
		{words: hold, isTransitSlow: true, mustWait: true},
		{words: hold, isTransitSlow: true, requestAge: sampleAge + 1, transitTime: time.Hour},
		{words: plain, isTransitSlow: true, transitTime: time.Hour},
	} {
		hasRequestedSamples := false
		timeBoundsWriter := timedMachine{now: &origin, requestSamples: func() { hasRequestedSamples = true }}
		timeBounded, ok := timeBoundsWriter.AddTimeBounds(compileOperation(t, test.words...).Payload, test.requestAge, test.isTransitSlow)
		isOutdated := timedMachine{now: &order.Interval{WallTime: origin.Latest.Add(test.transitTime)}}.AreTimeBoundsOutdated(timeBounded)
		if ok == test.mustWait || isOutdated != test.isOutdated || hasRequestedSamples != test.mustWait {
			t.Errorf("%+v: ok is %t, isOutdated %t, and hasRequestedSamples %t", test, ok, isOutdated, hasRequestedSamples)
		}
	}
}

func TestOnlyUnconfirmedTimeBoundsOfThisVersionNeedWitnesses(t *testing.T) {
	timeBoundsWriter := timedMachine{now: new(order.NewInstant(order.Timestamp(time.Hour)))}
	addTimeBoundsToCommand := func(requestAge time.Duration, words ...string) []byte {
		timeBounded, _ := timeBoundsWriter.AddTimeBounds(compileOperation(t, words...).Payload, requestAge, false)
		return timeBounded
	}
	unconfirmed := addTimeBoundsToCommand(0, "EXPIRE", "a", "5")
	if !timeBoundsWriter.NeedsTimeBoundsWitnesses(unconfirmed) {
		t.Error("an unconfirmed stamp needs no witnesses")
	}
	unconfirmed[0] = 3<<4 | unconfirmed[0]&0xf
	for name, timeBounded := range map[string][]byte{
		"version 3": unconfirmed, "confirmed": addTimeBoundsToCommand(1, "EXPIRE", "a", "5"), "absolute": addTimeBoundsToCommand(0, "EXPIREAT", "a", "5"),
	} {
		if timeBoundsWriter.NeedsTimeBoundsWitnesses(timeBounded) {
			t.Errorf("the stamp %q needs witnesses", name)
		}
	}
}

func TestAcceptorRejectsALaterLowerEndWithoutAnUpperEnd(t *testing.T) {
	origin := timedMachine{now: &order.Interval{Earliest: order.Timestamp(time.Hour)}}
	for _, words := range [][]string{{"GET", "hold"}, {"SET", "hold", "1", "NX"}} {
		timeBounded, ok := origin.AddTimeBounds(compileOperation(t, words...).Payload, 0, true)
		if !ok || !origin.NeedsTimeBoundsWitnesses(timeBounded) {
			t.Fatalf("%v: ok is %t; expected a payload that needs witnesses", words, ok)
		}
		for lead, expected := range map[time.Duration]bool{-time.Hour: false, time.Second: false, time.Second + time.Millisecond: true} {
			acceptor := timedMachine{now: &order.Interval{WallTime: origin.now.Earliest.Add(-lead)}}
			if actual := acceptor.AreTimeBoundsOutdated(timeBounded); actual != expected {
				t.Errorf("%v with a lower end %v after WallTime: isOutdated is %t; expected %t", words, lead, actual, expected)
			}
		}
	}
}
