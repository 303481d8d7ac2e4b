package sortedrun

import "github.com/cespare/xxhash/v2"

// filterBitsPerKey gives a keyFilter about 0.4% of false positives.
const filterBitsPerKey = 16

// keyFilter is a bloom filter that has the bits of each key in one word. An empty one matches every key.
type keyFilter []uint64

func newKeyFilter(keyCount int) keyFilter { return make(keyFilter, 1+keyCount*filterBitsPerKey/64) }

func buildKeyFilter(hashes []keyHash) keyFilter {
	f := newKeyFilter(len(hashes))
	for _, hash := range hashes {
		f.addHash(hash)
	}
	return f
}

func (f keyFilter) getSize() int { return 8 * len(f) }

// keyHash is from hashKey for a file, and from rowkey.HashKey in memory.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(xxhash.Sum64(key)) }

func (h keyHash) getBits() uint64 {
	return 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63) | 1<<(h>>30&63)
}

func (f keyFilter) getWord(hash keyHash) *uint64 { return &f[uint64(hash)>>32*uint64(len(f))>>32] }

func (f keyFilter) addHash(hash keyHash) { *f.getWord(hash) |= hash.getBits() }

// excludesHash takes the result of hash.getBits, which is the same for every filter.
func (f keyFilter) excludesHash(hash keyHash, bits uint64) bool {
	return len(f) > 0 && *f.getWord(hash)&bits != bits
}
