package collection

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// StreamContent is a whole stream, for exports and imports. Its encoding is the MemberList of that type.
type StreamContent struct {
	StreamHeader
	Entries []StreamEntry
	Groups  []GroupContent
}

// GroupContent is a Group with its consumers.
type GroupContent struct {
	Name      []byte
	LastID    StreamID
	ReadCount int64
	Consumers []ConsumerContent
}

// ConsumerContent is a Consumer with its pending entries.
type ConsumerContent struct {
	Name                 []byte
	SeenTime, ActiveTime int64
	Pending              []Delivery
}

// Delivery is a PendingEntry without its consumer.
type Delivery struct {
	ID          StreamID
	Time, Count int64
}

func serializeStreamContent(c *codec.Coder, content *StreamContent) {
	serializeStreamHeader(c, &content.StreamHeader)
	codec.Slice(c, &content.Entries, func(c *codec.Coder, entry *StreamEntry) {
		serializeStreamID(c, &entry.ID)
		serializeWords(c, &entry.Words)
	})
	codec.Slice(c, &content.Groups, func(c *codec.Coder, group *GroupContent) {
		codec.Bytes(c, &group.Name)
		serializeStreamID(c, &group.LastID)
		codec.Signed(c, &group.ReadCount, 0)
		codec.Slice(c, &group.Consumers, serializeConsumerContent)
	})
}

func serializeConsumerContent(c *codec.Coder, consumer *ConsumerContent) {
	codec.Bytes(c, &consumer.Name)
	codec.Signed(c, &consumer.SeenTime, 0)
	codec.Signed(c, &consumer.ActiveTime, 0)
	codec.Slice(c, &consumer.Pending, func(c *codec.Coder, delivery *Delivery) {
		serializeStreamID(c, &delivery.ID)
		codec.Signed(c, &delivery.Time, 0)
		codec.Signed(c, &delivery.Count, 0)
	})
}

// DecodeStream inverts StreamContent.EncodeMembers. The result aliases l.
func (l MemberList) DecodeStream() (content StreamContent, _ error) {
	decoder := codec.NewDecoder(l)
	serializeStreamContent(decoder, &content)
	return content, decoder.Finish()
}

// EncodeMembers needs content that is in the order of NormalizeContent.
func (content *StreamContent) EncodeMembers() MemberList {
	encoder := codec.NewEncoder(nil)
	serializeStreamContent(encoder, content)
	return encoder.GetBytes()
}

// sortElements reports whether the elements are distinct.
func sortElements[T any](elements []T, compare func(a, b T) int) (areDistinct bool) {
	slices.SortFunc(elements, compare)
	for index := 1; index < len(elements); index++ {
		if compare(elements[index-1], elements[index]) == 0 {
			return false
		}
	}
	return true
}

// NormalizeContent sorts content by IDs and names, and returns an error if no stream can have it.
func (content *StreamContent) NormalizeContent() (err error) {
	if !sortElements(content.Entries, func(a, b StreamEntry) int { return a.ID.CompareTo(b.ID) }) {
		return errors.New("two entries of the stream have the same ID")
	}
	var buffers Stream
	for _, entry := range content.Entries {
		switch {
		case entry.ID.IsZero() || content.LastID.IsBefore(entry.ID):
			return fmt.Errorf("entry ID %v must be above 0-0, and at most the stream's last ID %v", entry.ID, content.LastID)
		case len(entry.Words) == 0 || len(entry.Words)%2 != 0:
			return fmt.Errorf("entry %v needs at least one field, and a value for each", entry.ID)
		case len(encodeValue(&buffers, &entry.Words, serializeWords)) > getMaxEncodedBytes(entry.Words):
			return fmt.Errorf("entry %v: %w", entry.ID, ErrTooLarge)
		}
	}
	if content.AddedCount < int64(len(content.Entries)) {
		return fmt.Errorf("the stream has %d entries, but its count of added entries is %d", len(content.Entries), content.AddedCount)
	}
	if !sortElements(content.Groups, func(a, b GroupContent) int { return bytes.Compare(a.Name, b.Name) }) {
		return errors.New("two groups of the stream have the same name")
	}
	for _, group := range content.Groups {
		err = cmp.Or(err, group.normalizeConsumers())
	}
	return err
}

func (group *GroupContent) normalizeConsumers() error {
	isValid := sortElements(group.Consumers, func(a, b ConsumerContent) int { return bytes.Compare(a.Name, b.Name) })
	compareDeliveries := func(a, b Delivery) int { return a.ID.CompareTo(b.ID) }
	var deliveries []Delivery
	for _, consumer := range group.Consumers {
		slices.SortFunc(consumer.Pending, compareDeliveries)
		deliveries = append(deliveries, consumer.Pending...)
		isValid = isValid && consumer.SeenTime >= 0 && consumer.ActiveTime >= Unknown
	}
	hasNegative := slices.ContainsFunc(deliveries, func(d Delivery) bool { return min(d.Time, d.Count) < 0 })
	if !isValid || hasNegative || group.ReadCount < Unknown || !sortElements(deliveries, compareDeliveries) {
		return fmt.Errorf("group %.64q repeats a consumer or a pending ID, or has a negative time or count", group.Name)
	}
	return nil
}

func (s *Stream) listContent() *StreamContent {
	content := &StreamContent{StreamHeader: s.header}
	s.VisitRange(Range{0, s.GetCount()}, FromFirst, func(entry StreamEntry) bool {
		content.Entries = append(content.Entries, entry)
		return true
	})
	for _, g := range s.ListGroups() {
		group := GroupContent{Name: g.Name, LastID: g.LastID, ReadCount: g.ReadCount}
		for _, consumer := range s.ListConsumers(g) {
			var deliveries []Delivery
			s.VisitPending(g, s.FindAllPending(g, consumer), func(pending PendingEntry) bool {
				deliveries = append(deliveries, Delivery{pending.ID, pending.DeliveryTime, pending.DeliveryCount})
				return true
			})
			group.Consumers = append(group.Consumers, ConsumerContent{consumer.Name, consumer.SeenTime, consumer.ActiveTime, deliveries})
		}
		content.Groups = append(content.Groups, group)
	}
	return content
}

// insertContent fills a stream that does not exist yet.
func (s *Stream) insertContent(members MemberList) error {
	content, err := members.DecodeStream()
	for _, entry := range content.Entries {
		err = cmp.Or(err, s.AppendEntry(entry))
	}
	s.SetHeader(content.StreamHeader)
	for _, group := range content.Groups {
		g := &Group{Name: group.Name, LastID: group.LastID, ReadCount: group.ReadCount}
		s.PutGroup(g)
		for _, listed := range group.Consumers {
			consumer := &Consumer{Name: listed.Name, SeenTime: listed.SeenTime, ActiveTime: listed.ActiveTime}
			s.PutConsumer(g, consumer)
			for _, delivery := range listed.Pending {
				s.PutPending(g, consumer, delivery.ID, delivery.Time, delivery.Count)
			}
		}
	}
	return err
}
