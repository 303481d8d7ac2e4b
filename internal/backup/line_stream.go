package backup

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// jsonStream is the field of a jsonLine that has a collection.StreamContent. A pointer is nil for an absent or null field.
type jsonStream struct {
	LastID       *collection.StreamID `json:"last_id"`
	MaxDeletedID collection.StreamID  `json:"max_deleted_id"`
	AddedCount   jsonInteger          `json:"entries_added"`
	Entries      []jsonEntry          `json:"entries"`
	Groups       []jsonGroup          `json:"groups"`
}

type jsonEntry struct {
	ID    collection.StreamID `json:"id"`
	Words []jsonBytes         `json:"fields"`
}

type jsonGroup struct {
	Name      *jsonBytes           `json:"name"`
	LastID    *collection.StreamID `json:"last_id"`
	ReadCount *jsonInteger         `json:"entries_read"`
	Consumers []jsonConsumer       `json:"consumers"`
}

type jsonConsumer struct {
	Name       *jsonBytes     `json:"name"`
	SeenTime   *jsonInteger   `json:"seen_at_ms"`
	ActiveTime *jsonInteger   `json:"active_at_ms"`
	Pending    []jsonDelivery `json:"pending"`
}

type jsonDelivery struct {
	ID    *collection.StreamID `json:"id"`
	Time  *jsonInteger         `json:"delivered_at_ms"`
	Count *jsonInteger         `json:"delivery_count"`
}

// jsonBytes is a string if it is UTF-8, and otherwise a jsonBase64.
type jsonBytes []byte

type jsonBase64 struct {
	Content []byte `json:"base64"`
}

// MarshalJSON implements json.Marshaler.
func (b jsonBytes) MarshalJSON() ([]byte, error) {
	if utf8.Valid(b) {
		return json.Marshal(string(b))
	}
	return json.Marshal(jsonBase64{b})
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *jsonBytes) UnmarshalJSON(encoded []byte) error {
	if encoded[0] == '"' {
		var text string
		err := json.Unmarshal(encoded, &text)
		*b = jsonBytes(text)
		return err
	}
	var object jsonBase64
	if json.Unmarshal(encoded, &object, json.RejectUnknownMembers(true)) != nil || object.Content == nil {
		return errors.New(`expected a string, or an object with the field "base64"`)
	}
	*b = object.Content
	return nil
}

func convertSlice[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

// appendStream is appendMembers for a stream.
func appendStream(buffer []byte, members collection.MemberList) []byte {
	content, _ := members.DecodeStream() // This process has encoded it.
	entries := convertSlice(content.Entries, func(e collection.StreamEntry) jsonEntry {
		return jsonEntry{e.ID, convertSlice(e.Words, func(word []byte) jsonBytes { return word })}
	})
	groups := convertSlice(content.Groups, func(g collection.GroupContent) jsonGroup {
		return jsonGroup{new(jsonBytes(g.Name)), &g.LastID, new(jsonInteger(g.ReadCount)), convertSlice(g.Consumers, newJSONConsumer)}
	})
	encoded, _ := json.Marshal(jsonStream{&content.LastID, content.MaxDeletedID, jsonInteger(content.AddedCount), entries, groups}) // Each value has an encoding.
	return append(append(buffer, `"type":"stream","stream":`...), encoded...)
}

func newJSONConsumer(c collection.ConsumerContent) jsonConsumer {
	return jsonConsumer{new(jsonBytes(c.Name)), new(jsonInteger(c.SeenTime)), new(jsonInteger(c.ActiveTime)), convertSlice(c.Pending, func(d collection.Delivery) jsonDelivery {
		return jsonDelivery{&d.ID, new(jsonInteger(d.Time)), new(jsonInteger(d.Count))}
	})}
}

// streamConverter records the first required field that is absent or null.
type streamConverter struct{ err error }

func requireField[T any](c *streamConverter, field *T, description string) (value T) {
	if field == nil {
		c.err = cmp.Or(c.err, fmt.Errorf("%s is absent or null", description))
		return value
	}
	return *field
}

func convertOptionalInteger(field *jsonInteger) int64 {
	if field == nil {
		return collection.Unknown
	}
	return int64(*field)
}

func (c *streamConverter) convertGroup(g jsonGroup) collection.GroupContent {
	return collection.GroupContent{
		Name: requireField(c, g.Name, `the "name" of a group`), LastID: requireField(c, g.LastID, `the "last_id" of a group`),
		ReadCount: convertOptionalInteger(g.ReadCount), Consumers: convertSlice(g.Consumers, c.convertConsumer),
	}
}

func (c *streamConverter) convertConsumer(consumer jsonConsumer) collection.ConsumerContent {
	return collection.ConsumerContent{
		Name: requireField(c, consumer.Name, `the "name" of a consumer`), SeenTime: int64(requireField(c, consumer.SeenTime, `the "seen_at_ms" of a consumer`)),
		ActiveTime: convertOptionalInteger(consumer.ActiveTime), Pending: convertSlice(consumer.Pending, c.convertDelivery),
	}
}

func (c *streamConverter) convertDelivery(d jsonDelivery) collection.Delivery {
	return collection.Delivery{
		ID: requireField(c, d.ID, `the "id" of a pending entry`), Time: int64(requireField(c, d.Time, `the "delivered_at_ms" of a pending entry`)),
		Count: int64(requireField(c, d.Count, `the "delivery_count" of a pending entry`)),
	}
}

// parseStream inverts appendStream.
func (l *jsonLine) parseStream(valueType rowformat.ValueType) (collection.MemberList, error) {
	s := l.Stream
	if valueType != rowformat.TypeStream || s == nil || l.Members != nil || l.Value != nil || l.ValueBase64 != nil {
		return nil, errors.New(`a stream needs the type "stream" and the object "stream", and has neither "value" nor "members"`)
	}
	converter := new(streamConverter)
	content := collection.StreamContent{
		StreamHeader: collection.StreamHeader{LastID: requireField(converter, s.LastID, `the "last_id" of the stream`), MaxDeletedID: s.MaxDeletedID, AddedCount: int64(s.AddedCount)},
		Entries: convertSlice(s.Entries, func(e jsonEntry) collection.StreamEntry {
			return collection.StreamEntry{ID: e.ID, Words: convertSlice(e.Words, func(word jsonBytes) []byte { return word })}
		}),
		Groups: convertSlice(s.Groups, converter.convertGroup),
	}
	err := cmp.Or(content.NormalizeContent(), converter.err)
	return content.EncodeMembers(), err
}
