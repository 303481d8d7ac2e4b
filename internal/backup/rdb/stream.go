package rdb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const streamIDBytes = 16

// ErrIdempotencyRecords is the Rejection of a stream to which XADD has added entries with IDMP.
var ErrIdempotencyRecords = errors.New("it has records of IDMP, without which a repeated XADD would add its entry again; stop its producers, and wait for its idmp-duration")

func (d *decoder) readStream(encoding byte, entry *Entry) {
	var content collection.StreamContent
	for range d.iterateElements {
		content.Entries = d.appendStreamNode(content.Entries)
	}
	d.skipLengths(1) // the number of entries
	content.LastID = d.readStreamID()
	d.readStreamID() // the first ID
	content.MaxDeletedID, content.AddedCount = d.readStreamID(), int64(d.readLength())
	for range d.iterateElements {
		content.Groups = append(content.Groups, d.readGroup(encoding))
	}
	if encoding >= encodingStream4 && d.readIdempotencyRecords() > 0 {
		entry.Rejection = ErrIdempotencyRecords
	}
	entry.Rejection = cmp.Or(entry.Rejection, content.NormalizeContent())
	entry.Type, entry.Value = rowformat.TypeStream, content.EncodeMembers()
}

func (d *decoder) readStreamID() collection.StreamID {
	return collection.StreamID{Milliseconds: d.readLength(), Sequence: d.readLength()}
}

func decodeRawStreamID(data []byte) collection.StreamID {
	return collection.StreamID{Milliseconds: binary.BigEndian.Uint64(data), Sequence: binary.BigEndian.Uint64(data[8:])}
}

// appendStreamNode reads a base ID and a listpack. That starts with two counts and the field names that its entries may share.
func (d *decoder) appendStreamNode(entries []collection.StreamEntry) []collection.StreamEntry {
	const flagDeleted, flagSharedFields = 1, 2
	errMalformed := errors.New("a node of the stream is malformed")
	encodedBase, words := d.readString(), d.readListpack()
	if len(encodedBase) != streamIDBytes {
		d.failDecoding(errMalformed)
		return nil
	}
	takeWords := func(count int64) (taken [][]byte) {
		if count < 0 || count > int64(len(words)) {
			d.failDecoding(errMalformed)
			return [][]byte{nil}
		}
		taken, words = words[:count], words[count:]
		return taken
	}
	takeInteger := func() int64 { return d.parseInteger(takeWords(1)[0]) }
	takeWords(2)
	base, sharedFields := decodeRawStreamID(encodedBase), takeWords(takeInteger())
	for takeWords(1); len(words) > 0 && d.err == nil; takeWords(1) { // A zero ends the header, and a count each entry.
		flags := takeInteger()
		entry := collection.StreamEntry{ID: collection.StreamID{Milliseconds: base.Milliseconds + uint64(takeInteger()), Sequence: base.Sequence + uint64(takeInteger())}}
		if flags&flagSharedFields == 0 {
			entry.Words = takeWords(2 * takeInteger())
		} else {
			for _, field := range sharedFields {
				entry.Words = append(entry.Words, field, takeWords(1)[0])
			}
		}
		if flags&flagDeleted == 0 {
			entries = append(entries, entry)
		}
	}
	return entries
}

// readGroup gives the entries that XNACK has released to a consumer with the empty name.
func (d *decoder) readGroup(encoding byte) collection.GroupContent {
	group := collection.GroupContent{Name: d.readString(), LastID: d.readStreamID(), ReadCount: int64(d.readLength())}
	unowned := map[collection.StreamID]collection.Delivery{}
	for range d.iterateElements {
		id := decodeRawStreamID(d.readFixed(streamIDBytes))
		unowned[id] = collection.Delivery{ID: id, Time: d.readTime(), Count: int64(d.readLength())}
	}
	for range d.iterateElements {
		consumer := collection.ConsumerContent{Name: d.readString(), SeenTime: d.readTime()}
		if consumer.ActiveTime = consumer.SeenTime; encoding >= encodingStream3 {
			consumer.ActiveTime = d.readTime()
		}
		for range d.iterateElements {
			id := decodeRawStreamID(d.readFixed(streamIDBytes))
			consumer.Pending = append(consumer.Pending, unowned[id])
			delete(unowned, id)
		}
		group.Consumers = append(group.Consumers, consumer)
	}
	if encoding >= encodingStream5 {
		for range d.iterateElements {
			d.readFixed(streamIDBytes) // one of unowned
		}
	}
	if len(unowned) > 0 {
		group.Consumers = append(group.Consumers, collection.ConsumerContent{Name: []byte{}, ActiveTime: collection.Unknown, Pending: slices.Collect(maps.Values(unowned))})
	}
	return group
}

func (d *decoder) readIdempotencyRecords() (recordCount int) {
	d.skipLengths(2) // the duration and the maximum size
	for range d.iterateElements {
		d.readString() // the producer
		for range d.iterateElements {
			d.readString()
			d.readStreamID()
			recordCount++
		}
	}
	d.skipLengths(2) // the counts of added and of repeated IDs
	return recordCount
}
