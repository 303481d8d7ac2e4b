package node

import (
	"encoding/json"
	"errors"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

const membershipFormatVersion = 1

func (s *storage) getMembershipPath() string { return filepath.Join(s.directory, "membership") }

// saveMembership stores a membership, and the node's vote on its successor.
func (s *storage) saveMembership(saved *membership.Membership, acceptor paxos.Acceptor) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return diskfile.Write(s.host.getFileSystem(), s.getMembershipPath(), membershipFormatVersion, serializeMembership(&encoded, &acceptor))
}

// loadMembership returns nil if the file is missing or corrupted. The node then learns it from its peers.
func (s *storage) loadMembership() (loaded *membership.Membership, acceptor paxos.Acceptor, err error) {
	var encoded []byte
	exists, err := diskfile.Read(s.host.getFileSystem(), s.getMembershipPath(), membershipFormatVersion, serializeMembership(&encoded, &acceptor))
	if errors.Is(err, diskfile.ErrDamaged) && !errors.Is(err, diskfile.ErrUnreadable) {
		s.logger.Warn("ignoring a damaged membership file", "error", err)
		return nil, paxos.Acceptor{}, nil
	}
	if exists && err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	return loaded, acceptor, err
}

func serializeMembership(encoded *[]byte, acceptor *paxos.Acceptor) func(*codec.Coder) {
	return func(c *codec.Coder) {
		codec.Bytes(c, encoded)
		paxos.SerializeAcceptor(c, acceptor)
	}
}

// computeVoteDigest identifies the content of a membership file.
func computeVoteDigest(current *membership.Membership, acceptor paxos.Acceptor) uint64 {
	encoder := codec.NewEncoder(nil)
	codec.Fixed(encoder, new(current.ComputeDigest()))
	paxos.SerializeAcceptor(encoder, &acceptor)
	return xxhash.Sum64(encoder.GetBytes())
}

// openVoteProof compares the proof with the loaded membership and vote.
func (n *node) openVoteProof() (err error) {
	n.voteProof, err = n.host.Memory.OpenVote(n.storage.directory, computeVoteDigest(n.getMembership(), n.acceptor))
	return err
}

// saveVote stores current with the node's vote on its successor, and then their proof.
func (n *node) saveVote(current *membership.Membership) error {
	if err := n.storage.saveMembership(current, n.acceptor); err != nil {
		return err
	}
	n.voteProof.StoreDigest(computeVoteDigest(current, n.acceptor))
	return nil
}
