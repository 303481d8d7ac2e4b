package statemachine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// In a template, @ is a key, % a value, # a token and & a counter.
var (
	queuedTemplates = []string{
		"SET @ %", "SET @ % PX 40", "SET @ % NX GET", "SET @ % KEEPTTL", "MSET @ % @ %", "APPEND @ %", "INCR @", "DECRBY & 2", "DEL @ @",
		"GETDEL @", "PEXPIRE @ 15", "PEXPIRE & 30", "PEXPIRE @ 0", "PERSIST @", "ONEXPIRE @ & 3", "ONEXPIRE @ & -1", "MGET @ & @", "STRLEN @", "PTTL @",
	}
	singleTemplates    = append([]string{"ONCE # INCR &", "ONCE # GETSET @ %", "RESOLVE @ # 0", "WATCH @"}, queuedTemplates...)
	conditionTemplates = []string{"CHECK @ ABSENT", "CHECK & LE 2", "CHECK @ NE %", "TOKEN @ #", "PING"}
	templateValues     = []string{"1", "-7", "held", strings.Repeat("s", 300), strings.Repeat("long", 1100)}
)

// generatedProposal has the results of a replica that executes in position order over a map.
type generatedProposal struct {
	command.Operation
	position   order.Position
	reply      string
	undeclared []order.KeyHash
}

func pickElement(random *rand.Rand, elements []string) string {
	return elements[random.IntN(len(elements))]
}

func expandTemplate(random *rand.Rand, tag int, template string) string {
	words := strings.Fields(template)
	for index, word := range words {
		switch word {
		case "@":
			words[index] = fmt.Sprintf("{%d}key:%d", tag, random.IntN(6))
		case "&":
			words[index] = fmt.Sprintf("{%d}counter:%d", tag, random.IntN(3))
		case "#":
			words[index] = fmt.Sprint("token", random.IntN(20))
		case "%":
			words[index] = pickElement(random, templateValues)
		}
	}
	return strings.Join(words, " ")
}

func generateProposals(t *testing.T, random *rand.Rand, count int) (proposals []generatedProposal) {
	reference, position := commandtest.NewState(), order.Position{Epoch: 1, Timestamp: 1e18}
	for len(proposals) < count {
		tag := random.IntN(8)
		lines := []string{expandTemplate(random, tag, pickElement(random, singleTemplates))}
		if random.IntN(2) == 0 {
			lines[0] = expandTemplate(random, tag, pickElement(random, conditionTemplates))
			for range 1 + random.IntN(6) {
				lines = append(lines, expandTemplate(random, tag, pickElement(random, queuedTemplates)))
			}
		}
		operations := []command.Operation{compileLines(t, lines...)}
		if random.IntN(40) == 0 {
			operations = command.CollectExpired(reference, reference, position.Timestamp, 100)
		}
		for _, operation := range operations {
			position.Timestamp = position.Timestamp.Add(time.Millisecond)
			operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(position.Timestamp), operation.Payload)
			reply, undeclared, _ := command.Execute(reference, position, operation.Keys, operation.Payload, true)
			proposals = append(proposals, generatedProposal{operation, position, string(reply), undeclared})
		}
	}
	return proposals
}

// reorderProposals returns an execution order in which only proposals without a common key have swapped.
func reorderProposals(random *rand.Rand, proposals []generatedProposal) []generatedProposal {
	reordered := slices.Clone(proposals)
	for range 50 * len(reordered) {
		pair := reordered[random.IntN(len(reordered)-1):][:2]
		if !slices.ContainsFunc(pair[0].Keys, func(key order.KeyHash) bool { return slices.Contains(pair[1].Keys, key) }) {
			slices.Reverse(pair)
		}
	}
	return reordered
}

func requireSnapshotRows(t *testing.T, m *Machine, proposals []generatedProposal) {
	t.Helper()
	snapshot, expected, actual := takeSnapshot(m), commandtest.NewState(), map[string][]byte{}
	defer snapshot.Close()
	for _, p := range proposals {
		if !snapshot.GetCheckpoint().Position.IsBefore(p.position) {
			commandtest.ApplyPayload(expected, p.position, p.Keys, p.Payload)
		}
	}
	snapshot.Scan(nil, nil, func(key, value []byte) bool { actual[string(key)] = slices.Clone(value); return true })
	if !maps.EqualFunc(actual, expected.Rows, slices.Equal) || snapshot.GetKeyCount() != expected.KeyCount {
		t.Fatalf("the snapshot's %d rows and %d keys differ from the expected %d and %d", len(actual), snapshot.GetKeyCount(), len(expected.Rows), expected.KeyCount)
	}
}

// runSideEffect makes one of the calls that may occur between two executions. pending is not empty.
func runSideEffect(t *testing.T, random *rand.Rand, m *Machine, reference *commandtest.State, pending []generatedProposal) {
	other := pending[random.IntN(min(len(pending), 20))]
	switch random.IntN(12) {
	case 0, 1:
		var payloads [][]byte
		for _, p := range pending[:min(len(pending), random.IntN(20))] {
			if random.IntN(10) > 0 {
				payloads = append(payloads, p.Payload)
			}
		}
		m.PrefetchMemory(payloads)
	case 2:
		m.HasPrefetched(m.Prefetch(other.Keys, other.Payload), true)
	case 3:
		m.DryRunWrite(other.position.Timestamp, other.Payload)
	case 4:
		read, now := compileLine(t, expandTemplate(random, random.IntN(8), "MGET @ @ &")), order.NewInstant(other.position.Timestamp)
		actual, _ := m.Read(now, read.Payload)
		if expected, _ := command.Read(reference, formats.MaxCluster, now, read.Payload); string(actual) != string(expected) {
			t.Fatalf("a read replied %.80q, expected %.80q", actual, expected)
		}
	case 5:
		first := slices.MinFunc(pending, func(a, b generatedProposal) int { return a.position.Compare(b.position) })
		m.Checkpoint(order.Position{Epoch: 1, Timestamp: first.position.Timestamp - 1}, nil)
	case 6:
		m.SubmitRows()
	case 7:
		m.waitUntilApplied()
	}
}

func TestReorderedCommandsMatchSequentialExecution(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		proposals, reference := generateProposals(t, random, 1500), commandtest.NewState()
		m, _ := openMachine(t, disktest.New(seed), []memoryLimits{smallLimits, {200 << 10, 4 << 10}, largeLimits}[seed%3])
		for pending := reorderProposals(random, proposals); len(pending) > 0; pending = pending[1:] {
			runSideEffect(t, random, m, reference, pending)
			p, needsReply := pending[0], random.IntN(2) == 0
			commandtest.ApplyPayload(reference, p.position, p.Keys, p.Payload)
			reply, undeclared := m.Execute(p.position, p.Keys, p.Payload, needsReply)
			if needsReply && string(reply) != p.reply || !slices.Equal(undeclared, p.undeclared) {
				t.Fatalf("seed %d: reply %.80q with undeclared keys %v, expected %.80q and %v", seed, reply, undeclared, p.reply, p.undeclared)
			}
			if len(pending)%300 == 1 {
				requireSnapshotRows(t, m, proposals)
			}
		}
		testutil.RequireNoError(t, m.Close())
	}
}

func TestPrefetchedRowDoesNotHideAnAppliedWrite(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	testutil.WaitUntil(t, "the store is resident", d.store.IsResident)
	d.PrefetchMemory([][]byte{compileLine(t, "GET k").Payload})
	d.requireReply("SET k written", "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	d.requireReply("GET k", "written")
}

func TestOnlyRowsThatTheStoreLacksAreInsertions(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	testutil.WaitUntil(t, "the store is resident", d.store.IsResident)
	d.requireReply("MSET {k}stored 1 {k}recreated 1 {k}unresolved 1", "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	lines := []string{"SET {k}stored 2", "DEL {k}recreated", "SET {k}recreated 2", "ONCE token INCR {k}added", "INCR {k}added"}
	var payloads [][]byte
	for _, line := range lines {
		payloads = append(payloads, compileLine(t, line).Payload)
	}
	d.PrefetchMemory(payloads)
	for _, line := range append(lines[:4:4], "SET {k}unresolved 2") {
		d.executeOperation(compileLine(t, line))
	}
	d.Checkpoint(d.position, nil)
	insertions := slices.DeleteFunc(d.batch.buildWrites(d.store), func(write store.Write) bool { return !write.IsInsertion })
	if len(insertions) != 2 || !strings.HasSuffix(insertions[0].Key, "{k}added") || !strings.HasSuffix(insertions[1].Key, "token") {
		t.Fatalf("the insertions are %+v, expected those of {k}added and the token", insertions)
	}
	d.submitBatch()
	d.requireReply(lines[4], ":2") // Its lookup still has the key as absent.
	d.Checkpoint(d.position, nil)
	if writes := d.batch.buildWrites(d.store); len(writes) != 1 || writes[0].IsInsertion {
		t.Errorf("the second increment has the writes %+v, expected one that is no insertion", writes)
	}
}
