package command_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// startTime is 2,000,000,000 seconds after the Unix epoch.
const startTime = order.Timestamp(2_000_000_000 * time.Second)

// guardedState fails the test on a Scan, or on an access to a row of an undeclared key.
type guardedState struct {
	*commandtest.State
	t        testing.TB
	declared []order.KeyHash
	fetched  []string
	events   *feed.Buffer
}

// hashOwner restates the storage key layout independently of the package.
func hashOwner(storageKey []byte) order.KeyHash {
	switch storageKey[0] {
	case 'x':
		return hashOwner(storageKey[9:])
	case 'u':
		return order.HashKey(slices.Concat([]byte("t"), storageKey[1:3], storageKey[7:]))
	case 'b':
		return order.GlobalKey
	case 'g':
		return order.HashKey(storageKey[19:])
	case 'k':
		return order.HashKey(storageKey[7:])
	}
	return order.HashKey(storageKey)
}

func (s *guardedState) checkDeclared(storageKey []byte) {
	if storageKey[0] == 'p' { // A page is reached only through a declared row.
		return
	}
	row := storageKey
	if row[0] == 'x' {
		row = row[9:]
	}
	if !slices.Contains(s.declared, hashOwner(storageKey)) && (len(row) < rowformat.SlotPrefixBytes || !slices.Contains(s.declared, order.GetSlotKey(rowformat.DecodeSlot(row)))) {
		s.t.Fatalf("Execute accessed the undeclared row %q", storageKey)
	}
}

func (s *guardedState) Get(storageKey []byte) ([]byte, bool) {
	if storageKey[0] != 'b' && !rowformat.IsExpirySuspension(storageKey) { // Any proposal may read these, whose writes are global or slot-wide.
		s.checkDeclared(storageKey)
	}
	s.fetched = append(s.fetched, string(storageKey))
	return s.State.Get(storageKey)
}

func (s *guardedState) Set(storageKey, value []byte) {
	s.checkDeclared(storageKey)
	if _, isStored := s.State.Get(storageKey); isStored && storageKey[0] == rowformat.IndexPrefix {
		s.t.Fatalf("Execute overwrote the index row %q", storageKey)
	}
	s.State.Set(storageKey, value)
}

func (s *guardedState) Delete(storageKey []byte) {
	s.checkDeclared(storageKey)
	s.State.Delete(storageKey)
}

func (s *guardedState) Scan(_, _ []byte, _ func(_, _ []byte) bool) { s.t.Fatal("Execute called Scan") }

// proposal is an executed Operation, with the keys that it finally declared.
type proposal struct {
	position order.Position
	keys     []order.KeyHash
	payload  []byte
	reply    string
}

// database runs commands on one State the way the server and the engine do.
type database struct {
	t       testing.TB
	state   *commandtest.State
	now     order.Timestamp
	options command.Options
	watches []command.Watch
	// The interval of each operation is from now-below to now+above.
	below, above, legacyDelay time.Duration
	// unixOffset and hasPendingStep are those of order.Interval.
	unixOffset     time.Duration
	hasPendingStep bool
	// nodeIndex selects the process that reads the interval.
	nodeIndex uint64
	// bootDelay is the time from startTime to the start of that process.
	bootDelay time.Duration
	// isLegacy omits the time bounds, as in a log of release 358d835.
	isLegacy bool
	// hasLegacyTimeBounds gives the time bounds the version of release 387382e.
	hasLegacyTimeBounds bool
	// version, unless zero, replaces that of the time bounds.
	version byte
	// storesUnboundRefunds runs each line with ONEXPIRE as release 482090b did.
	storesUnboundRefunds bool
	// history lists the proposals that took effect; retryCount counts those with undeclared keys.
	history    []proposal
	retryCount int
	feed       feed.Feed
	// partitionCount divides the slots for executePieces, whose last call took roundCount rounds and exchanged inputBytes.
	partitionCount, roundCount, inputBytes int
	// tokenHeaderBytes is the length by which an input that has only a token may exceed MaxInputBytes.
	tokenHeaderBytes int
	// allowsVerdicts lets executePieces exchange verdicts. verdictCount counts the transactions that they have decided.
	allowsVerdicts bool
	verdictCount   int
}

func newDatabase(t testing.TB) *database {
	return &database{t: t, state: commandtest.NewState(), now: startTime}
}

// thirdReleaseVersion is the payload version of release 482090b.
const thirdReleaseVersion = 7

func newThirdReleaseDatabase(t testing.TB) *database {
	d := newDatabase(t)
	d.version = thirdReleaseVersion
	return d
}

func newUnboundDatabase(t testing.TB) *database {
	d := newDatabase(t)
	d.storesUnboundRefunds = true
	return d
}

func (d *database) getInterval() order.Interval {
	now := order.Interval{Earliest: d.now.Add(-d.below), Latest: d.now.Add(d.above), LegacyDelay: d.legacyDelay, UnixOffset: d.unixOffset, HasPendingStep: d.hasPendingStep}
	if now.Earliest != now.Latest {
		now.Uptime = order.Uptime{Process: 1 + d.nodeIndex, Elapsed: d.now.Sub(startTime) - d.bootDelay}
	} else {
		now.BoundTime = func(start order.Uptime) order.Timestamp { return startTime.Add(d.bootDelay + start.Elapsed) }
	}
	return now
}

// harnessClusterVersion selects the rules by which every database executes.
var harnessClusterVersion = formats.MaxCluster

// setClusterVersion sets harnessClusterVersion until the end of a test, which must not be parallel.
func setClusterVersion(t testing.TB, clusterVersion formats.Cluster) {
	previous := harnessClusterVersion
	harnessClusterVersion = clusterVersion
	t.Cleanup(func() { harnessClusterVersion = previous })
}

func (d *database) proposeOperation(operation command.Operation) string {
	keys, timestamp := slices.Clone(operation.Keys), d.now
	if !d.isLegacy { // No result may depend on the timestamp, which is therefore a day ahead.
		operation.Payload, _ = command.AddTimeBounds(harnessClusterVersion, d.getInterval(), operation.Payload)
		timestamp = timestamp.Add(24 * time.Hour)
		if d.hasLegacyTimeBounds {
			operation.Payload[0] = 3 << 4
		} else if d.version != 0 {
			operation.Payload[0] = d.version << 4
		}
	}
	for {
		// The epoch keeps positions unique when a test steps the time back.
		position := order.Position{Epoch: order.Epoch(len(d.history) + 1), Timestamp: timestamp}
		d.feed.StartExecution(position)
		state := &guardedState{State: d.state, t: d.t, declared: keys, events: d.feed.GetBuffer()}
		reply, undeclared, err := command.Execute(state, position, keys, operation.Payload, true)
		d.feed.FinishExecution(position)
		if err != nil {
			d.t.Fatalf("payload %.200q would stop the replica: %v", operation.Payload, err)
		}
		if undeclared == nil {
			d.history = append(d.history, proposal{position, keys, operation.Payload, string(reply)})
			return string(reply)
		}
		keys = append(keys, undeclared...)
		d.retryCount++
	}
}

func (d *database) submitOperation(operation command.Operation, err error) string {
	if err != nil {
		return "-" + err.Error() + "\r\n"
	}
	if d.partitionCount > 1 && (operation.IsMultiSlot || operation.Kind == command.KindRead && operation.MaySpanSlots()) {
		return d.executePieces(operation)
	}
	if operation.Kind != command.KindWrite {
		if reply, ok := command.Read(d.state, harnessClusterVersion, d.getInterval(), operation.Payload); string(reply) == command.ReplyLongScan {
			return string(command.ReadSnapshot(d.state, d.getInterval(), operation.Payload))
		} else if ok {
			return string(reply)
		}
	}
	return d.proposeOperation(operation)
}

func (d *database) runCommand(arguments [][]byte) string {
	return d.submitOperation(command.Compile(arguments, d.options))
}

func (d *database) watchKey(key []byte) {
	d.watches = append(d.watches, command.Watch{Key: key, Reply: []byte(d.submitOperation(command.CompileWatch(key), nil))})
}

func (d *database) runTransaction(commands [][][]byte) string {
	watches := d.watches
	d.watches = nil
	return d.submitOperation(commandtest.CompileTransaction(watches, commands, d.options))
}

func (d *database) sweepExpired() {
	for _, operation := range command.CollectExpired(d.state, d.state, d.now, 1000) {
		d.proposeOperation(operation)
	}
	d.sweepTombstones()
	if operation, isDue := d.compileTokenBound(); isDue {
		d.proposeOperation(operation)
	}
}

func (d *database) sweepTombstones() {
	future := command.CollectFutureTombstones(d.state, d.getInterval().Latest, 1000)
	for _, operation := range append(future, command.CollectTombstones(d.state, d.state, d.now, 1000)...) {
		d.proposeOperation(operation)
	}
}

// compileTokenBound summarizes each token by itself.
func (d *database) compileTokenBound() (operation command.Operation, isDue bool) {
	var summaries []rowformat.TokenSummary
	rowformat.OmitDroppedTokens(d.state).Scan([]byte("u"), []byte("v"), func(_, value []byte) bool {
		summaries = append(summaries, rowformat.DecodeTokenLifetime(value).GetSummary())
		return true
	})
	return command.CompileTokenBound(harnessClusterVersion, summaries, d.now)
}

func splitTransaction(text string) (commands [][][]byte) {
	for line := range strings.SplitSeq(text, ";") {
		if arguments := commandtest.SplitArguments(line); len(arguments) > 0 {
			commands = append(commands, arguments)
		}
	}
	return commands
}

// runLine runs a command, "MULTI command; command", "WATCH key", or one of the directives
// "advance DURATION", "retention DURATION", "below DURATION", "above DURATION", "legacy LINE", "settle", "sweep" and "tombstones". It returns the reply on one line, without
// the lengths of bulk strings.
func (d *database) runLine(line string) string {
	d.t.Helper()
	if d.storesUnboundRefunds && strings.Contains(line, "ONEXPIRE") {
		defer func(previous byte) { d.version = previous }(d.version)
		d.version = thirdReleaseVersion
	}
	name, rest, _ := strings.Cut(line, " ")
	switch name {
	case "advance":
		d.now = d.now.Add(d.parseDuration(rest))
	case "retention":
		d.options.TokenRetention = d.parseDuration(rest)
	case "below":
		d.below = d.parseDuration(rest)
	case "above":
		d.above = d.parseDuration(rest)
	case "legacy":
		defer func(wasLegacy bool) { d.isLegacy = wasLegacy }(d.isLegacy)
		d.isLegacy = true
		return d.runLine(rest)
	case "settle":
		for _, operation := range d.collectProvisional() {
			d.proposeOperation(operation)
		}
	case "sweep":
		d.sweepExpired()
	case "tombstones":
		d.sweepTombstones()
	case "WATCH":
		d.watchKey([]byte(rest))
	case "MULTI":
		return formatReply(d.runTransaction(splitTransaction(rest)))
	default:
		return formatReply(d.runCommand(commandtest.SplitArguments(line)))
	}
	return ""
}

func (d *database) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	if err != nil {
		d.t.Fatal(err)
	}
	return duration
}

func formatReply(reply string) string {
	var words []string
	for line := range strings.SplitSeq(strings.TrimSuffix(reply, "\r\n"), "\r\n") {
		if line == "$-1" {
			words = append(words, "nil")
		} else if !strings.HasPrefix(line, "$") {
			words = append(words, line)
		}
	}
	return strings.Join(words, " ")
}

// runScript runs each line of script. A line "command => reply" also checks the reply; any other
// line must not give an error.
func (d *database) runScript(script string) {
	d.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		request, expected, hasExpected := strings.Cut(strings.TrimSpace(line), " => ")
		actual := d.runLine(request)
		if hasExpected && actual != expected || !hasExpected && strings.HasPrefix(actual, "-") {
			d.t.Fatalf("%.200s: reply %.200q, expected %q", request, actual, expected)
		}
	}
}

func runScripts(t *testing.T, scripts map[string]string) { runScriptsOn(t, newDatabase, scripts) }

func runScriptsOn(t *testing.T, createDatabase func(testing.TB) *database, scripts map[string]string) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { createDatabase(t).runScript(script) })
	}
}

func compileLine(t testing.TB, line string) command.Operation {
	t.Helper()
	operation, err := command.Compile(commandtest.SplitArguments(line), command.Options{})
	if rest, isTransaction := strings.CutPrefix(line, "MULTI "); isTransaction {
		operation, err = commandtest.CompileTransaction(nil, splitTransaction(rest), command.Options{})
	}
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return operation
}

func requireEqualStates(t testing.TB, actual, expected *commandtest.State) {
	t.Helper()
	if len(actual.Rows) != len(expected.Rows) || actual.KeyCount != expected.KeyCount {
		t.Fatalf("%d rows and %d keys, expected %d and %d", len(actual.Rows), actual.KeyCount, len(expected.Rows), expected.KeyCount)
	}
	for storageKey, value := range expected.Rows {
		if !bytes.Equal(actual.Rows[storageKey], value) {
			t.Fatalf("row %q is %q, expected %q", storageKey, actual.Rows[storageKey], value)
		}
	}
}
