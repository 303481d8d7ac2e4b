package telemetry

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// DecayInterval is the period at which HotKeys.DecayCounts must be called.
	DecayInterval = time.Second
	// retainedShare of each count survives a DecayInterval, so a rate is a mean over about 5 s.
	retainedShare = 0.8
	hotKeyCount   = 2048
	// maxNameBytes is the retained prefix of a key.
	maxNameBytes = 120
	// minSampleCount hides the cold keys that were sampled by chance.
	minSampleCount = 2.5
)

// HotKey is the estimated load on one key.
type HotKey struct {
	Hash order.KeyHash `json:"hash,string"`
	// Name is printable text: other bytes are escaped, and a long key ends in an ellipsis.
	Name      string  `json:"name"`
	ReadRate  float64 `json:"reads_per_second"`
	WriteRate float64 `json:"writes_per_second"`
}

// HotKeys estimates the most frequent keys of a stream of samples, in constant memory. Each key maps
// to one entry, which the keys that map to it elect by the Boyer-Moore majority vote. It is safe for
// concurrent use.
type HotKeys struct {
	mutex   sync.Mutex
	entries [hotKeyCount]hotKeyEntry
	names   [hotKeyCount][maxNameBytes]byte
}

type hotKeyEntry struct {
	hash    order.KeyHash
	keySize int
	// margin is the weight of this key's samples less that of the other keys' samples.
	margin float32
	// These count from when the key took the entry.
	sampleCount, readCount, writeCount float32
}

// AddSample counts weight reads or writes of key.
func (h *HotKeys) AddSample(key []byte, isWrite bool, weight int) {
	hash := order.HashKey(key)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entry := &h.entries[hash%hotKeyCount]
	if entry.hash != hash {
		if entry.margin -= float32(weight); entry.margin >= 0 {
			return
		}
		*entry = hotKeyEntry{hash: hash, keySize: len(key)}
		copy(h.names[hash%hotKeyCount][:], key)
	}
	entry.margin += float32(weight)
	entry.sampleCount++
	if isWrite {
		entry.writeCount += float32(weight)
	} else {
		entry.readCount += float32(weight)
	}
}

// DecayCounts ages the samples by one DecayInterval.
func (h *HotKeys) DecayCounts() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range h.entries {
		entry := &h.entries[index]
		entry.margin *= retainedShare
		entry.readCount *= retainedShare
		entry.writeCount *= retainedShare
		if entry.sampleCount *= retainedShare; entry.sampleCount < 1.0/16 {
			*entry = hotKeyEntry{}
		}
	}
}

// GetHottest returns at most limit keys, by descending rate.
func (h *HotKeys) GetHottest(limit int) []HotKey {
	// The event loop takes the mutex too, so formatting and sorting use a copy.
	entries, names := new([hotKeyCount]hotKeyEntry), new([hotKeyCount][maxNameBytes]byte)
	h.mutex.Lock()
	*entries, *names = h.entries, h.names
	h.mutex.Unlock()
	// Under a constant load a count is retainedShare/(1-retainedShare) intervals' worth just after
	// DecayCounts, and one more just before it.
	countedSeconds := (retainedShare/(1-retainedShare) + 0.5) * DecayInterval.Seconds()
	var keys []HotKey
	for index, entry := range entries {
		if entry.sampleCount >= minSampleCount {
			keys = append(keys, HotKey{
				Hash:      entry.hash,
				Name:      formatKey(names[index][:min(entry.keySize, maxNameBytes)], entry.keySize),
				ReadRate:  float64(entry.readCount) / countedSeconds,
				WriteRate: float64(entry.writeCount) / countedSeconds,
			})
		}
	}
	return SelectHottest(keys, limit)
}

// SelectHottest sums the rates of equal keys, and returns at most limit keys by descending rate.
func SelectHottest(keys []HotKey, limit int) []HotKey {
	merged, indexes := []HotKey{}, map[order.KeyHash]int{}
	for _, key := range keys {
		if index, isKnown := indexes[key.Hash]; isKnown {
			merged[index].ReadRate += key.ReadRate
			merged[index].WriteRate += key.WriteRate
		} else {
			indexes[key.Hash] = len(merged)
			merged = append(merged, key)
		}
	}
	slices.SortFunc(merged, func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.ReadRate+b.WriteRate, a.ReadRate+a.WriteRate), cmp.Compare(a.Name, b.Name))
	})
	return merged[:min(limit, len(merged))]
}

// formatKey escapes, as Go does, the backslash and everything unprintable, such as a character that
// reverses the text direction.
func formatKey(prefix []byte, keySize int) string {
	var name strings.Builder
	for rest := prefix; len(rest) > 0; {
		character, size := utf8.DecodeRune(rest)
		if character == '"' {
			name.WriteRune(character)
		} else {
			name.WriteString(strings.Trim(strconv.Quote(string(rest[:size])), `"`))
		}
		rest = rest[size:]
	}
	if keySize > len(prefix) {
		name.WriteString("…")
	}
	return name.String()
}
