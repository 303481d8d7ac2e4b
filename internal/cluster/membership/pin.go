package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// Every node stores and exchanges the whole membership, so the pins are bounded.
const (
	maxPinCount = 1024
	maxTagBytes = 256
)

// Pin keeps the slot of a hash tag in one partition.
type Pin struct {
	Tag       string                `json:"tag"`
	Partition placement.PartitionID `json:"partition"`
	// IsExclusive keeps all unpinned slots out of Partition.
	IsExclusive bool `json:"exclusive,omitempty"`
}

// GetSlot returns the slot of the keys that have p.Tag.
func (p Pin) GetSlot() uint16 { return slotmap.GetSlot([]byte(p.Tag)) }

// CheckTag returns an error unless tag can be pinned.
func CheckTag(tag string) error {
	switch {
	case tag == "" || len(tag) > maxTagBytes:
		return fmt.Errorf("the tag has %d bytes, expected 1 to %d", len(tag), maxTagBytes)
	case strings.ContainsAny(tag, "{}"):
		return fmt.Errorf("the tag %q has a brace; pass only the text between the braces of its keys", tag)
	case !utf8.ValidString(tag):
		return fmt.Errorf("the tag %q is not UTF-8; pin another tag of slot %d instead", tag, Pin{Tag: tag}.GetSlot())
	}
	return nil
}

// FindPin returns the pin of tag, or nil.
func (m *Membership) FindPin(tag string) *Pin {
	if index := slices.IndexFunc(m.Pins, func(pin Pin) bool { return pin.Tag == tag }); index >= 0 {
		return &m.Pins[index]
	}
	return nil
}

// GetPinnedSlots returns the partition of each pinned slot.
func (m *Membership) GetPinnedSlots() map[uint16]placement.PartitionID {
	owners := map[uint16]placement.PartitionID{}
	for _, pin := range m.Pins {
		owners[pin.GetSlot()] = pin.Partition
	}
	return owners
}

// IsExclusive reports whether a partition has an exclusive pin.
func (m *Membership) IsExclusive(id placement.PartitionID) bool {
	return slices.ContainsFunc(m.Pins, func(pin Pin) bool { return pin.Partition == id && pin.IsExclusive })
}

// ListSharedPartitions returns the partitions that divide the unpinned slots, in ascending order.
func (m *Membership) ListSharedPartitions() []placement.PartitionID {
	return slices.DeleteFunc(m.listSlotOwners(), m.IsExclusive)
}

// listSlotOwners returns the partitions to which slots may move.
func (m *Membership) listSlotOwners() []placement.PartitionID {
	return m.GetPartitionIDs(StateActive, StateStopped, StateFenced, StateJoining)
}

// WithPin returns the successor of m in which pin replaces any pin of its tag, or an error that names the conflict.
func (m *Membership) WithPin(pin Pin) (*Membership, error) {
	next := m.WithoutPin(pin.Tag)
	if owners := m.listSlotOwners(); !slices.Contains(owners, pin.Partition) {
		return nil, fmt.Errorf("partition %d does not exist, or is being added or retired; the cluster has %s", pin.Partition, formatList("partition", owners))
	} else if len(next.Pins) >= maxPinCount {
		return nil, fmt.Errorf("the cluster has the maximum of %d pins; unpin a tag first", maxPinCount)
	}
	for _, other := range next.Pins {
		if other.GetSlot() == pin.GetSlot() && other.Partition != pin.Partition {
			return nil, fmt.Errorf("the tag %q shares slot %d with the tag %q, which is pinned to partition %d", pin.Tag, pin.GetSlot(), other.Tag, other.Partition)
		}
	}
	next.Pins = append(next.Pins, pin)
	slices.SortFunc(next.Pins, func(a, b Pin) int { return cmp.Compare(a.Tag, b.Tag) })
	if len(next.ListSharedPartitions()) == 0 {
		return nil, fmt.Errorf("partition %d is the last shared partition, and must keep the unpinned slots; add nodes first, or omit --exclusive", pin.Partition)
	}
	return next, nil
}

// WithoutPin returns the successor of m that has no pin of tag.
func (m *Membership) WithoutPin(tag string) *Membership {
	next := m.newSuccessor()
	next.Pins, next.IsBalanced = slices.DeleteFunc(slices.Clone(m.Pins), func(pin Pin) bool { return pin.Tag == tag }), false
	return next
}

// WithBalancedSlots returns the successor of m that has IsBalanced.
func (m *Membership) WithBalancedSlots() *Membership {
	next := m.newSuccessor()
	next.IsBalanced = true
	return next
}

func (m *Membership) countPins(id placement.PartitionID) (count int) {
	for _, pin := range m.Pins {
		if pin.Partition == id {
			count++
		}
	}
	return count
}

// checkPinsSurvive returns an error if a step from m to target would retire a pinned partition, or the last shared one.
func (m *Membership) checkPinsSurvive(target *Target) error {
	if len(m.Pins) == 0 {
		return nil
	}
	for _, step := range m.PlanSteps(target, func(string) bool { return true }) {
		for _, pin := range m.Pins {
			if step.Next.FindPartition(pin.Partition).State == StateRetiring {
				return fmt.Errorf("the change would retire partition %d, to which the tag %q is pinned; unpin the tag, pin it to another partition, or remove other nodes", pin.Partition, pin.Tag)
			}
		}
		if len(step.Next.ListSharedPartitions()) == 0 {
			return fmt.Errorf("the change would retire the last shared partition, since the tags pinned to %s are exclusive; unpin one first", formatList("partition", step.Next.listSlotOwners()))
		}
	}
	return nil
}
