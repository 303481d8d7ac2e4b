package versiontable

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

var seedCount = flag.Int("seeds", 24, "number of seeds of TestTableMatchesModel")

// modelWrite is a write above the model's checkpoint.
type modelWrite struct {
	position, proposalPosition order.Position
	key                        string
	state, previous            rowState
}

// modelView is an open view, with copies of the stored rows and of the expected ones from the time of its opening.
type modelView struct {
	*View
	stored, expected map[string]string
}

type modelFill struct {
	ticket Ticket
	rows   []rowkey.Lookup
}

// model applies each operation to a table and to maps. The steps of a flush, a fill and the warm-up are separate operations.
type model struct {
	*testTable
	random *rand.Rand
	keys   []string

	checkpoint                      order.Position
	pending                         []modelWrite
	latest, checkpointed, published map[string]string
	// lastPositions has the position of the last write of each key.
	lastPositions map[string]order.Position

	views    []modelView
	fills    []modelFill
	flush    *View // in progress, or nil
	isStored bool  // the stored rows have flush
	// unloadedKeys are those that the warm-up has not reached, or nil after it.
	unloadedKeys []string
	// retained is a result of Get, which must stay equal to retainedCopy until ReleaseValues.
	retained     []byte
	retainedCopy string
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), lastPositions: map[string]order.Position{}}
	m.testTable = newTestTable(t, m.drawLimit())
	if seed%4 == 1 { // Long overflow chains, and equal tags.
		m.hashKey = func(key []byte) uint64 { return rowkey.HashKey(key) & 0xf000_0382_0000_0000 }
	}
	for index := range []int{20, 200, 6000}[seed%3] {
		// The prefixes give keys that are equal in their first 16 bytes, and ones that differ only in trailing zeros.
		kind := []byte{cachedKind, cachedKind, cachedKind, transientKind, unindexedKind}[m.random.IntN(5)]
		key := fmt.Sprintf("%c%s%d", kind, strings.Repeat("-", 6*m.random.IntN(4)), index)
		for range 1 + m.random.IntN(2) {
			if m.keys = append(m.keys, key); m.random.IntN(2) == 0 {
				m.stored[key] = m.drawValue()
			}
			key += "\x00"
		}
	}
	m.latest, m.checkpointed, m.published, m.unloadedKeys = maps.Clone(m.stored), maps.Clone(m.stored), maps.Clone(m.stored), slices.Clone(m.keys)
	if seed%2 == 0 {
		filter := fingerprint.NewFilter(1 << 30)
		for key := range m.stored {
			filter.AddKey([]byte(key))
		}
		m.SetFilter(filter)
	}
	return m
}

func (m *model) drawLimit() int64 { return []int64{0, 48 << 10, 128 << 10, 1 << 20}[m.random.IntN(4)] }

// drawKey prefers the first keys.
func (m *model) drawKey() string { return m.keys[m.random.IntN(1+m.random.IntN(len(m.keys)))] }

func (m *model) drawIndexedKey() (key string) {
	for key = m.drawKey(); key[0] == unindexedKind; {
		key = m.drawKey()
	}
	return key
}

func (m *model) drawValue() string {
	length := m.random.IntN([]int{1, 40, 40, 200, 200, 200, 200, 700}[m.random.IntN(8)])
	if m.random.IntN(200) == 0 {
		length = m.random.IntN(3 * minSegmentSize)
	}
	return strings.Repeat(fmt.Sprintf("%08x", m.random.Uint32()), length/8+1)[:length]
}

// drawPosition returns one from minOffset before the checkpoint on. It is sometimes in the next epoch, with a lower timestamp.
func (m *model) drawPosition(minOffset, maxOffset int) order.Position {
	if m.random.IntN(100) == 0 {
		return order.Position{Epoch: m.checkpoint.Epoch + 1, Timestamp: order.Timestamp(m.random.IntN(20))}
	}
	return order.Position{Epoch: m.checkpoint.Epoch, Timestamp: m.checkpoint.Timestamp + order.Timestamp(minOffset+m.random.IntN(maxOffset-minOffset))}
}

func (m *model) drawRange() (keys KeyRange) {
	if m.random.IntN(2) == 0 {
		keys.From = []byte(m.drawKey())
	}
	if m.random.IntN(2) == 0 {
		keys.To = []byte(m.drawKey())
	}
	return keys
}

func (m *model) requireState(operation, key string, actual, expected rowState) {
	m.t.Helper()
	if actual != expected {
		m.t.Fatalf("%s of %q: %v, expected %v", operation, key, actual, expected)
	}
}

func (m *model) requireRows(operation string, keys KeyRange, actual, expected map[string]string) {
	m.t.Helper()
	for _, key := range m.keys {
		if keys.containsKey(key) {
			m.requireState(operation, key, lookUpRow(actual, key), lookUpRow(expected, key))
		}
	}
}

// executeProposal writes some keys out of position order, or as a suspended proposal. Each write adds 1 to the key count.
func (m *model) executeProposal() {
	proposalPosition := m.drawPosition(-3, 30)
	position := proposalPosition
	if !m.checkpoint.IsBefore(position) {
		position = m.checkpoint.GetNext()
	}
	m.StartExecution(proposalPosition)
	for range m.random.IntN(12) {
		key, state := m.drawKey(), rowState{}
		previous := lookUpRow(m.latest, key)
		if position.IsBefore(m.lastPositions[key]) {
			continue
		}
		if m.random.IntN(4) > 0 && (key[0] != unindexedKind || !previous.exists) {
			state = rowState{m.drawValue(), true}
		}
		m.AddKeyCount(1)
		if key[0] == cachedKind && state.value != "" && m.random.IntN(6) == 0 {
			m.appendToRow(key, state.value)
			state.value = previous.value + state.value
		} else {
			m.setRow(key, state)
		}
		applyRow(m.latest, key, state)
		m.pending, m.lastPositions[key] = append(m.pending, modelWrite{position, proposalPosition, key, state, previous}), position
	}
}

func (m *model) readPoints() {
	key := m.drawIndexedKey()
	row, expected := m.nameRow(key), lookUpRow(m.latest, key)
	latest, status := m.getValue(row)
	if m.requireState("Get", key, m.resolveRead(key, joinValue(latest), status), expected); m.retained == nil {
		m.retained, m.retainedCopy = latest.Head, string(latest.Head)
	}
	if status == Unknown && key[0] == cachedKind && (m.IsComplete() || !m.MayHaveEvicted([]order.KeyHash{order.HashKey([]byte(getOwner(key)))})) {
		m.t.Fatalf("Get does not know %q, although the table reports no evicted row", key)
	}
	value, status := m.AppendLatest(nil, row)
	m.requireState("AppendLatest", key, m.resolveRead(key, value, status), expected)
	if m.ResolveRows(nil, []*rowkey.Lookup{row}); row.IsResolved {
		m.requireState("ResolveRows", key, rowState{string(row.Value), row.Exists}, expected)
	}
	value, status = m.AppendPublished(nil, row)
	m.requireState("AppendPublished", key, m.resolveRead(key, value, status), lookUpRow(m.published, key))

	position, expected := m.drawPosition(0, 30), lookUpRow(m.checkpointed, key)
	for _, write := range m.pending {
		if write.key == key && !position.IsBefore(write.position) {
			expected = write.state
		}
	}
	past, status := m.GetAt(row, position)
	m.requireState("GetAt "+position.String(), key, m.resolveRead(key, joinValue(past), status), expected)
	if _, stored := m.readFill(key); key[0] == cachedKind && !m.MatchesStoredRow(&stored[0]) {
		m.t.Fatalf("MatchesStoredRow reports a difference for %q", key)
	}
}

// getOwner returns the key whose hash a proposal declares for a row.
func getOwner(key string) string {
	if len(key) >= rowformat.RecordPrefixBytes {
		return key[rowformat.RecordPrefixBytes:]
	}
	return key
}

func (m *model) visitPending() {
	through, keys := m.drawPosition(0, 30), m.drawRange()
	expected := slices.DeleteFunc(slices.Clone(m.pending), func(write modelWrite) bool { return through.IsBefore(write.position) })
	expectedDelta := int64(len(expected))
	expected = slices.DeleteFunc(expected, func(write modelWrite) bool { return !keys.containsKey(write.key) })
	delta := m.VisitPending(through, keys, func(c *Change) bool {
		if len(expected) == 0 || string(c.Key) != expected[0].key || c.Position != expected[0].proposalPosition {
			m.t.Fatalf("VisitPending yields %q at %v, expected the first of %d changes", c.Key, c.Position, len(expected))
		}
		m.requireState("VisitPending", string(c.Key), rowState{string(joinValue(c.Value)), c.Exists}, expected[0].state)
		if value, status := c.GetPrevious(); c.Key[0] != unindexedKind {
			m.requireState("GetPrevious", string(c.Key), m.resolveRead(string(c.Key), joinValue(value), status), expected[0].previous)
		}
		expected = expected[1:]
		return true
	})
	if len(expected) > 0 || delta != expectedDelta {
		m.t.Fatalf("VisitPending omits %d changes, and returns %d, expected %d", len(expected), delta, expectedDelta)
	}
}

func (m *model) releaseValues() {
	if m.poisonSpares(); string(m.retained) != m.retainedCopy {
		m.t.Fatalf("a value of Get changed from %.40q to %.40q before ReleaseValues", m.retainedCopy, m.retained)
	}
	m.retained, m.retainedCopy = nil, ""
	m.ReleaseValues()
	m.poisonSpares()
}

func (m *model) advanceCheckpoint() {
	m.releaseValues()
	m.checkpoint = m.drawPosition(0, 15)
	pendingCount := len(m.pending)
	m.pending = slices.DeleteFunc(m.pending, func(write modelWrite) bool {
		if !m.checkpoint.IsBefore(write.position) {
			applyRow(m.checkpointed, write.key, write.state)
		}
		return !m.checkpoint.IsBefore(write.position)
	})
	if delta := m.addCheckpoint(m.checkpoint); delta != int64(pendingCount-len(m.pending)) {
		m.t.Fatalf("Checkpoint returns %d, expected %d", delta, pendingCount-len(m.pending))
	}
	if len(m.pending) == 0 && m.GetPendingLongBytes() != 0 {
		m.t.Fatalf("%d long bytes are pending without a change", m.GetPendingLongBytes())
	}
}

func (m *model) publishCheckpoints() {
	m.publishBatch()
	m.published = maps.Clone(m.checkpointed)
}

func (m *model) continueFlush() {
	switch {
	case m.flush == nil:
		m.flush, m.isStored = m.OpenView(), false
		m.views = append(m.views, modelView{m.OpenView(), maps.Clone(m.stored), m.published})
	case !m.isStored:
		m.storeView(m.flush)
		m.isStored = true
	default:
		m.FinishFlush(m.flush)
		m.flush.Close()
		m.flush = nil
	}
}

func (m *model) useViews() {
	if len(m.views) < 3 {
		m.views = append(m.views, modelView{m.OpenView(), maps.Clone(m.stored), m.published})
	}
	index, keys := m.random.IntN(len(m.views)), m.drawRange()
	view := m.views[index]
	if m.requireRows("a view", keys, scanView(m.t, view.View, view.stored, keys), view.expected); len(m.views) > 3 || m.random.IntN(3) == 0 {
		view.Close()
		m.views = slices.Delete(m.views, index, index+1)
	}
}

// continueFills starts a fill, and sometimes finishes an earlier one.
func (m *model) continueFills() {
	ticket, rows := m.readFill(m.drawIndexedKey(), m.drawIndexedKey(), m.drawIndexedKey())
	if m.fills = append(m.fills, modelFill{ticket, rows}); len(m.fills) > 8 {
		index := m.random.IntN(len(m.fills))
		m.CacheRows(m.fills[index].ticket, m.fills[index].rows)
		m.fills = slices.Delete(m.fills, index, index+1)
	}
}

func (m *model) continueWarmUp() {
	count := min(len(m.unloadedKeys), 1+len(m.keys)/20)
	ticket, rows := m.readFill(m.unloadedKeys[:count]...)
	if !m.LoadRows(ticket, slices.DeleteFunc(rows, func(row rowkey.Lookup) bool { return !row.Exists || row.Key[0] != cachedKind })) {
		m.t.Fatal("LoadRows refuses a current ticket")
	}
	if m.unloadedKeys = m.unloadedKeys[count:]; count > 0 && len(m.unloadedKeys) == 0 {
		m.MarkComplete()
	}
}

func (m *model) changeLimit() {
	fingerprintLimit := int64(1 << 30)
	if m.random.IntN(50) == 0 {
		fingerprintLimit = 1 << 10
	}
	m.SetLimit(m.drawLimit(), fingerprintLimit)
}

func TestTableMatchesModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			var operations []func()
			for _, choice := range []struct {
				weight    int
				operation func()
			}{
				{100, m.executeProposal}, {150, m.readPoints}, {3, m.visitPending}, {10, m.releaseValues}, {20, m.advanceCheckpoint}, {6, m.publishCheckpoints},
				{8, m.continueFlush}, {10, m.Clean}, {4, m.useViews}, {20, m.continueFills}, {8, m.continueWarmUp}, {1, m.changeLimit},
			} {
				operations = append(operations, slices.Repeat([]func(){choice.operation}, choice.weight)...)
			}
			for range 5000 {
				operations[m.random.IntN(len(operations))]()
			}
			m.checkAccounting()
			if m.flush != nil {
				m.flush.Close()
			}
			m.Close()
			for _, view := range m.views {
				m.requireRows("a view of a closed table", KeyRange{}, scanView(t, view.View, view.stored, KeyRange{}), view.expected)
				view.Close()
			}
			m.waitUntilUnmapped()
		})
	}
}
