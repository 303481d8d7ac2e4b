package node

import (
	"encoding/json"
	"errors"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/diskfile"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/paxos"
)

const membershipFormatVersion = 1

func (s *storage) getMembershipPath() string { return filepath.Join(s.directory, "membership") }

// saveMembership stores a membership, and the node's vote on its successor.
func (s *storage) saveMembership(saved *membership.Membership, acceptor paxos.Acceptor) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return diskfile.Write(s.host.getFileSystem(), s.getMembershipPath(), membershipFormatVersion, codeMembership(&encoded, &acceptor))
}

// loadMembership returns nil if the file is missing or corrupted. The node then learns it from its peers.
func (s *storage) loadMembership() (loaded *membership.Membership, acceptor paxos.Acceptor, err error) {
	var encoded []byte
	exists, err := diskfile.Read(s.host.getFileSystem(), s.getMembershipPath(), membershipFormatVersion, codeMembership(&encoded, &acceptor))
	if errors.Is(err, diskfile.ErrDamaged) && !errors.Is(err, diskfile.ErrUnreadable) {
		s.logger.Warn("ignoring a damaged membership file", "error", err)
		return nil, paxos.Acceptor{}, nil
	}
	if exists && err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	return loaded, acceptor, err
}

func codeMembership(encoded *[]byte, acceptor *paxos.Acceptor) func(*codec.Coder) {
	return func(c *codec.Coder) {
		codec.Bytes(c, encoded)
		paxos.CodeAcceptor(c, acceptor)
	}
}
