package command_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newVerdictDatabase(t testing.TB) *database {
	d := newPartitionedDatabase(t, 3)
	d.allowsVerdicts = true
	return d
}

// bookingGenerator draws commands on few seats and counters, so that checks fail, seats expire and values have the wrong type.
type bookingGenerator struct{ *rand.Rand }

func (g bookingGenerator) expandTemplate(tag, template string) string {
	return strings.NewReplacer(
		"SEAT", fmt.Sprintf("{%s}seat%d", tag, g.IntN(4)), "COUNTER", fmt.Sprintf("{%s}count%d", tag, g.IntN(2)), "OTHER", fmt.Sprintf("{%s}other", tag),
		"AMOUNT", fmt.Sprint(g.IntN(7)-3), "OWNER", fmt.Sprint("owner", g.IntN(2)), "DURATION", fmt.Sprint(50+g.IntN(1200)),
	).Replace(template)
}

var separableTemplates = slices.Concat(
	slices.Repeat([]string{
		"CHECK SEAT ABSENT; CHECK COUNTER GE 1; DECR COUNTER; SET SEAT OWNER PX DURATION; ONEXPIRE SEAT COUNTER 1",
		"CHECK COUNTER GE 1; DECR COUNTER",
		"CHECK COUNTER LE 4; INCRBY COUNTER 2",
		"CHECK SEAT EQ OWNER; DEL SEAT; INCR COUNTER",
	}, 4),
	[]string{
		"CHECK SEAT NE OWNER", "CHECK SEAT EXISTS; PEXPIRE SEAT DURATION", "PERSIST SEAT", "SET SEAT OWNER NX PX DURATION", "SET SEAT OWNER IFEQ owner0", "DEL SEAT",
		"INCRBY COUNTER AMOUNT", "INCREX COUNTER BYINT AMOUNT LBOUND 0 UBOUND 5", "SET COUNTER AMOUNT", "CHECK COUNTER EQ AMOUNT", "CHECK COUNTER EXISTS", "DEL COUNTER",
		"CHECK COUNTER GE -9; ONEXPIRE SEAT COUNTER AMOUNT", "INCR SEAT", "PEXPIRE COUNTER DURATION", "SET OTHER 9223372036854775806", "INCR OTHER", "PING",
	},
)

// generateTransaction returns a separable transaction with keys in the slot of each of tags.
func (g bookingGenerator) generateTransaction(tags ...string) string {
	var parts []string
	for _, tag := range tags {
		template := separableTemplates[g.IntN(len(separableTemplates))]
		if template == "PING" || g.IntN(4) == 0 {
			template += "; " + separableTemplates[g.IntN(len(separableTemplates)-1)]
		}
		parts = append(parts, g.expandTemplate(tag, template))
	}
	if g.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] }); g.IntN(2) == 0 {
		parts = append(parts, fmt.Sprintf("TOKEN {%s} token%d", tags[g.IntN(len(tags))], g.IntN(200)))
	}
	return "MULTI " + strings.Join(parts, "; ")
}

func TestVerdictsGiveTheRepliesAndKeysOfRows(t *testing.T) {
	for seed := range uint64(20) {
		withRows, withVerdicts, random := newPartitionedDatabase(t, 3), newVerdictDatabase(t), bookingGenerator{rand.New(rand.NewPCG(seed, 0))}
		const transactionCount = 300
		compareLine := func(line string) {
			if actual, expected := withVerdicts.runLine(line), withRows.runLine(line); actual != expected {
				t.Fatalf("seed %d: %s: reply %q with verdicts, and %q with rows", seed, line, actual, expected)
			}
		}
		for range transactionCount {
			line := random.generateTransaction([]string{"a", "b", "c"}[random.IntN(2):]...)
			for range 1 + random.IntN(8)/7 {
				compareLine(line)
			}
			compareLine(fmt.Sprintf("advance %dms", random.IntN(120)))
			tag := []string{"a", "b", "c"}[random.IntN(3)]
			compareLine(random.expandTemplate(tag, "MULTI GET COUNTER; GET SEAT; PEXPIRETIME SEAT"))
			compareLine(fmt.Sprintf("RESOLVE {%s} token%d 1", tag, random.IntN(200)))
			compareLine("DBSIZE")
		}
		if withVerdicts.verdictCount < transactionCount/2 {
			t.Errorf("seed %d: verdicts decided %d of %d transactions, expected at least half", seed, withVerdicts.verdictCount, transactionCount)
		}
	}
}

func TestOnlySeparableTransactionsExchangeVerdicts(t *testing.T) {
	d := newVerdictDatabase(t)
	for line, expected := range map[string]bool{
		cartTransaction:                                      true,
		"MULTI INCR a; DEL b; PING":                          true,
		"RENAME a b":                                         false,
		"MULTI INCR a; RENAME b c":                           false,
		"MULTI INCR a; DEL b c":                              false,
		"MULTI INCR a; GET b":                                false,
		"MULTI INCR a; SET b 1 GET":                          false,
		"MULTI INCR a; SET b 1 PXAT 1":                       false,
		"MULTI INCR a; PEXPIRE b 0":                          false,
		"MULTI INCR a; PEXPIRE b 9 GT":                       false,
		"MULTI INCR a; INCRBY b text":                        false,
		"MULTI INCR a; ONEXPIRE b {b}c 1":                    false,
		"MULTI INCR a; EVAL return(1) 1 b":                   false,
		"MULTI INCR a; SET b " + strings.Repeat("x", 64<<10): false,
	} {
		if actual := command.UsesVerdicts(d.buildPieces(compileLine(t, line))[0].Payload); actual != expected {
			t.Errorf("%.80s: UsesVerdicts is %t, expected %t", line, actual, expected)
		}
	}
	d.runScript("WATCH a\nSET a 1\nMULTI INCR a; INCR b => *-1")
}

func TestNoParticipantWritesIfOneLacksARefundCounter(t *testing.T) {
	d := newVerdictDatabase(t)
	d.runScript(`
		MULTI SET a held PX 10; ONEXPIRE a {a}free 1
		advance 1s
		MULTI CHECK a ABSENT; INCR b => *2 +OK :1
		MGET {a}free b => *2 1 1`)
	if d.retryCount != 1 || d.verdictCount != 1 {
		t.Errorf("%d void attempts and %d decided by verdicts, expected one of each", d.retryCount, d.verdictCount)
	}
}

// buildPiecesWithLead returns the pieces of two participants, of which the second has a lower end that is later by lead.
func (d *database) buildPiecesWithLead(line string, lead time.Duration) []command.Operation {
	operation := compileLine(d.t, line)
	first := d.buildPieces(operation)[0]
	d.now = d.now.Add(lead)
	second := d.buildPieces(operation)[1]
	d.now = d.now.Add(-lead)
	return []command.Operation{first, second}
}

func TestVerdictsSeeKeysWithOneDeadlineAtOneInstant(t *testing.T) {
	d := newVerdictDatabase(t)
	d.runScript("MULTI SET a held PX 1000; SET b held PX 1000\nadvance 990ms")
	reply := d.repeatAttempts(d.buildPiecesWithLead("MULTI CHECK a ABSENT; CHECK b EXISTS", 20*time.Millisecond))
	if expected := "-CHECKFAILED 0 a\r\n"; reply != expected {
		t.Errorf("reply %q, expected %q: both keys exist at the earlier lower end", reply, expected)
	}
}

func TestVerdictsGiveAllParticipantsOneDeadline(t *testing.T) {
	for _, lead := range []time.Duration{20 * time.Millisecond, time.Second} {
		d := newVerdictDatabase(t)
		d.repeatAttempts(d.buildPiecesWithLead("MULTI SET a held PX 5000; SET b held PX 5000", lead))
		d.runScript(fmt.Sprintf("PTTL a => :%[1]d\nPTTL b => :%[1]d", 5000+lead.Milliseconds()))
		if isDecided := d.verdictCount == 1; isDecided != (lead < time.Second) {
			t.Errorf("with a lead of %v, verdicts decided %d transactions", lead, d.verdictCount)
		}
	}
}

func TestAssemblerStoresItsTokenOnlyWithAllResults(t *testing.T) {
	d := newVerdictDatabase(t)
	const line = "MULTI TOKEN b t; INCRBY a 7; INCR b"
	pieces, position := d.buildPieces(compileLine(t, line)), order.Position{Epoch: 1, Timestamp: d.now}
	partner, err := command.ExecutePiece(d.state, position, pieces[1].Keys, pieces[1].Payload, make([][]byte, 2), true)
	testutil.RequireNoError(t, err)
	_, partnerResult, err := verdict.SplitInput(partner.Input)
	testutil.RequireNoError(t, err)
	inputs := [][]byte{nil, partner.Input[:len(partner.Input)-len(partnerResult)]}
	applied, err := command.ExecutePiece(d.state, position, pieces[0].Keys, pieces[0].Payload, inputs, true)
	if err != nil || !applied.HasEffect || !applied.NeedsResults || applied.Reply != nil {
		t.Fatalf("result %+v and error %v, expected an effect that needs results", applied, err)
	}
	d.runScript("INCR b => :2")
	inputs[0] = applied.Input
	if _, err := command.AssembleReply(d.state, position, pieces[0].Payload, inputs, true); err == nil {
		t.Error("AssembleReply accepted a verdict without its result")
	}
	inputs[1] = partner.Input
	reply, err := command.AssembleReply(d.state, position, pieces[0].Payload, inputs, true)
	if expected := "*3\r\n+OK\r\n:7\r\n:1\r\n"; err != nil || string(reply) != expected {
		t.Fatalf("reply %q and error %v, expected %q", reply, err, expected)
	}
	d.runScript(line + " => *3 +OK :7 :1\nGET b => 2")
	var names []string
	testutil.RequireNoError(t, command.VisitInputKeys(partner.Input, func(name []byte) { names = append(names, string(name)) }))
	if !slices.Equal(names, []string{"a"}) {
		t.Errorf("the partner's input names the keys %q, expected only a", names)
	}
}

func TestTrimmedPieceHasOnlyItsOwnInstructions(t *testing.T) {
	pieces := newVerdictDatabase(t).buildPieces(compileLine(t, "MULTI TOKEN a secret; SET b first; SET a second"))
	for index, expected := range [][]string{{"first"}, {"secret", "second"}} {
		trimmed := command.TrimPiece(pieces[index].Payload)
		for _, word := range []string{"first", "secret", "second"} {
			if isPresent := bytes.Contains(trimmed, []byte(word)); isPresent != slices.Contains(expected, word) {
				t.Errorf("piece %d is %q, expected only the words %q", index, trimmed, expected)
			}
		}
	}
}

func TestTokenOfASubtransactionIdentifiesTheWholeTransaction(t *testing.T) {
	const line, expected = "MULTI TOKEN b t; INCRBY a 7; INCR b", " => *3 +OK :7 :1"
	for _, allowsVerdictsFirst := range []bool{false, true} {
		d := newVerdictDatabase(t)
		d.allowsVerdicts = allowsVerdictsFirst
		d.runScript(line + expected)
		d.allowsVerdicts = !allowsVerdictsFirst
		d.runScript(line + expected)
		d.allowsVerdicts = true
		d.runScript("MULTI TOKEN b t; INCRBY a 8; INCR b => -ERR this token was already used for a different command")
	}
}

func TestTokenWithoutADigestNeedsRows(t *testing.T) {
	const line = "MULTI TOKEN b t; INCRBY a 7; INCR b"
	d, operation := newVerdictDatabase(t), compileLine(t, line)
	_, _, err := command.Execute(d.state, order.Position{Epoch: 1, Timestamp: d.now}, operation.Keys, operation.Payload, false) // It has no time bounds.
	testutil.RequireNoError(t, err)
	d.runScript(line + " => *3 +OK :7 :1\nGET a => 7")
}

func TestCounterThatRepeatsAnOwnWordKeepsItsRefund(t *testing.T) {
	d := newVerdictDatabase(t)
	d.runScript(`
		MULTI INCR {a}free; SET a {a}free PX 10; SET b first; SET b second; ONEXPIRE a {a}free 1
		advance 1s
		MULTI CHECK a ABSENT; INCR {b}count => *2 +OK :1
		GET {a}free => 2`)
}

func TestExecutionStopsAtAWrongVerdict(t *testing.T) {
	d := newVerdictDatabase(t)
	pieces := d.buildPieces(compileLine(t, "MULTI CHECK b ABSENT; INCR a"))
	published, err := command.ExecutePiece(d.state, order.Position{}, pieces[0].Keys, pieces[0].Payload, make([][]byte, 2), true)
	testutil.RequireNoError(t, err)
	d.runScript("SET b taken")
	if _, err := command.ExecutePiece(d.state, order.Position{}, pieces[0].Keys, pieces[0].Payload, [][]byte{published.Input, nil}, true); !errors.Is(err, command.ErrWrongVerdict) {
		t.Errorf("error %v, expected ErrWrongVerdict", err)
	}
}
