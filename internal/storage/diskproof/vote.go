package diskproof

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
)

type voteContent struct {
	stamp, lineage, digest atomic.Uint64
}

// VoteFile proves that a node's membership file, which has its vote on the next membership, is the one that it wrote last.
type VoteFile mappedFile[voteContent]

// OpenVote maps the file of the node that owns dataDirectory. digest is that of the membership file now. A new lineage
// starts unless it is the last one that was stored since the machine booted.
func (m *Memory) OpenVote(dataDirectory string, digest uint64) (*VoteFile, error) {
	file, err := openMappedFile[voteContent](m, dataDirectory, voteExtension)
	if err != nil {
		return nil, err
	}
	if c := file.content; c.stamp.Load() != file.stamp || c.digest.Load() != digest {
		c.lineage.Store(rand.Uint64() | 1)
		c.digest.Store(digest)
		c.stamp.Store(file.stamp)
	}
	return (*VoteFile)(file), nil
}

// GetLineage returns a nonzero ID of the period in which the node has lost no vote.
func (f *VoteFile) GetLineage() uint64 {
	defer runtime.KeepAlive(f)
	return f.content.lineage.Load()
}

// StoreDigest follows each sync of the membership file, and precedes any reply that depends on it.
func (f *VoteFile) StoreDigest(digest uint64) {
	defer runtime.KeepAlive(f)
	f.content.digest.Store(digest)
}
