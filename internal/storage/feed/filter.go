package feed

import "github.com/vurelia/onetrip/internal/cluster/slotmap"

// nameInterestCount is the number of values to which the names of key events are hashed.
const nameInterestCount = 127

// Interest selects events. A value below slotmap.SlotCount selects the key events of that slot.
type Interest uint16

const (
	// InterestAllKeys selects every key event.
	InterestAllKeys Interest = slotmap.SlotCount + nameInterestCount + iota
	// InterestMessages selects the other events, which every reader gets. No Filter has it.
	InterestMessages
)

// GetNameInterest selects the key events with this name, which must not be empty, and possibly others.
func GetNameInterest[Name string | []byte](name Name) Interest {
	return slotmap.SlotCount + (31*Interest(name[0])+7*Interest(name[len(name)-1])+Interest(len(name)))%nameInterestCount
}

// Filter is a set of interests. Its size is fixed, so encoding/binary serializes it.
type Filter struct {
	// Revision identifies the filter in a FrameFilter.
	Revision uint64
	Bits     [InterestAllKeys/64 + 1]uint64
}

// AddInterest adds interest to f.
func (f *Filter) AddInterest(interest Interest) {
	if interest != InterestMessages {
		f.Bits[interest/64] |= 1 << (interest % 64)
	}
}

func (f *Filter) hasInterest(interest Interest) bool {
	return f.Bits[interest/64]>>(interest%64)&1 != 0
}

// SelectsKeyEvent takes the slot of a key, and the result of GetNameInterest.
func (f *Filter) SelectsKeyEvent(slot uint16, name Interest) bool {
	return f.hasInterest(Interest(slot)) || f.hasInterest(name) || f.hasInterest(InterestAllKeys)
}
