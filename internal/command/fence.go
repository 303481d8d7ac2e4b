package command

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file has the conditions that execution checks in the row writes of a restore or an import.

// fenceRowMargin is the time for which a fence row outlasts the deadline of its Fence.
const fenceRowMargin = 24 * time.Hour

// The replies to a row write that its Fence does not admit.
var (
	ErrRunSuperseded = errors.New("ERR another run of the job has superseded this one")
	errRunExpired    = errors.New("ERR the job is past its deadline")
)

// Fence identifies one run of a restore or an import. A slot's fence row for a job holds the highest Generation
// that CompileFence has stored there, and the Run that stored it first. The slot refuses the row writes of a lower
// Generation, and those of another Run with the same one.
type Fence struct {
	// Job is empty in a write without a fence.
	Job        string `json:"job"`
	Generation uint32 `json:"generation"`
	// Run is random.
	Run uint64 `json:"run"`
	// DeadlineMilliseconds refuses a write that may be later, when its token or a fence row may have expired.
	DeadlineMilliseconds int64 `json:"deadline_ms"`
}

func serializeFence(c *codec.Coder, f *Fence) {
	codec.String(c, &f.Job)
	codec.Unsigned(c, &f.Generation)
	codec.Fixed(c, &f.Run)
	codec.Signed(c, &f.DeadlineMilliseconds, 0)
}

// GetFenceRowName returns the name under which FindJobState finds the fence row of job in JobSlot.
func GetFenceRowName(job string) string { return "fence:" + job }

// DecodeFence decodes the content of a fence row. It returns the zero Fence for nil.
func DecodeFence(content []byte) (fence Fence, err error) {
	if content == nil {
		return fence, nil
	}
	decoder := codec.NewDecoder(content)
	serializeFence(decoder, &fence)
	return fence, decoder.Finish()
}

// CompileFence returns the write that stores fence in the fence row of slot, if that admits it. It can be repeated.
func CompileFence(fence Fence, slot uint16) (Operation, error) {
	encoder := codec.NewEncoder(nil)
	serializeFence(encoder, &fence)
	row := rowformat.NewInternalRow(slot, rowformat.InternalJob+GetFenceRowName(fence.Job), encoder.GetBytes(), fence.DeadlineMilliseconds+fenceRowMargin.Milliseconds())
	return CompileRows([]rowformat.Row{row}, RowOptions{Mode: RowModeOverwrite, Conditions: RowConditions{Fence: fence}})
}

// CounterDeadline is the deadline that a counter has in the source of an import.
type CounterDeadline struct {
	Counter              []byte `json:"counter"`
	DeadlineMilliseconds int64  `json:"deadline_ms"`
}

// ReplaceableKey identifies one state of a key.
type ReplaceableKey struct {
	NameHash order.KeyHash `json:"name_hash"`
	// ContentHash is the result of Key.HashContent.
	ContentHash uint64 `json:"content_hash"`
}

// RowConditions restrict a write whose rows are all of one slot.
type RowConditions struct {
	Fence Fence `json:"fence"`
	// CounterDeadlines is sorted, and lists counters that earlier writes have stored. A key that is written after such a
	// counter has expired loses its refund to it, unless that is unbound and the key's deadline is later.
	CounterDeadlines []CounterDeadline `json:"counter_deadlines,omitempty"`
	// KeepsDifferingKeys keeps each existing key that differs from its row, unless ReplaceableKeys has its state.
	KeepsDifferingKeys bool `json:"keeps_differing_keys,omitempty"`
	// ReplaceableKeys is sorted by NameHash.
	ReplaceableKeys []ReplaceableKey `json:"replaceable_keys,omitempty"`
}

func serializeRowConditions(c *codec.Coder, conditions *RowConditions) {
	serializeFence(c, &conditions.Fence)
	codec.Slice(c, &conditions.CounterDeadlines, func(c *codec.Coder, d *CounterDeadline) {
		codec.Bytes(c, &d.Counter)
		codec.Signed(c, &d.DeadlineMilliseconds, 0)
	})
	if c.IsDecoding() { // The presence of the last field encodes the flag, so conditions in older logs decode without it.
		conditions.KeepsDifferingKeys = len(c.GetBytes()) > 0
	}
	if conditions.KeepsDifferingKeys {
		codec.Slice(c, &conditions.ReplaceableKeys, func(c *codec.Coder, k *ReplaceableKey) {
			codec.Fixed(c, &k.NameHash)
			codec.Fixed(c, &k.ContentHash)
		})
	}
}

func (c *RowConditions) findCounter(counter []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.CounterDeadlines, counter, func(d CounterDeadline, name []byte) int { return bytes.Compare(d.Counter, name) })
}

func (c *RowConditions) findReplaceableKey(nameHash order.KeyHash) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.ReplaceableKeys, nameHash, func(k ReplaceableKey, hash order.KeyHash) int { return cmp.Compare(k.NameHash, hash) })
}

// AddReplaceableKey inserts key into ReplaceableKeys.
func (c *RowConditions) AddReplaceableKey(key ReplaceableKey) {
	index, _ := c.findReplaceableKey(key.NameHash)
	c.ReplaceableKeys = slices.Insert(c.ReplaceableKeys, index, key)
}

// selectConditions returns the conditions that concern rows, which must be valid.
func (c *RowConditions) selectConditions(rows []rowformat.Row) RowConditions {
	selected := RowConditions{Fence: c.Fence, KeepsDifferingKeys: c.KeepsDifferingKeys}
	for _, row := range rows {
		if len(c.ReplaceableKeys) > 0 && row.StorageKey[0] == rowformat.RowRecord {
			if index, isListed := c.findReplaceableKey(order.HashKey(row.GetKeyName())); isListed {
				selected.AddReplaceableKey(c.ReplaceableKeys[index])
			}
		}
		if len(c.CounterDeadlines) == 0 || !row.HasRefunds() {
			continue
		}
		key, _ := row.DecodeKey()
		for _, refund := range key.Refunds {
			index, isListed := c.findCounter(refund.Counter)
			if position, isSelected := selected.findCounter(refund.Counter); isListed && !isSelected {
				selected.CounterDeadlines = slices.Insert(selected.CounterDeadlines, position, c.CounterDeadlines[index])
			}
		}
	}
	return selected
}

// setRowConditions stores conditions, unless they are empty, in the operand of an OpcodeWriteRows instruction.
func setRowConditions(i *registry.Instruction, conditions RowConditions) {
	if conditions.Fence.Job != "" || len(conditions.CounterDeadlines) > 0 || conditions.KeepsDifferingKeys {
		encoder := codec.NewEncoder(nil)
		serializeRowConditions(encoder, &conditions)
		i.Options, i.Operand = i.Options|registry.OptionPattern, encoder.GetBytes()
	}
}

func hasRowConditions(i *registry.Instruction) bool {
	return i.Opcode == registry.OpcodeWriteRows && i.HasOption(registry.OptionPattern) && len(i.Words) > 0
}

// decodeRowConditions also returns the storage key of the fence row that the instruction reads, or nil.
func decodeRowConditions(i *registry.Instruction) (conditions RowConditions, fenceKey []byte, err error) {
	if !hasRowConditions(i) {
		return conditions, nil, nil
	}
	decoder := codec.NewDecoder(i.Operand)
	if serializeRowConditions(decoder, &conditions); conditions.Fence.Job != "" {
		fenceKey = rowformat.BuildInternalTokenKey(rowformat.DecodeSlot(i.Words[0]), rowformat.InternalJob+GetFenceRowName(conditions.Fence.Job))
	}
	return conditions, fenceKey, decoder.Finish()
}

// encodeWithoutRowConditions returns an encoding that is the same in every run of a job, and in every release.
func encodeWithoutRowConditions(i *registry.Instruction) []byte {
	plain, encoder := *i, codec.NewEncoder(nil)
	plain.Options &^= registry.OptionPattern
	new(program).serializeInstruction(encoder, &plain)
	return encoder.GetBytes()
}

// checkFence returns the reason why the fence row at fenceKey refuses a write under fence, or nil.
func (x *executor) checkFence(fence Fence, fenceKey []byte) error {
	if x.now.latest > order.Milliseconds(fence.DeadlineMilliseconds)-x.now.unixOffset {
		return errRunExpired
	}
	row, isStored := x.getToken(fenceKey)
	if !isStored || row.Deadline < x.now.earliest {
		return nil
	}
	stored, err := DecodeFence(row.Reply)
	if x.failure = cmp.Or(x.failure, err); stored.Generation > fence.Generation || stored.Generation == fence.Generation && stored.Run != fence.Run {
		return ErrRunSuperseded
	}
	return nil
}

// isDifferingKeyKept reports whether conditions.KeepsDifferingKeys protects e from row.
func (x *executor) isDifferingKeyKept(e *entry, row rowformat.Row, conditions *RowConditions) bool {
	if !conditions.KeepsDifferingKeys || !e.HasValue || !row.HasRefunds() && x.hasContent(e, row) {
		return false
	}
	index, isListed := conditions.findReplaceableKey(e.hash)
	return !isListed || conditions.ReplaceableKeys[index].ContentHash != rowformat.Key{Name: e.getKey(), Type: e.Type, Value: x.loadValue(e), DeadlineMilliseconds: int64(e.Deadline.ShiftBy(x.now.unixOffset))}.HashContent()
}

// dropVoidRefunds applies conditions.CounterDeadlines to a written record. A counter that a refund has recreated has no deadline.
func (x *executor) dropVoidRefunds(written *rowformat.Record, conditions *RowConditions) {
	deadline := written.Deadline
	if x.GetClusterVersion() >= 2 { // CounterDeadlines has Unix times.
		deadline = deadline.ShiftBy(x.now.unixOffset)
	}
	written.Refunds = slices.DeleteFunc(written.Refunds, func(r rowformat.StoredRefund) bool {
		index, isListed := conditions.findCounter(r.Counter)
		if !isListed || !r.IsBound() && (deadline == 0 || deadline > order.Milliseconds(conditions.CounterDeadlines[index].DeadlineMilliseconds)) {
			return false
		}
		counter := x.fetchEntry(r.Counter)
		return !counter.HasValue || counter.Deadline == 0
	})
}
