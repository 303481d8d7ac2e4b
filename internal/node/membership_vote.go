package node

import (
	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// computeVoteDigest identifies the content of a membership file.
func computeVoteDigest(current *membership.Membership, acceptor paxos.Acceptor) uint64 {
	encoder := codec.NewEncoder(nil)
	codec.Fixed(encoder, new(current.ComputeDigest()))
	paxos.SerializeAcceptor(encoder, &acceptor)
	return xxhash.Sum64(encoder.GetBytes())
}

// openVoteProof compares the proof with the loaded membership and vote.
func (n *node) openVoteProof() (err error) {
	n.voteProof, err = n.host.Memory.OpenVote(n.storage.Path, computeVoteDigest(n.views.GetMembership(), n.acceptor))
	return err
}

// saveVote stores current with the node's vote on its successor, and then their proof.
func (n *node) saveVote(current *membership.Membership) error {
	if err := n.storage.SaveMembership(current, n.acceptor); err != nil {
		return err
	}
	n.voteProof.StoreDigest(computeVoteDigest(current, n.acceptor))
	return nil
}
