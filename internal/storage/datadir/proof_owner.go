package datadir

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// ClaimProofs makes this the node's only directory with valid proofs. It precedes OpenLog and every use of a proof.
// bootstrap is that of the stored membership. Release 05be01f4 writes no owner file and reads none, so this also searches
// for the proofs that it has stored for another directory, and voids those that it would accept there.
func (d *Directory) ClaimProofs(bootstrap membership.BootstrapID) error {
	ids, err := d.ListPartitions()
	if err != nil {
		return err
	}
	if d.previousPath != "" && filepath.Clean(d.previousPath) != filepath.Clean(d.Path) {
		if err := d.voidProofs(d.previousPath, ids); err != nil {
			return err
		}
	}
	voidOwnProofs := func() error {
		d.Logger.Warn("this node has last run on another data directory, so this start counts as a reboot", "data_directory", d.Path)
		d.isOutdated = d.previousPath == d.Path // Otherwise the files have been moved or copied here since their last run.
		return d.voidProofs(d.Path, ids)
	}
	hasLaterProof, err := d.voidLaterProofs(ids)
	if hasLaterProof { // No file names the path of that directory, and so of its vote.
		err = errors.Join(err, voidOwnProofs(), d.Memory.VoidAllVotes())
	}
	if err != nil {
		return err
	}
	return d.storeProofOwner(bootstrap, voidOwnProofs)
}

// storeProofOwner first voids the proofs of any other directory on which the node has last run, and then calls onChange.
// It does nothing before the bootstrap.
func (d *Directory) storeProofOwner(bootstrap membership.BootstrapID, onChange func() error) error {
	if bootstrap == 0 {
		return nil
	}
	owner, err := d.Memory.OpenOwner(uint64(bootstrap), d.nodeName, d.Path)
	if err != nil {
		return err
	}
	if otherPath := owner.LoadOtherDirectory(); otherPath != "" {
		if err := errors.Join(d.voidProofs(otherPath, nil), onChange()); err != nil {
			return err
		}
	}
	owner.StoreDirectory()
	return nil
}

// voidLaterProofs voids the proofs, for any path, that have the incarnation of one of ids and a higher version.
// Without any such incarnation it calls voidAmbiguousVote.
func (d *Directory) voidLaterProofs(ids []placement.PartitionID) (isFound bool, _ error) {
	versions := map[replica.IncarnationID]replica.DiskVersion{}
	for _, id := range ids {
		file, err := d.Memory.Open(d.GetStoreDirectory(id))
		if err != nil {
			return false, err
		}
		if proof := file.LoadProof(); proof.Incarnation != 0 {
			versions[proof.Incarnation] = proof.Version
		}
	}
	if len(versions) == 0 {
		return false, d.voidAmbiguousVote()
	}
	return d.Memory.VoidMatchingProofs(func(proof replica.DiskProof) bool {
		version, isOwn := versions[proof.Incarnation]
		return isOwn && proof.Version > version
	})
}

// voidAmbiguousVote voids the proof of this directory's vote if another directory has one, since that file names no node.
func (d *Directory) voidAmbiguousVote() error {
	if count, err := d.Memory.CountVotes(); err != nil || count < 2 {
		return err
	}
	return d.Memory.VoidVote(d.Path)
}

// voidProofs voids the proofs of the data directory at path: its vote, the partitions that it has now, and ids.
func (d *Directory) voidProofs(path string, ids []placement.PartitionID) error {
	voided := &Directory{Options: d.Options, Path: path}
	listed, _ := voided.ListPartitions() // Another directory may be deleted or unmounted.
	for _, id := range slices.Concat(ids, listed) {
		replicaProof, copyProof, err := voided.openProofs(id)
		if err != nil {
			return err
		}
		replicaProof.StoreProof(replica.DiskProof{})
		copyProof.StoreProof(replica.DiskProof{})
	}
	return d.Memory.VoidVote(path)
}
