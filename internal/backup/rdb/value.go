package rdb

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The encodings of values that Redis 7.0 and later write.
const (
	encodingString            = 0
	encodingSet               = 2
	encodingHash              = 4
	encodingSortedSet         = 5
	encodingModule            = 7
	encodingIntegerSet        = 11
	encodingHashListpack      = 16
	encodingSortedSetListpack = 17
	encodingList              = 18
	encodingStream2           = 19
	encodingSetListpack       = 20
	encodingStream3           = 21
	// The encodings from this one to encodingHashListpackWithDeadlines are hashes whose fields can expire.
	encodingValkeyHashWithDeadlines   = 22
	encodingHashWithDeadlines         = 24
	encodingHashListpackWithDeadlines = 25
	encodingStream4                   = 26
	encodingStream5                   = 27
)

// ErrFieldDeadline is the Rejection of a hash to which HEXPIRE applies.
var ErrFieldDeadline = errors.New("a field of this hash has its own expiry, which Onetrip does not support")

// readValue sets the type, the value and any rejection of entry.
func (d *decoder) readValue(encoding byte, entry *Entry) {
	if d.isValkey && encoding > encodingValkeyHashWithDeadlines { // Valkey does not share the later numbers.
		d.failDecoding(newEncodingError(encoding))
		return
	}
	var members []collection.Member
	switch encoding {
	case encodingString:
		entry.Value = d.readString()
		return
	case encodingStream2, encodingStream3, encodingStream4, encodingStream5:
		d.readStream(encoding, entry)
		return
	case encodingModule:
		d.skipModuleData()
		entry.Rejection = errors.New("its type is a module's; import takes string, list, hash, set, zset and stream")
		return
	case encodingList:
		entry.Type, members = rowformat.TypeList, d.groupMembers(d.readListElements(), 1)
	case encodingSet:
		entry.Type = rowformat.TypeSet
		for range d.iterateElements {
			members = append(members, collection.Member{Name: d.readString()})
		}
	case encodingIntegerSet:
		entry.Type, members = rowformat.TypeSet, d.groupMembers(d.readIntegerSet(), 1)
	case encodingSetListpack:
		entry.Type, members = rowformat.TypeSet, d.groupMembers(d.readListpack(), 1)
	case encodingSortedSet, encodingSortedSetListpack:
		entry.Type, members = rowformat.TypeSortedSet, d.readScoredMembers(encoding)
	case encodingHashListpack:
		entry.Type, members = rowformat.TypeHash, d.groupMembers(d.readListpack(), 2)
	case encodingHashListpackWithDeadlines:
		entry.Type, members = rowformat.TypeHash, d.readPackedFields(entry)
	case encodingHash, encodingValkeyHashWithDeadlines, encodingHashWithDeadlines:
		entry.Type, members = rowformat.TypeHash, d.readFields(encoding, entry)
	default:
		d.failDecoding(newEncodingError(encoding))
	}
	entry.Value, entry.Rejection = collection.EncodeMembers(entry.Type, members), cmp.Or(entry.Rejection, collection.CheckMemberSizes(members))
}

func newEncodingError(encoding byte) error {
	return fmt.Errorf("its type has the RDB code %d; import takes string, list, hash, set, zset and stream", encoding)
}

// groupMembers takes the first of each wordCount words as a name, and any second as its value.
func (d *decoder) groupMembers(words [][]byte, wordCount int) (members []collection.Member) {
	if len(words)%wordCount != 0 {
		d.failDecoding(fmt.Errorf("a listpack has %d elements, expected a multiple of %d", len(words), wordCount))
		return nil
	}
	for group := range slices.Chunk(words, wordCount) {
		member := collection.Member{Name: group[0]}
		if wordCount > 1 {
			member.Value = group[1]
		}
		members = append(members, member)
	}
	return members
}

func (d *decoder) readListElements() (elements [][]byte) {
	const plainNode = 1
	for range d.iterateElements {
		if d.readLength() == plainNode {
			elements = append(elements, d.readString())
		} else {
			elements = append(elements, d.readListpack()...)
		}
	}
	return elements
}

func (d *decoder) readScoredMembers(encoding byte) (members []collection.Member) {
	if encoding == encodingSortedSet {
		for range d.iterateElements {
			members = append(members, collection.NewScoredMember(d.readString(), math.Float64frombits(uint64(d.readTime()))))
		}
		return members
	}
	members = d.groupMembers(d.readListpack(), 2)
	for index, member := range members {
		score, err := strconv.ParseFloat(string(member.Value), 64)
		d.failDecoding(err)
		members[index] = collection.NewScoredMember(member.Name, score)
	}
	return members
}

// readFields rejects entry only if a field has a deadline, since a hash may keep its encoding after HPERSIST.
func (d *decoder) readFields(encoding byte, entry *Entry) (members []collection.Member) {
	if encoding == encodingHashWithDeadlines {
		d.readTime() // the earliest deadline
	}
	for range d.iterateElements {
		hasDeadline := encoding == encodingHashWithDeadlines && d.readLength() != 0
		members = append(members, collection.Member{Name: d.readString(), Value: d.readString()})
		if hasDeadline || encoding == encodingValkeyHashWithDeadlines && d.readTime() != -1 {
			entry.Rejection = ErrFieldDeadline
		}
	}
	return members
}

// readPackedFields is readFields for a listpack of names, values and deadlines.
func (d *decoder) readPackedFields(entry *Entry) []collection.Member {
	const wordCount = 3
	d.readTime() // the earliest deadline
	words := d.readListpack()
	for index := wordCount - 1; index < len(words); index += wordCount {
		if string(words[index]) != "0" {
			entry.Rejection = ErrFieldDeadline
		}
	}
	return d.groupMembers(words, wordCount)
}
