package agreement

import (
	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

// StoredVote is a node's vote on the successor of its membership. The lock of replicaset.Set.LockView guards it.
type StoredVote struct {
	acceptor paxos.Acceptor
	proof    *diskproof.VoteFile
}

// OpenStoredVote compares the proof with current and acceptor, which were loaded from directory.
func OpenStoredVote(directory *datadir.Directory, current *membership.Membership, acceptor paxos.Acceptor) (*StoredVote, error) {
	if err := directory.ClaimProofs(current.Bootstrap); err != nil {
		return nil, err
	}
	proof, err := directory.Memory.OpenVote(directory.Path, computeVoteDigest(current, acceptor))
	return &StoredVote{acceptor, proof}, err
}

// computeVoteDigest identifies the content of a membership file.
func computeVoteDigest(current *membership.Membership, acceptor paxos.Acceptor) uint64 {
	encoder := codec.NewEncoder(nil)
	codec.Fixed(encoder, new(current.ComputeDigest()))
	paxos.SerializeAcceptor(encoder, &acceptor)
	return xxhash.Sum64(encoder.GetBytes())
}

// saveVote stores current with the node's vote on its successor, and then their proof.
func (s *Service) saveVote(current *membership.Membership) error {
	if err := s.Storage.SaveMembership(current, s.Vote.acceptor); err != nil {
		return err
	}
	s.Vote.proof.StoreDigest(computeVoteDigest(current, s.Vote.acceptor))
	return nil
}
