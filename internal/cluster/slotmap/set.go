package slotmap

// Set is a bitmap of hash slots. The zero value is empty.
type Set []byte

// AddSlot inserts slot.
func (s *Set) AddSlot(slot uint16) {
	if missingCount := int(slot)/8 + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make([]byte, missingCount)...)
	}
	(*s)[slot/8] |= 1 << (slot % 8)
}

// HasSlot reports whether slot is in the set.
func (s Set) HasSlot(slot uint16) bool { return int(slot)/8 < len(s) && s[slot/8]>>(slot%8)&1 != 0 }

// ListSlots returns the slots in ascending order.
func (s Set) ListSlots() (slots []uint16) {
	for slot := range uint16(SlotCount) {
		if s.HasSlot(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}
