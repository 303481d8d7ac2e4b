package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
)

var allSlots = slotmap.Table{{Last: slotmap.SlotCount - 1, Version: 1}}

// MaySpanSlots reports whether the operation is a DBSIZE, a KEYS, a SCAN, or an MGET, STALEGET or EXISTS whose keys
// may be in several slots. Any other accesses only its Slot.
func (o *Operation) MaySpanSlots() bool {
	if o.Kind == KindWrite || o.isSingleSlot || len(o.Payload) < 2 || o.Payload[0] != payloadVersion<<4 {
		return false
	}
	opcode := registry.Opcode(o.Payload[1] >> 1)
	return opcode < registry.OpcodeCount && definitions[opcode].Traits&registry.TraitSpansSlots != 0
}

// ListsAllSlots reports whether the operation is a DBSIZE, or a KEYS whose pattern is not confined to one slot.
func (o *Operation) ListsAllSlots() bool {
	var decoded program
	if o.Kind != KindPartitionRead || decoded.decodePayload(o.Payload) != nil {
		return false
	}
	if decoded.isSingle(registry.OpcodeListKeys) {
		slots := findPatternSlots(decoded.instructions[0].Words[0])
		return slots.First != slots.Last
	}
	return decoded.isSingle(registry.OpcodeCountKeys)
}

// ConfineListing confines a KindPartitionRead to one slot if that keeps its reply valid. A page of SCAN may end at any slot.
func ConfineListing(operation Operation) Operation {
	var decoded program
	if operation.ListsAllSlots() || decoded.decodePayload(operation.Payload) != nil {
		return operation
	}
	if read := decoded.instructions[0]; read.Opcode == registry.OpcodeScan {
		read.Options, read.LowerBound = read.Options|registry.OptionLowerBound, int64(newSlotCursor(operation.Slot+1))
		operation = (&program{instructions: []registry.Instruction{read}}).buildOperation(operation.Kind, operation.Slot, nil)
	} else {
		operation.Slot = findPatternSlots(read.Words[0]).First
	}
	operation.IsConfined = true
	return operation
}

// SplitRead divides an operation for which MaySpanSlots holds into one part for each owner in table, with
// Partition and Claims set. Slots in a gap of table form a part whose claims have version 0. A part can be
// split again. If partIndexes is nil, the reply is the sum or the concatenation of the parts' replies. Otherwise it is an array
// whose element i is the next element of the reply to parts[partIndexes[i]].
func SplitRead(operation Operation, table slotmap.Table) (parts []Operation, partIndexes []uint16, err error) {
	s := splitter{table: table, indexes: map[int]uint16{}}
	var decoded program
	if err := decoded.decodePayload(operation.Payload); err != nil {
		return nil, nil, err
	}
	read := decoded.instructions[0]
	switch read.Opcode {
	case registry.OpcodeScan:
		run := s.table.FindRun(operation.Slot)
		run.First, run.Last = operation.Slot, min(run.Last, max(findPatternSlots(read.Operand).Last, operation.Slot))
		if read.HasOption(registry.OptionLowerBound) {
			run.Last = min(run.Last, cursor(read.LowerBound).getSlot()-1)
		}
		read.Options, read.LowerBound = read.Options|registry.OptionLowerBound, int64(newSlotCursor(run.Last+1))
		return []Operation{buildPart(operation.Kind, read, slotmap.Table{run})}, nil, nil
	case registry.OpcodeCountKeys, registry.OpcodeListKeys:
		parts, err = s.splitSlots(read)
		return parts, nil, err
	default:
		if parts, partIndexes = s.splitKeys(operation, read); hasTrait(&read, registry.TraitSumsParts) {
			partIndexes = nil
		}
		return parts, partIndexes, nil
	}
}

// splitter groups slots by their owner.
type splitter struct {
	table   slotmap.Table
	indexes map[int]uint16 // into claims, by the result of getGroup
	claims  []slotmap.Table
}

// getGroup returns the owner of slot, or -1 if that is unknown.
func (s *splitter) getGroup(slot uint16) int {
	if run := s.table.FindRun(slot); run.Version != 0 {
		return int(run.Owner)
	}
	return -1
}

// addRun takes a part of one run or gap of the table. Calls must be in ascending order of slots.
func (s *splitter) addRun(run slotmap.Run) {
	group := s.getGroup(run.First)
	index, isPresent := s.indexes[group]
	if !isPresent {
		index, s.claims = uint16(len(s.claims)), append(s.claims, nil)
		s.indexes[group] = index
	}
	s.claims[index] = s.claims[index].Append(run)
}

func (s *splitter) splitSlots(read registry.Instruction) (parts []Operation, err error) {
	counted := allSlots
	if read.HasOption(registry.OptionPattern) {
		if counted, err = slotmap.DecodeTable(read.Operand); err != nil {
			return nil, err
		}
	}
	owners := s.table.FillGaps()
	for _, rest := range counted {
		for rest.First <= rest.Last {
			run := owners.FindRun(rest.First)
			run.First, run.Last = rest.First, min(run.Last, rest.Last)
			s.addRun(run)
			rest.First = run.Last + 1
		}
	}
	for _, claims := range s.claims {
		var slots slotmap.Table
		for _, run := range claims {
			slots = slots.Append(slotmap.Run{First: run.First, Last: run.Last, Version: 1})
		}
		read.Options, read.Operand = registry.OptionPattern, slots.AppendEncoding(nil)
		parts = append(parts, buildPart(KindPartitionRead, read, claims))
	}
	return parts, nil
}

func (s *splitter) splitKeys(operation Operation, read registry.Instruction) (parts []Operation, partIndexes []uint16) {
	slots := make([]uint16, len(read.Words))
	for index, key := range read.Words {
		slots[index] = slotmap.GetSlot(key)
	}
	distinctSlots := slices.Clone(slots)
	slices.Sort(distinctSlots)
	for _, slot := range slices.Compact(distinctSlots) {
		run := s.table.FindRun(slot)
		run.First, run.Last = slot, slot
		s.addRun(run)
	}
	if len(s.claims) == 1 {
		operation.Partition, operation.Claims = s.claims[0][0].Owner, s.claims[0]
		return []Operation{operation}, nil
	}
	keys, partIndexes := make([][][]byte, len(s.claims)), make([]uint16, len(slots))
	for keyIndex, slot := range slots {
		index := s.indexes[s.getGroup(slot)]
		keys[index], partIndexes[keyIndex] = append(keys[index], read.Words[keyIndex]), index
	}
	for index, claims := range s.claims {
		read.Words = keys[index]
		parts = append(parts, buildPart(operation.Kind, read, claims))
	}
	return parts, partIndexes
}

func buildPart(kind Kind, read registry.Instruction, claims slotmap.Table) Operation {
	compiled := program{instructions: []registry.Instruction{read}}
	part := compiled.buildOperation(kind, claims[0].First, compiled.hashClientKeys())
	part.Partition, part.Claims = claims[0].Owner, claims
	return part
}
