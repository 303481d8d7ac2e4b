package datadir

import (
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// ClaimProofs makes this the node's only directory with valid proofs. It precedes OpenLog and every use of a proof.
// bootstrap is that of the stored membership.
func (d *Directory) ClaimProofs(bootstrap membership.BootstrapID) error {
	return d.storeProofOwner(bootstrap, func() error {
		d.Logger.Warn("this node has last run on another data directory, so this start counts as a reboot", "data_directory", d.Path)
		d.isOutdated = d.previousPath == d.Path // Otherwise the files have been moved or copied here since their last run.
		return d.voidProofs()
	})
}

// storeProofOwner first calls onChange if the node has last run on another directory. It does nothing before the bootstrap.
func (d *Directory) storeProofOwner(bootstrap membership.BootstrapID, onChange func() error) error {
	if bootstrap == 0 {
		return nil
	}
	owner, err := d.Memory.OpenOwner(uint64(bootstrap), d.nodeName, d.Path)
	if err == nil && owner.HasOtherDirectory() {
		err = onChange()
	}
	if err == nil {
		owner.StoreDirectory()
	}
	return err
}

func (d *Directory) voidProofs() error {
	ids, err := d.ListPartitions()
	if err != nil {
		return err
	}
	for _, id := range ids {
		replicaProof, copyProof, err := d.openProofs(id)
		if err != nil {
			return err
		}
		replicaProof.StoreProof(replica.DiskProof{})
		copyProof.StoreProof(replica.DiskProof{})
	}
	return d.Memory.VoidVote(d.Path)
}
