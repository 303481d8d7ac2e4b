package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A client's transaction lists its distinct keys once, after their common prefix, and its instructions name them by
// index. A replica thus hashes each key once, and can prefetch without decoding an instruction.
//
// A token's fingerprint covers this encoding, so the encoder's choices are part of the format.

// maxSharedBytes bounds the common prefix, and a value that is coded as a reference. The length of a payload and
// its key count therefore still bound the memory of its execution.
const maxSharedBytes = 128

// recentWordCount is the number of preceding literals to which a word can refer.
const recentWordCount = 2

// tableKey locates a key in keyTable.buffer.
type tableKey struct {
	hash       order.KeyHash
	start, end int
}

// keyTable holds the keys of a transaction's instructions in the order of their first use.
type keyTable struct {
	keys            []tableKey
	hasSeveralSlots bool
	// buffer holds the keys. In a decoder, each is the end of its storage key.
	buffer []byte
	// indexes is nil until an encoder has more than maxLinearEntries keys.
	indexes     map[order.KeyHash]int
	recentWords [recentWordCount][]byte
}

func (t *keyTable) getKey(index int) []byte {
	k := &t.keys[index]
	return t.buffer[k.start:k.end:k.end]
}

// getStorageKey needs a decoded table.
func (t *keyTable) getStorageKey(index int) []byte {
	k := &t.keys[index]
	return t.buffer[k.start-rowformat.RecordPrefixBytes : k.end : k.end]
}

// findKey may miss a key whose hash collides. The table then has it twice, which an executor accepts.
func (t *keyTable) findKey(key []byte, hash order.KeyHash) (index int, isFound bool) {
	for index := range t.keys[:min(len(t.keys), maxLinearEntries)] {
		if t.keys[index].hash == hash {
			return index, bytes.Equal(t.getKey(index), key)
		}
	}
	index, isFound = t.indexes[hash]
	return index, isFound && bytes.Equal(t.getKey(index), key)
}

// internKey returns the index of key, and copies it at its first use.
func (t *keyTable) internKey(key []byte) int {
	hash := order.HashKey(key)
	if index, isFound := t.findKey(key, hash); isFound {
		return index
	}
	index := len(t.keys)
	t.buffer = append(t.buffer, key...)
	t.keys = append(t.keys, tableKey{hash, len(t.buffer) - len(key), len(t.buffer)})
	if index == maxLinearEntries {
		t.indexes = map[order.KeyHash]int{}
	}
	if t.indexes != nil {
		t.indexes[hash] = index
	}
	return index
}

func (t *keyTable) findCommonPrefix() []byte {
	if len(t.keys) == 0 {
		return nil
	}
	prefix := t.getKey(0)
	for index := range t.keys {
		key, length := t.getKey(index), 0
		for length < min(len(prefix), len(key), maxSharedBytes) && prefix[length] == key[length] {
			length++
		}
		prefix = prefix[:length]
	}
	return prefix
}

// serializeKeys serializes the common prefix and the rest of each key. A decoder needs an empty table.
func (t *keyTable) serializeKeys(c *codec.Coder) {
	prefix := t.findCommonPrefix()
	if codec.Bytes(c, &prefix); len(prefix) > maxSharedBytes {
		c.Fail("common key prefix of %d bytes exceeds the limit of %d", len(prefix), maxSharedBytes)
	}
	for index := range codec.Length(c, len(t.keys)) {
		var suffix []byte
		if !c.IsDecoding() {
			suffix = t.getKey(index)[len(prefix):]
		}
		if codec.Bytes(c, &suffix); c.IsDecoding() {
			start := len(t.buffer) + rowformat.RecordPrefixBytes
			t.buffer = append(t.buffer, make([]byte, rowformat.RecordPrefixBytes)...)
			t.buffer = append(t.buffer, prefix...)
			t.buffer = append(t.buffer, suffix...)
			t.keys = append(t.keys, tableKey{start: start, end: len(t.buffer)})
		}
	}
	if c.IsDecoding() && len(t.keys) > 0 {
		t.completeStorageKeys()
	}
}

// completeStorageKeys sets each key's hash, and the start of its storage key.
func (t *keyTable) completeStorageKeys() {
	slot := slotmap.GetSlot(t.getKey(0))
	for index := range t.keys {
		if t.hasSeveralSlots {
			slot = slotmap.GetSlot(t.getKey(index))
		}
		t.keys[index].hash = order.HashKey(t.getKey(index))
		rowformat.AppendRecordPrefix(t.getStorageKey(index)[:0], slot, t.keys[index].hash)
	}
}

// serializeKey serializes key as its index, which it returns.
func (t *keyTable) serializeKey(c *codec.Coder, key *[]byte) (index uint32) {
	if !c.IsDecoding() {
		index = uint32(t.internKey(*key))
	}
	switch codec.Unsigned(c, &index); {
	case int(index) >= len(t.keys):
		t.failIndex(c, index)
	case c.IsDecoding():
		*key = t.getKey(int(index))
	}
	return index
}

func (t *keyTable) failIndex(c *codec.Coder, index uint32) {
	c.Fail("key index %d is not below the key count %d", index, len(t.keys))
}

// serializeWord serializes a word that the instruction does not access as a key. Its code is an index into recentWords, or else
// recentWordCount plus either twice the length of a literal that follows, or twice the index of a key plus 1.
// keyNumber is 1 plus that index, or else 0.
func (t *keyTable) serializeWord(c *codec.Coder, word *[]byte, mayBeKey bool) (keyNumber uint32) {
	var code uint32
	if !c.IsDecoding() {
		code = t.selectWordCode(*word, mayBeKey)
	}
	codec.Unsigned(c, &code)
	number := (code - recentWordCount) / 2
	switch {
	case code >= recentWordCount && (code-recentWordCount)%2 == 0:
		t.recentWords[1], t.recentWords[0] = t.recentWords[0], codec.RawBytes(c, word, int(number))
	case !c.IsDecoding():
	case code < recentWordCount:
		*word = t.recentWords[code]
	case int(number) >= len(t.keys):
		t.failIndex(c, number)
	default:
		*word = t.getKey(int(number))
	}
	return codec.SelectFlag(code >= recentWordCount && (code-recentWordCount)%2 == 1, number+1)
}

func (t *keyTable) selectWordCode(word []byte, mayBeKey bool) uint32 {
	literalCode := uint32(recentWordCount + 2*len(word))
	if len(word) == 0 || len(word) > maxSharedBytes {
		return literalCode
	}
	for index := range t.recentWords {
		if bytes.Equal(t.recentWords[index], word) {
			return uint32(index)
		}
	}
	if mayBeKey {
		if index, isFound := t.findKey(word, order.HashKey(word)); isFound {
			return uint32(recentWordCount + 2*index + 1)
		}
	}
	return literalCode
}
