package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runWithPartnerLead runs line on two participants, the second of which has a cluster time that is lead ahead.
func (d *database) runWithPartnerLead(line string, lead time.Duration) string {
	operation, err := command.Compile(commandtest.SplitArguments(line), d.options)
	testutil.RequireNoError(d.t, err)
	pieces := d.buildPieces(operation)
	d.now = d.now.Add(lead)
	partnerPieces := d.buildPieces(operation)
	d.now = d.now.Add(-lead)
	return string(d.exchangeInputs([]command.Operation{pieces[0], partnerPieces[1]})[0].Reply)
}

func TestHoldAcrossPartitionsEndsEarlyInNeitherClusterTime(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	d.runWithPartnerLead("MSETEX 2 a 1 b 1 PX 1000", 900*time.Millisecond)
	d.runScript("advance 1900ms \n EXISTS a b => :2 \n advance 1ms \n EXISTS a b => :0")
}

func TestConflictingClusterTimesRefuseOnlyTransactionsThatStoreATime(t *testing.T) {
	for _, lead := range []time.Duration{20 * time.Second, -20 * time.Second} {
		d := newPartitionedDatabase(t, 3)
		for _, line := range []string{"MSETEX 2 a 1 b 1 EX 15", "MSETEX 2 a 1 b 1 EXAT 2000000100"} {
			if reply := d.runWithPartnerLead(line, lead); !strings.HasPrefix(reply, "-NOQUORUM") || !strings.Contains(reply, "accept-time") {
				t.Errorf("%s with lead %v replied %q; expected a refusal that names accept-time", line, lead, reply)
			}
		}
		d.runScript("EXISTS a b => :0")
		if reply := d.runWithPartnerLead("MSET a 1 b 1", lead); reply != "+OK\r\n" {
			t.Errorf("MSET with lead %v replied %q; expected OK", lead, reply)
		}
	}
}

// The key b is in the first partition, whose time is behind.
func TestTombstoneOfLaterClusterTimeEndsNoHold(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	d.runScript("SET b held EX 5 \n SET a held EX 10 \n advance 11s \n GET a => nil")
	d.now = d.now.Add(-11 * time.Second)
	if reply := d.runWithPartnerLead("MSETNX a 1 b 1", 11*time.Second); reply != ":0\r\n" {
		t.Errorf("MSETNX replied %q; expected 0", reply)
	}
}

func TestFirstClusterVersionUsesFirstIntervalOfPieces(t *testing.T) {
	setClusterVersion(t, 1)
	d := newPartitionedDatabase(t, 3)
	d.version = 8
	d.runWithPartnerLead("MSETEX 2 a 1 b 1 EX 15", 20*time.Second)
	d.runScript("TTL a => :15")
}

// The key b is in the first partition, whose interval is a minute wide.
func TestLaterPartnerEndsNoHoldInOpenInterval(t *testing.T) {
	d := newPartitionedDatabase(t, 3)
	d.runScript("SET b held EX 5")
	operation := compileLine(t, "MSETNX a 1 b 1")
	d.above = time.Minute
	pieces := d.buildPieces(operation)
	d.now, d.above = d.now.Add(2*time.Hour), 0
	if reply := d.exchangeInputs([]command.Operation{pieces[0], d.buildPieces(operation)[1]})[0].Reply; string(reply) != ":0\r\n" {
		t.Errorf("MSETNX replied %q; expected 0", reply)
	}
}

func TestPieceWaitsForUpperEnd(t *testing.T) {
	operation := compileLine(t, "MSETNX a 1 b 1")
	groups, err := command.GroupKeysBySlot(operation.Payload)
	testutil.RequireNoError(t, err)
	pieces := command.SplitByOwner(groups, slotmap.DivideEvenly([]slotmap.PartitionID{0, 1}))
	command.ConvertToPieces(pieces, &operation, 1, false)
	if _, ok := command.AddTimeBounds(formats.MaxCluster, order.Interval{Earliest: startTime}, pieces[0].Payload); ok {
		t.Error("AddTimeBounds accepts a piece without an upper end")
	}
}

func TestRenameMovesNoDeadlineBetweenConflictingTimes(t *testing.T) {
	for _, lead := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		d := newPartitionedDatabase(t, 3)
		d.runScript("SET b held EX 600")
		for _, line := range []string{"RENAME b a", "RENAMENX b a"} {
			if reply := d.runWithPartnerLead(line, lead); !strings.HasPrefix(reply, "-NOQUORUM the partitions") {
				t.Errorf("%s with lead %v replied %q; expected the refusal for conflicting times", line, lead, reply)
			}
		}
		d.runScript("TTL b => :600 \n EXISTS a => :0 \n PERSIST b => :1")
		if reply := d.runWithPartnerLead("RENAME b a", lead); reply != "+OK\r\n" {
			t.Errorf("RENAME without a deadline and with lead %v replied %q; expected OK", lead, reply)
		}
	}
}

// The key b is in the first partition, whose open interval contains the time of the second.
func TestRenameFromOpenIntervalNeedsCloseLowerEnds(t *testing.T) {
	for lead, expected := range map[time.Duration]string{2 * time.Hour: "-NOQUORUM", time.Second: "+OK"} {
		d := newPartitionedDatabase(t, 3)
		d.runScript("SET b held EX 600")
		operation := compileLine(t, "RENAME b a")
		d.above = 2 * time.Hour
		pieces := d.buildPieces(operation)
		d.now, d.above = d.now.Add(lead), 0
		if reply := d.exchangeInputs([]command.Operation{pieces[0], d.buildPieces(operation)[1]})[0].Reply; !strings.HasPrefix(string(reply), expected) {
			t.Errorf("RENAME with lead %v replied %q; expected %s", lead, reply, expected)
		}
	}
}

// newDatabaseWithLaterTombstone returns a database in which b is held for 5 s, and a has a tombstone that is 10 s ahead.
func newDatabaseWithLaterTombstone(t *testing.T) *database {
	d := newPartitionedDatabase(t, 3)
	d.runScript("SET b held EX 5 \n SET {b}long held EX 60 \n SET a held EX 10 \n advance 11s \n GET a => nil")
	d.now = d.now.Add(-11 * time.Second)
	return d
}

// The key b is in the first partition, whose open interval contains the time of the second.
func TestUncertainTombstoneRefusesOnlyTransactionsWithAKeyThatItExpires(t *testing.T) {
	const refusal = "-NOQUORUM no majority"
	for line, expected := range map[string]string{
		"MSETNX a 1 b 1":       refusal,
		"DEL b a":              refusal,
		"ONCE token DEL a b":   refusal,
		"MSETNX a 1 {b}long 1": ":0",
		"MSETNX a 1 {b}new 1":  ":1",
	} {
		d := newDatabaseWithLaterTombstone(t)
		operation, err := command.Compile(commandtest.SplitArguments(line), d.options)
		testutil.RequireNoError(t, err)
		d.above = 11 * time.Second
		pieces := d.buildPieces(operation)
		d.now, d.above = d.now.Add(11*time.Second), 0
		if reply := d.exchangeInputs([]command.Operation{pieces[0], d.buildPieces(operation)[1]})[0].Reply; !strings.HasPrefix(string(reply), expected) {
			t.Errorf("%s replied %q; expected %s", line, reply, expected)
		}
		d.now = d.now.Add(-11 * time.Second)
		d.runScript("GET b => held")
	}
}

func TestListingIsRefusedOnlyIfAnUncertainTombstoneExpiresAKey(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET early 1 EX 1 \n SET expired 1 EX 10 \n SET ended 1 EX 5 \n SET hold 1 EX 20")
	now := d.getInterval()
	d.runScript("advance 11s \n GET expired => nil")
	for _, test := range []struct {
		pattern  string
		lead     time.Duration
		expected string
	}{
		{"early", 2 * time.Second, "*0"},
		{"early", 3 * time.Second, "-NOQUORUM"},
		{"*", 15 * time.Second, "*1\r\n$4\r\nhold"}, // The partition's own tombstone expires the others.
		{"*", 25 * time.Second, "-NOQUORUM"},
	} {
		tombstone := order.ConvertTimestamp(now.Earliest.Add(test.lead))
		reply, _ := command.ReadPartitionListing(d.state, now, now.Earliest, tombstone, compileLine(t, "KEYS "+test.pattern).Payload)
		if !strings.HasPrefix(string(reply), test.expected) {
			t.Errorf("KEYS %s with a tombstone %v ahead replied %q; expected %q", test.pattern, test.lead, reply, test.expected)
		}
	}
}
