package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup/rdb"
	"github.com/vurelia/onetrip/internal/command/collection"
)

// errUnreadableStream is wrapped by each reason to reject a stream.
var errUnreadableStream = errors.New("the stream cannot be imported")

// requestStreamInfo asks for the state of a stream, with up to count of its entries and of each group's pending entries.
func requestStreamInfo(ctx context.Context, send func(context.Context, ...any) *redis.Cmd, name string, count int64) *redis.Cmd {
	return send(ctx, "XINFO", "STREAM", name, "FULL", "COUNT", count)
}

// receiveStream completes the reply to requestStreamInfo with a count of redisMemberCount.
func (s *redisServer) receiveStream(ctx context.Context, name string, info *redis.Cmd) ([]byte, error) {
	var decoder streamDecoder
	content := decoder.decodeInfo(info.Val())
	if decoder.maxPendingCount > redisMemberCount { // XPENDING has ranges, but no absolute times.
		info = requestStreamInfo(ctx, s.Do, name, decoder.maxPendingCount)
		content = decoder.decodeInfo(info.Val())
	}
	switch err := info.Err(); {
	case redis.HasErrorPrefix(err, "no such key"):
		return nil, redis.Nil
	case redis.HasErrorPrefix(err, "syntax error"):
		return nil, fmt.Errorf("%w: XINFO STREAM FULL needs Redis 6.0", errUnreadableStream)
	case err != nil:
		return nil, err
	}
	for page := content.Entries; decoder.err == nil && len(page) >= redisMemberCount && page[len(page)-1].ID != content.LastID; {
		reply, err := s.Do(ctx, "XRANGE", name, page[len(page)-1].ID.GetNext().String(), content.LastID.String(), "COUNT", redisMemberCount).Result()
		if err != nil {
			return nil, err
		}
		page = decoder.decodeEntries(reply)
		content.Entries = append(content.Entries, page...)
	}
	if err := errors.Join(decoder.err, content.NormalizeContent()); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadableStream, err)
	}
	return content.EncodeMembers(), nil
}

// streamDecoder converts untyped replies in RESP2 or RESP3. The typed commands of go-redis lose the order of an entry's fields.
type streamDecoder struct {
	maxPendingCount int64
	err             error
}

func decodeAs[T any](d *streamDecoder, value any) T {
	typed, isTyped := value.(T)
	if !isTyped {
		d.err = fmt.Errorf("a reply has a value of type %T, expected %T", value, typed)
	}
	return typed
}

func (d *streamDecoder) decodeBytes(value any) []byte { return []byte(decodeAs[string](d, value)) }

// decodeID returns zero for a field that an older server lacks.
func (d *streamDecoder) decodeID(value any) (id collection.StreamID) {
	if value != nil {
		if err := id.UnmarshalText(d.decodeBytes(value)); err != nil {
			d.err = err
		}
	}
	return id
}

// decodeInteger returns defaultValue for null, and for a field that an older server lacks.
func (d *streamDecoder) decodeInteger(value any, defaultValue int64) int64 {
	if value == nil {
		return defaultValue
	}
	return decodeAs[int64](d, value)
}

func (d *streamDecoder) decodeTuple(value any) (tuple [4]any) {
	copy(tuple[:], decodeAs[[]any](d, value))
	return tuple
}

func (d *streamDecoder) decodeMap(value any) map[any]any {
	fields, isMap := value.(map[any]any)
	if !isMap {
		fields = map[any]any{}
		for pairs := decodeAs[[]any](d, value); len(pairs) >= 2; pairs = pairs[2:] {
			fields[decodeAs[string](d, pairs[0])] = pairs[1]
		}
	}
	return fields
}

func (d *streamDecoder) decodeEntries(value any) []collection.StreamEntry {
	return convertSlice(decodeAs[[]any](d, value), func(value any) collection.StreamEntry {
		entry := d.decodeTuple(value)
		return collection.StreamEntry{ID: d.decodeID(entry[0]), Words: convertSlice(decodeAs[[]any](d, entry[1]), d.decodeBytes)}
	})
}

func (d *streamDecoder) decodeInfo(value any) (content collection.StreamContent) {
	fields := d.decodeMap(value)
	content.LastID, content.MaxDeletedID = d.decodeID(fields["last-generated-id"]), d.decodeID(fields["max-deleted-entry-id"])
	if d.decodeInteger(fields["iids-tracked"], 0) > 0 {
		d.err = rdb.ErrIdempotencyRecords
	}
	content.AddedCount = d.decodeInteger(fields["entries-added"], decodeAs[int64](d, fields["length"]))
	content.Entries, content.Groups = d.decodeEntries(fields["entries"]), convertSlice(decodeAs[[]any](d, fields["groups"]), d.decodeGroup)
	return content
}

// decodeGroup gives the entries that XNACK has released to a consumer with the empty name.
func (d *streamDecoder) decodeGroup(value any) collection.GroupContent {
	fields, deliveriesByConsumer := d.decodeMap(value), map[string][]collection.Delivery{}
	d.maxPendingCount = max(d.maxPendingCount, decodeAs[int64](d, fields["pel-count"]))
	for _, value := range decodeAs[[]any](d, fields["pending"]) {
		pending := d.decodeTuple(value)
		name, delivery := decodeAs[string](d, pending[1]), collection.Delivery{ID: d.decodeID(pending[0]), Time: decodeAs[int64](d, pending[2]), Count: decodeAs[int64](d, pending[3])}
		deliveriesByConsumer[name] = append(deliveriesByConsumer[name], delivery)
	}
	consumers := convertSlice(decodeAs[[]any](d, fields["consumers"]), func(value any) collection.ConsumerContent {
		fields := d.decodeMap(value)
		name, seenTime := decodeAs[string](d, fields["name"]), decodeAs[int64](d, fields["seen-time"])
		defer delete(deliveriesByConsumer, name)
		return collection.ConsumerContent{Name: []byte(name), SeenTime: seenTime, ActiveTime: d.decodeInteger(fields["active-time"], seenTime), Pending: deliveriesByConsumer[name]}
	})
	for name, pending := range deliveriesByConsumer {
		consumers = append(consumers, collection.ConsumerContent{Name: []byte(name), ActiveTime: collection.Unknown, Pending: pending})
	}
	return collection.GroupContent{
		Name: d.decodeBytes(fields["name"]), LastID: d.decodeID(fields["last-delivered-id"]),
		ReadCount: d.decodeInteger(fields["entries-read"], collection.Unknown), Consumers: consumers,
	}
}
