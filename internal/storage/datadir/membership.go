package datadir

import (
	"encoding/json"
	"errors"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

func (d *Directory) getMembershipPath() string { return filepath.Join(d.Path, "membership") }

// SaveMembership stores a membership, and the node's vote on its successor.
func (d *Directory) SaveMembership(saved *membership.Membership, acceptor paxos.Acceptor) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := d.storeProofOwner(saved.Bootstrap, func() error { return nil }); err != nil { // An empty directory learns the bootstrap only now.
		return err
	}
	return diskfile.Write(d.GetFileSystem(), d.getMembershipPath(), formats.MembershipFile, serializeMembership(&encoded, &acceptor))
}

// LoadMembership returns nil if the file is missing or corrupted. The node then learns it from its peers.
func (d *Directory) LoadMembership() (loaded *membership.Membership, acceptor paxos.Acceptor, err error) {
	var encoded []byte
	exists, err := diskfile.Read(d.GetFileSystem(), d.getMembershipPath(), formats.MembershipFile, serializeMembership(&encoded, &acceptor))
	if errors.Is(err, diskfile.ErrDamaged) && !errors.Is(err, diskfile.ErrUnreadable) {
		d.Logger.Warn("ignoring a damaged membership file", "error", err)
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
