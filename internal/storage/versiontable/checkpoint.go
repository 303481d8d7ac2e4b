package versiontable

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// longVersionBytes is the size from which a version takes more memory than the proposal that wrote it.
const longVersionBytes = 512

// execution is the changes of one proposal, or of consecutive ones with the same position.
type execution struct {
	// position is the proposal's, unless that is not above the last checkpoint. It is then the next after the checkpoint.
	position, proposalPosition order.Position
	// start and end delimit its changes in pendingChanges.changes.
	start, end int
	// longBytes is the part of byteCount in versions of at least longVersionBytes.
	byteCount, longBytes int
	keyCountDelta        int64
}

// pendingChanges are the changes above the last checkpoint.
type pendingChanges struct {
	checkpoint order.Position
	// executions precede current. For one key their order is that of their positions.
	executions []execution
	current    execution
	// changes has gaps where a checkpoint has taken an execution.
	changes     []change
	changeCount uint64
	longBytes   int // of executions and current
}

func (p *pendingChanges) addChange(key []byte, target address, replacedSize uint32, byteCount int) {
	if !p.checkpoint.IsBefore(p.current.position) {
		failInvariant("a write at %v is not above the checkpoint at %v", p.current.position, p.checkpoint)
	}
	p.changes, p.changeCount = slices.Grow(p.changes, 1)[:len(p.changes)+1], p.changeCount+1
	// A composite literal would be built on the stack and copied, which stalls the processor.
	c := &p.changes[len(p.changes)-1]
	c.prefix[0], c.prefix[1] = getPrefixWords(key)
	c.address, c.replacedSize = target, replacedSize
	p.current.end, p.current.byteCount = len(p.changes), p.current.byteCount+byteCount
	if byteCount >= longVersionBytes {
		p.current.longBytes, p.longBytes = p.current.longBytes+byteCount, p.longBytes+byteCount
	}
}

// finishExecution empties current, which keeps its positions.
func (p *pendingChanges) finishExecution() {
	c := &p.current
	if c.end > c.start || c.keyCountDelta != 0 {
		p.executions = append(p.executions, *c)
	}
	c.start, c.end, c.byteCount, c.longBytes, c.keyCountDelta = len(p.changes), len(p.changes), 0, 0, 0
}

// StartExecution sets the position of the following writes, until the next Checkpoint. The writes of a proposal that was suspended
// beyond a checkpoint count at the position just above the last one. Only the writer may call it.
func (t *Table) StartExecution(position order.Position) {
	p := &t.pending
	p.finishExecution()
	if p.current.position, p.current.proposalPosition = position, position; !p.checkpoint.IsBefore(position) {
		p.current.position = p.checkpoint.GetNext()
	}
}

// AddKeyCount adds delta to the key count at the position of the current execution. Only the writer may call it.
func (t *Table) AddKeyCount(delta int64) { t.pending.current.keyCountDelta += delta }

// GetChangeCount returns the number of calls of Set. Only the writer may call it.
func (t *Table) GetChangeCount() uint64 { return t.pending.changeCount }

// GetPendingLongBytes returns the size of the long versions above the last checkpoint. Only the writer may call it.
func (t *Table) GetPendingLongBytes() int { return t.pending.longBytes }

// Checkpoint declares that every proposal at or below position has been executed, moves exactly their changes to batch, and
// returns their effect on the key count. batch is new, or that of the last call if that is not published yet.
// It implies ReleaseValues. Only the writer may call it.
func (t *Table) Checkpoint(position order.Position, batch *Batch) (keyCountDelta int64) {
	p := &t.pending
	if position.IsBefore(p.checkpoint) {
		failInvariant("the checkpoint at %v is before the last one at %v", position, p.checkpoint)
	}
	if !batch.isStarted {
		batch.isStarted, batch.after = true, p.checkpoint
	}
	p.finishExecution()
	p.checkpoint, batch.position = position, position
	remaining, remainingCount := p.executions[:0], 0
	for index := range p.executions {
		if e := &p.executions[index]; position.IsBefore(e.position) {
			remaining, remainingCount = append(remaining, *e), remainingCount+e.end-e.start
		} else {
			batch.changes, batch.byteCount = append(batch.changes, p.changes[e.start:e.end]...), batch.byteCount+e.byteCount
			keyCountDelta, batch.longBytes, p.longBytes = keyCountDelta+e.keyCountDelta, batch.longBytes+e.longBytes, p.longBytes-e.longBytes
		}
	}
	if p.executions = remaining; 2*remainingCount <= len(p.changes) {
		p.removeGaps()
	}
	t.reclaimSegments()
	return keyCountDelta
}

func (p *pendingChanges) removeGaps() {
	// A buffer that is this many times as large as the changes since the last call is left from a burst.
	const maxExcess, minCapacity = 8, 4096
	isOversized, end := cap(p.changes) > maxExcess*max(len(p.changes), minCapacity), 0
	for index := range p.executions {
		e := &p.executions[index]
		e.start, e.end = end, end+copy(p.changes[end:], p.changes[e.start:e.end])
		end = e.end
	}
	if p.changes, p.current.start, p.current.end = p.changes[:end], end, end; isOversized {
		p.changes, p.executions = slices.Clone(p.changes), slices.Clone(p.executions)
	}
}

// Change is a write above the last checkpoint. Its slices alias the table until ReleaseValues or Checkpoint.
type Change struct {
	// Position is that of the proposal, which is at or below the last checkpoint if the proposal was suspended.
	Position order.Position
	Key      []byte
	Value    Value
	Exists   bool

	table   *Table
	version *version
}

// GetPrevious returns the state of the row that the change replaced.
func (c *Change) GetPrevious() (Value, Status) {
	if !c.version.hasOrigin() {
		return Value{}, Unknown
	}
	_, previous := c.version.getOrigin()
	v, status := c.table.arena.findPrevious(previous)
	return c.table.arena.getValue(v, status), status
}

// VisitPending visits, in execution order and until visit returns false, the changes in keys that a checkpoint at through would move.
// It returns the effect of the visited executions on the key count. Only the writer may call it.
func (t *Table) VisitPending(through order.Position, keys KeyRange, visit func(*Change) bool) (keyCountDelta int64) {
	p, visited, bounds := &t.pending, Change{table: t}, newPrefixRange(keys)
	p.finishExecution()
	for index := range p.executions {
		e := &p.executions[index]
		if through.IsBefore(e.position) {
			continue
		}
		keyCountDelta += e.keyCountDelta
		for _, c := range p.changes[e.start:e.end] {
			if !bounds.containsChange(&t.arena, &c) {
				continue
			}
			v := t.arena.getVersion(c.address)
			visited.Position, visited.Key, visited.Value, visited.Exists, visited.version = e.proposalPosition, v.getKey(), t.arena.getValue(v, v.getStatus()), v.exists(), v
			if !visit(&visited) {
				return keyCountDelta
			}
		}
	}
	return keyCountDelta
}
