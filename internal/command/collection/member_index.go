package collection

import (
	"math/bits"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
)

// The member index is the only tree of a hash or set, and maps the members of a sorted set to their scores.
// It is ordered by a hash of the member, so that a position in it fits in a SCAN cursor.

func (b *base) getMemberIndex() *btree.Tree { return b.forest.GetTree(btree.KindKey32) }

func buildMemberKey(member []byte) btree.Key {
	return btree.Key{SortKey: xxhash.Sum64(member) >> 32, Name: member}
}

// seekMember moves the cursor of the member index to member, and reports whether it has an entry.
func (b *base) seekMember(member []byte) bool {
	_, isFound := b.getMemberIndex().SeekKey(buildMemberKey(member))
	return isFound
}

func (b *base) removeFromIndex(member []byte) (isRemoved bool, err error) {
	if isRemoved = b.seekMember(member); isRemoved {
		b.getMemberIndex().Remove()
	}
	return isRemoved, b.forest.GetError()
}

// removeMember is removeFromIndex for a hash or a set.
func (b *base) removeMember(member []byte) (isRemoved bool, err error) {
	if isRemoved, err = b.removeFromIndex(member); isRemoved {
		b.recordEdit(EditRemoveMember, [][]byte{member})
	}
	return isRemoved, err
}

// maxScanBytes of names and values, plus one entry of the largest size, fit in a reply.
const maxScanBytes = 1 << 20

// scanIndex visits count entries or maxScanBytes, at least one entry, whose hashes are at least cursor, and then all others with the last
// one's hash. It returns the next hash, or 0 at the end. A full iteration therefore visits a member that exists
// throughout exactly once, whatever happens to the pages.
func (b *base) scanIndex(cursor uint64, count int, visit func(btree.Entry)) (nextCursor uint64, err error) {
	index := b.getMemberIndex()
	start, _ := index.SeekKey(btree.Key{SortKey: cursor})
	remainingCount, remainingBytes, previousHash := max(count, 1), maxScanBytes, cursor
	index.VisitRange(start, index.GetCount(), false, func(entry btree.Entry) bool {
		hash := entry.GetSortKey()
		if min(remainingCount, remainingBytes) <= 0 && hash > previousHash {
			nextCursor = hash
			return false
		}
		if hash < previousHash {
			b.forest.ReportCorruption("the hashes of the member index are out of order")
		}
		remainingCount, remainingBytes, previousHash = remainingCount-1, remainingBytes-entry.GetTotalLength(), hash
		visit(entry)
		return true
	})
	return nextCursor, b.forest.GetError()
}

// Sample describes a uniformly random selection of members. Equal samples of equal members give equal results.
type Sample struct {
	Seed  uint64
	Count int
	// AllowsRepeats selects with replacement. Otherwise Count is limited to the number of members.
	AllowsRepeats bool
}

// visitEntries visits the selected entries of tree in random order.
func (s Sample) visitEntries(tree *btree.Tree, visit func(btree.Entry) bool) {
	generator, candidateCount := newGenerator(s.Seed), tree.GetCount()
	// displacements is a sparse array for a Fisher-Yates shuffle: candidate i has rank i + displacements[i].
	displacements := map[int]int{}
	for visitedCount := 0; visitedCount < s.Count && candidateCount > 0; visitedCount++ {
		candidate := drawRank(generator, candidateCount)
		if !tree.SeekRank(candidate+displacements[candidate]) || !visit(tree.GetEntry()) {
			return
		}
		if !s.AllowsRepeats {
			candidateCount--
			displacements[candidate] = candidateCount + displacements[candidateCount] - candidate
		}
	}
}

func newGenerator(seed uint64) *rand.PCG { return rand.NewPCG(seed, seed) }

// drawRank returns a rank below count. It uses only the generator's specified output, so that a log replays to the same
// rows under any Go release. The bias is below 2^-32.
func drawRank(generator *rand.PCG, count int) int {
	rank, _ := bits.Mul64(generator.Uint64(), uint64(count))
	return int(rank)
}
