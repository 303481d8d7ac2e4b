package sim

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	crosspartition "github.com/vurelia/onetrip/internal/execution/transaction"
)

type sessionKey struct {
	session replica.SessionID
	key     Key
}

// history is the one execution that all replicas must agree on, and the checker of all answers. The
// first replica to execute a write appends it to the lists of its keys, and nothing ever removes it. So
// if every execution matches the lists, acknowledged writes survive, unknown outcomes resolve one way,
// and writes are in real-time order.
type history struct {
	cluster    *Cluster
	operations []*Operation
	lists      [][]*Operation // by key
	// checkpointed is the highest checkpoint without a suspended proposal. No new write may appear at or below it.
	checkpointed order.Position
	// globalPositions has those of the effective global writes. One within order.GlobalDelay after such a write is not effective.
	globalPositions []order.Position
	// latest is each session's last operation that has taken effect or been answered, on each key.
	latest map[sessionKey]*Operation
	// departures has, for each key that another partition serves, the number of the first operation since then.
	departures map[Key]int
	// executionIndexes has the order in which the writes were first executed by any replica.
	executionIndexes map[*Operation]int
	// unrevealed writes were executed only by a node that isHidingWrites, and no client has seen them (rule L7).
	unrevealed map[*Operation]bool
	// lastSubmitted has the last submitted of the operations with a Timeout that precede the next write on each key.
	lastSubmitted map[Key]*Operation
	// lastRead is the last read that differed from the read before it.
	lastRead *Operation
}

func newHistory(c *Cluster, keyCount int) history {
	return history{cluster: c, lists: make([][]*Operation, keyCount), latest: map[sessionKey]*Operation{}, departures: map[Key]int{}, executionIndexes: map[*Operation]int{},
		unrevealed: map[*Operation]bool{}, lastSubmitted: map[Key]*Operation{}}
}

// addOperation registers a new operation and returns its payload. Equal consecutive reads get the
// same payload, so that a replica can share their evaluation.
func (h *history) addOperation(operation *Operation) []byte {
	operation.number, operation.observedKeys = len(h.operations), operation.Keys
	h.operations, operation.submitEvent = append(h.operations, operation), h.cluster.countEvent()
	if operation.IsRead {
		operation.observedKeys = operation.listOrderedKeys()
	}
	if len(operation.Keys) == 0 {
		for key := range h.lists {
			operation.observedKeys = append(operation.observedKeys, Key(key))
		}
	}
	for _, key := range operation.observedKeys {
		operation.minLengths = append(operation.minLengths, h.countRevealedWrites(key))
	}
	encoded := operation
	if operation.IsRead && !operation.IsScript {
		if h.lastRead == nil || !slices.Equal(h.lastRead.Keys, operation.Keys) || h.lastRead.NeedsProposal != operation.NeedsProposal {
			h.lastRead = operation
		}
		encoded = h.lastRead
	}
	payload := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+operation.PaddingBytes), uint32(encoded.number))[:4+operation.PaddingBytes]
	if operation.PaddingBytes >= crc32.Size {
		for offset := 4; offset+4 <= len(payload); offset += 4 {
			binary.LittleEndian.PutUint32(payload[offset:], uint32(encoded.number)+uint32(offset))
		}
		body := payload[:len(payload)-crc32.Size]
		payload = binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	}
	return payload
}

// checksumResidue is the CRC-32 of any bytes that end with their own.
const checksumResidue = 0x2144df1c

func (h *history) getOperation(payload []byte) *Operation {
	if len(payload) == 0 {
		return &Operation{}
	}
	if len(payload) >= 4+crc32.Size && crc32.ChecksumIEEE(payload) != checksumResidue {
		h.cluster.failf("a payload of %d bytes has a wrong checksum", len(payload))
	}
	return h.operations[binary.LittleEndian.Uint32(payload)&^(verdictFlag<<(8*verdictFlagIndex))]
}

// checkWrite checks that m is about to execute write where every other replica does, on the same keys.
func (h *history) checkWrite(m *machine, write *Operation, position order.Position, keys []Key) {
	c, site := h.cluster, m.node.site
	if !write.HasTakenEffect() {
		h.appendWrite(write, position, keys)
	}
	if !m.node.isHidingWrites() {
		h.revealWrite(write)
	}
	if write.position != position {
		c.failf("site %d executes %v at %s; it was executed at %s", site, write, formatPosition(position), formatPosition(write.position))
	}
	if len(keys) != len(write.indexes) {
		c.failf("site %d executes %v on keys %v; expected %v", site, write, keys, write.indexes)
	}
	for _, key := range keys {
		if m.lengths[key] != write.indexes[key] {
			c.failf("site %d executes %v after %d writes on key %d; expected %d", site, write, m.lengths[key], key, write.indexes[key])
		}
	}
}

func (h *history) appendWrite(write *Operation, position order.Position, keys []Key) {
	c := h.cluster
	if c.isTracing() {
		c.tracef("execute %v at %s", write, formatPosition(position))
	}
	h.checkClaimedWrite(write)
	if write.isRefused() {
		c.failf("%v takes effect after it was refused", write)
	}
	if !h.checkpointed.IsBefore(position) {
		c.failf("%v at %s is missing from the checkpoint at %s", write, formatPosition(position), formatPosition(h.checkpointed))
	}
	if write.IsAnswered {
		c.counts["UnknownWritesExecuted"]++
	}
	if c.onFirstExecution != nil {
		c.Schedule(0, c.onFirstExecution)
	}
	h.unrevealed[write] = true
	write.position, write.indexes = position, make(map[Key]int, len(keys))
	for _, key := range keys {
		list := h.lists[key]
		if len(list) > 0 && !list[len(list)-1].position.IsBefore(position) {
			c.failf("%v at %s follows %v, which has a later position", write, formatPosition(position), list[len(list)-1])
		}
		write.indexes[key], h.lists[key] = len(list), append(list, write)
		h.checkTimeoutOrder(write, h.lastSubmitted[key], key)
		h.recordPredecessor(write, key, len(h.lists[key]))
	}
	for _, key := range write.listOrderedKeys() {
		if !slices.Contains(keys, key) {
			continue
		}
		if latest := h.updateLatest(write, key); latest != write {
			c.failf("%v takes effect after its session's later %v", write, latest)
		}
	}
}

// updateLatest records that operation was ordered on key, and returns its session's last such operation.
func (h *history) updateLatest(operation *Operation, key Key) *Operation {
	if operation.Session == 0 {
		return operation
	}
	if latest := h.latest[sessionKey{operation.session, key}]; latest != nil && latest.number > operation.number {
		return latest
	}
	h.latest[sessionKey{operation.session, key}] = operation
	return operation
}

// checkCheckpoint checks that m has executed or suspended every write at or below position, and returns the number
// of those writes on each key.
func (h *history) checkCheckpoint(m *machine, position order.Position) []int {
	isIncomplete := crosspartition.HasSuspendedProposals(m.ScanExchangeRows)
	if h.checkpointed.IsBefore(position) && !isIncomplete {
		h.checkpointed = position
	}
	lengths := make([]int, len(h.lists))
	for key, list := range h.lists {
		lengths[key] = sort.Search(len(list), func(index int) bool { return position.IsBefore(list[index].position) })
		for ; m.lengths[key] < lengths[key]; lengths[key]-- {
			if missing := list[lengths[key]-1]; m.checkpoint.exchangeRows[string(crosspartition.BuildSuspendedRowKey(missing.position))] == nil {
				h.cluster.reportDivergence("the checkpoint of site %d at %s lacks %v", m.node.site, formatPosition(position), missing)
				break
			}
		}
	}
	return lengths
}

func (h *history) checkAnswer(operation *Operation) {
	c := h.cluster
	switch {
	case operation.isRefused() && operation.HasTakenEffect():
		c.failf("%v is refused after it took effect", operation)
	case !operation.IsAcknowledged():
	case len(operation.Lengths) != len(operation.observedKeys):
		c.failf("%v has the reply %v; expected %d lengths", operation, operation.Lengths, len(operation.observedKeys))
	case operation.IsRead:
		h.revealSeenWrites(operation)
		h.checkRead(operation)
		h.checkSnapshot(operation)
		h.checkClaimedRead(operation)
	case !operation.HasTakenEffect():
		c.failf("%v is acknowledged without effect", operation)
	default:
		h.revealWrite(operation)
		for index, key := range operation.Keys {
			if operation.Lengths[index] != operation.indexes[key]+1 {
				c.failf("%v has the reply %v; its indexes are %v", operation, operation.Lengths, operation.indexes)
			}
		}
	}
}

// checkRead checks that read saw every write that any replica had executed when it was submitted, that
// it saw each write on all of its keys or none, and that it kept its session's order.
func (h *history) checkRead(read *Operation) {
	c := h.cluster
	if len(read.Keys) == 0 {
		c.counts["KeylessReads"]++
	}
	for keyIndex, key := range read.observedKeys {
		length := read.Lengths[keyIndex]
		if length < read.minLengths[keyIndex] {
			c.failf("%v is stale: it lacks %v on key %d", read, h.lists[key][length], key)
		}
		h.recordPredecessor(read, key, length)
		for index, write := range h.lists[key] {
			isSeen := index < length
			if read.Session != 0 && write.session == read.session && slices.Contains(read.listOrderedKeys(), key) &&
				slices.Contains(write.listOrderedKeys(), key) && isSeen != (write.number < read.number) {
				c.failf("%v is out of session order with %v", read, write)
			}
			if !isSeen || len(write.indexes) == 1 {
				continue
			}
			for otherIndex, other := range read.observedKeys {
				if writeIndex, isWritten := write.indexes[other]; isWritten && writeIndex >= read.Lengths[otherIndex] {
					c.failf("%v sees %v on key %d but not on key %d", read, write, key, other)
				}
			}
		}
	}
	for _, key := range read.listOrderedKeys() {
		h.updateLatest(read, key)
	}
}

// checkSnapshot checks that the writes which read saw are a prefix of those on its keys, by position and by first execution.
// The latter order contains real time. A read without keys sees a checkpoint, which is a prefix only by position.
func (h *history) checkSnapshot(read *Operation) {
	for missedIndex, missedKey := range read.observedKeys {
		if read.Lengths[missedIndex] == len(h.lists[missedKey]) {
			continue
		}
		missed := h.lists[missedKey][read.Lengths[missedIndex]]
		for seenIndex, seenKey := range read.observedKeys {
			if read.Lengths[seenIndex] == 0 {
				continue
			}
			seen := h.lists[seenKey][read.Lengths[seenIndex]-1]
			if missed.position.IsBefore(seen.position) || len(read.Keys) > 0 && h.wasRevealedBefore(missed, seen) {
				h.cluster.failf("%v is no snapshot: it sees %v but not the earlier %v", read, seen, missed)
			}
		}
	}
}

// isAppliedBy reports whether m has executed every write that any replica has.
func (h *history) isAppliedBy(m *machine) bool {
	return slices.EqualFunc(h.lists, m.lengths, func(list []*Operation, length int) bool { return len(list) == length })
}
