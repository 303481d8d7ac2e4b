package backup

import (
	"errors"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// jsonStream is the field of a jsonLine that has a collection.StreamContent.
type jsonStream struct {
	LastID       collection.StreamID `json:"last_id"`
	MaxDeletedID collection.StreamID `json:"max_deleted_id"`
	AddedCount   jsonInteger         `json:"entries_added"`
	Entries      []jsonEntry         `json:"entries"`
	Groups       []jsonGroup         `json:"groups"`
}

type jsonEntry struct {
	ID    collection.StreamID `json:"id"`
	Words []jsonBytes         `json:"fields"`
}

type jsonGroup struct {
	Name      jsonBytes           `json:"name"`
	LastID    collection.StreamID `json:"last_id"`
	ReadCount jsonInteger         `json:"entries_read"`
	Consumers []jsonConsumer      `json:"consumers"`
}

type jsonConsumer struct {
	Name       jsonBytes      `json:"name"`
	SeenTime   jsonInteger    `json:"seen_at_ms"`
	ActiveTime jsonInteger    `json:"active_at_ms"`
	Pending    []jsonDelivery `json:"pending"`
}

type jsonDelivery struct {
	ID    collection.StreamID `json:"id"`
	Time  jsonInteger         `json:"delivered_at_ms"`
	Count jsonInteger         `json:"delivery_count"`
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
		return jsonGroup{g.Name, g.LastID, jsonInteger(g.ReadCount), convertSlice(g.Consumers, newJSONConsumer)}
	})
	encoded, _ := json.Marshal(jsonStream{content.LastID, content.MaxDeletedID, jsonInteger(content.AddedCount), entries, groups}) // Each value has an encoding.
	return append(append(buffer, `"type":"stream","stream":`...), encoded...)
}

func newJSONConsumer(c collection.ConsumerContent) jsonConsumer {
	return jsonConsumer{c.Name, jsonInteger(c.SeenTime), jsonInteger(c.ActiveTime), convertSlice(c.Pending, func(d collection.Delivery) jsonDelivery {
		return jsonDelivery{d.ID, jsonInteger(d.Time), jsonInteger(d.Count)}
	})}
}

func (c jsonConsumer) convertToContent() collection.ConsumerContent {
	pending := convertSlice(c.Pending, func(d jsonDelivery) collection.Delivery {
		return collection.Delivery{ID: d.ID, Time: int64(d.Time), Count: int64(d.Count)}
	})
	return collection.ConsumerContent{Name: c.Name, SeenTime: int64(c.SeenTime), ActiveTime: int64(c.ActiveTime), Pending: pending}
}

// parseStream inverts appendStream.
func (l *jsonLine) parseStream(valueType rowformat.ValueType) (collection.MemberList, error) {
	s := l.Stream
	if valueType != rowformat.TypeStream || s == nil || l.Members != nil || l.Value != nil || l.ValueBase64 != nil {
		return nil, errors.New(`a stream needs the type "stream" and the object "stream", and has neither "value" nor "members"`)
	}
	content := collection.StreamContent{
		StreamHeader: collection.StreamHeader{LastID: s.LastID, MaxDeletedID: s.MaxDeletedID, AddedCount: int64(s.AddedCount)},
		Entries: convertSlice(s.Entries, func(e jsonEntry) collection.StreamEntry {
			return collection.StreamEntry{ID: e.ID, Words: convertSlice(e.Words, func(word jsonBytes) []byte { return word })}
		}),
		Groups: convertSlice(s.Groups, func(g jsonGroup) collection.GroupContent {
			return collection.GroupContent{Name: g.Name, LastID: g.LastID, ReadCount: int64(g.ReadCount), Consumers: convertSlice(g.Consumers, jsonConsumer.convertToContent)}
		}),
	}
	err := content.NormalizeContent()
	return content.EncodeMembers(), err
}
