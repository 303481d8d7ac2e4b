package collection

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// MemberList is the whole content of a collection in one value, for exports and imports. Unlike descriptors and pages,
// it is equal exactly for equal content. It has the elements of a list in order, and other members sorted by name.
// That of a stream is an encoded StreamContent instead.
type MemberList []byte

// Member is an element of a list or set, a field of a hash with its value, or a member of a sorted set with its encoded score.
type Member struct{ Name, Value []byte }

// NewScoredMember returns a member of a sorted set. score must not be NaN.
func NewScoredMember(name []byte, score float64) Member {
	return Member{name, binary.BigEndian.AppendUint64(nil, encodeScore(score))}
}

// GetScore inverts NewScoredMember.
func (m Member) GetScore() float64 { return decodeScore(binary.BigEndian.Uint64(m.Value)) }

func serializeMember(c *codec.Coder, m *Member) {
	codec.Bytes(c, &m.Name)
	codec.Bytes(c, &m.Value)
}

// CheckMemberSizes returns ErrTooLarge if no command could have stored one of members.
func CheckMemberSizes(members []Member) error {
	for _, member := range members {
		if max(len(member.Name), len(member.Value)) > rowformat.MaxValueBytes {
			return ErrTooLarge
		}
	}
	return nil
}

// EncodeMembers reorders members. Except in a list, the last of those with one name wins.
func EncodeMembers(valueType rowformat.ValueType, members []Member) MemberList {
	if valueType != rowformat.TypeList {
		lastIndexes := make(map[string]int, len(members))
		for index, member := range members {
			lastIndexes[string(member.Name)] = index
		}
		distinct := members[:0]
		for index, member := range members {
			if lastIndexes[string(member.Name)] == index {
				distinct = append(distinct, member)
			}
		}
		members = distinct
		slices.SortFunc(members, func(a, b Member) int { return bytes.Compare(a.Name, b.Name) })
	}
	encoder := codec.NewEncoder(nil)
	for index := range members {
		serializeMember(encoder, &members[index])
	}
	return encoder.GetBytes()
}

// IterateMembers yields members that alias l.
func (l MemberList) IterateMembers(yield func(Member) bool) {
	for decoder := codec.NewDecoder(l); len(decoder.GetBytes()) > 0; {
		var member Member
		if serializeMember(decoder, &member); !yield(member) {
			return
		}
	}
}

// PageMap is a btree.Store that holds the pages of one collection by their numbers.
type PageMap map[uint64][]byte

// GetPage implements btree.Store.
func (m PageMap) GetPage(id btree.PageID) ([]byte, error) { return m[id.Number], nil }

// PutPage implements btree.Store.
func (m PageMap) PutPage(id btree.PageID, data []byte) { m[id.Number] = bytes.Clone(data) }

// DeletePage implements btree.Store.
func (m PageMap) DeletePage(id btree.PageID) { delete(m, id.Number) }

// ListMembers returns the content of a stored collection.
func ListMembers(valueType rowformat.ValueType, store btree.Store, descriptor []byte) (MemberList, error) {
	var members []Member
	addMember := func(member Member) bool {
		members = append(members, member)
		return true
	}
	addName := func(name []byte) bool { return addMember(Member{Name: name}) }
	opened := NewCollection(valueType)
	err := opened.Open(store, descriptor)
	if err != nil {
		return nil, err
	}
	switch typed := opened.(type) {
	case *List:
		err = typed.VisitRange(Range{0, typed.GetCount()}, FromFirst, addName)
	case *Hash:
		err = typed.VisitFields(true, func(field, value []byte) bool { return addMember(Member{field, value}) })
	case *Set:
		err = typed.VisitMembers(addName)
	case *SortedSet:
		err = typed.VisitRange(Range{0, typed.GetCount()}, FromFirst, func(name []byte, score float64) bool { return addMember(NewScoredMember(name, score)) })
	case *Stream:
		return typed.listContent().EncodeMembers(), typed.GetError()
	default:
		err = fmt.Errorf("type %v has no member list", valueType)
	}
	return EncodeMembers(valueType, members), err
}

// BuildPages inverts ListMembers. It writes the same pages for the same arguments.
func (l MemberList) BuildPages(valueType rowformat.ValueType, store btree.Store, generation btree.Generation) (descriptor []byte, _ error) {
	built := NewCollection(valueType)
	err := built.Open(store, nil)
	if stream, isStream := built.(*Stream); isStream {
		err = cmp.Or(err, stream.insertContent(l))
	} else {
		for member := range l.IterateMembers {
			err = cmp.Or(err, insertMember(built, member))
		}
	}
	if err != nil {
		return nil, err
	}
	return built.Save(nil, generation)
}

func insertMember(opened Collection, member Member) (err error) {
	switch typed := opened.(type) {
	case *List:
		err = typed.PushElement(FromLast, member.Name)
	case *Hash:
		_, err = typed.SetValue(member.Name, member.Value)
	case *Set:
		_, err = typed.AddMember(member.Name)
	case *SortedSet:
		_, err = typed.SetScore(member.Name, member.GetScore())
	default:
		err = fmt.Errorf("%T has no member list", opened)
	}
	return err
}
