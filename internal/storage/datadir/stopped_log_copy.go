package datadir

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

// A stopped log that may be on two nodes has a copy marker on each, with the MinimumVersion of the fence under which it was
// copied and an ID of its own. The membership that ends this fence names one ID, and only that copy is kept. So an incarnation
// never runs twice, even if two machines have had one node's name.
// The proof of a copy is kept apart until then, so that it does not verify a restored disk that lacks the marker.

type copyMarker struct {
	version membership.Version
	id      membership.LogCopyID
}

func (m *copyMarker) serializeFields(c *codec.Coder) {
	codec.Unsigned(c, &m.version)
	codec.Unsigned(c, &m.id)
}

func (d *Directory) getCopyMarkerPath(id placement.PartitionID) string {
	return d.GetStoreDirectory(id) + ".log-copy"
}

func (d *Directory) writeCopyMarker(assignment *membership.Partition) error {
	marker := copyMarker{assignment.MinimumVersion, membership.LogCopyID(rand.Uint64() | 1)}
	return diskfile.Write(d.GetFileSystem(), d.getCopyMarkerPath(assignment.ID), formats.CopyMarker, marker.serializeFields)
}

func (d *Directory) readCopyMarker(id placement.PartitionID) (marker copyMarker, exists bool, err error) {
	exists, err = diskfile.Read(d.GetFileSystem(), d.getCopyMarkerPath(id), formats.CopyMarker, marker.serializeFields)
	return marker, exists, err
}

// ReadLogCopyID returns zero if the stopped log of a partition has no copy marker.
func (d *Directory) ReadLogCopyID(id placement.PartitionID) (membership.LogCopyID, error) {
	marker, _, err := d.readCopyMarker(id)
	return marker.id, err
}

// openProofs returns the proof that a replica starts with, and that of a marked log.
func (d *Directory) openProofs(id placement.PartitionID) (replicaProof, copyProof *diskproof.File, err error) {
	if replicaProof, err = d.Memory.Open(d.GetStoreDirectory(id)); err == nil {
		copyProof, err = d.Memory.Open(d.getCopyMarkerPath(id))
	}
	return replicaProof, copyProof, err
}

// HasStoppedLog reports whether the stopped log of a partition exists, intact or not.
func (d *Directory) HasStoppedLog(id placement.PartitionID) bool {
	return d.hasFile(d.getStoppedLogPath(id))
}

// HasCopyMarker reports whether the stopped log of a partition may also be on another node.
func (d *Directory) HasCopyMarker(id placement.PartitionID) bool {
	return d.hasFile(d.getCopyMarkerPath(id))
}

func (d *Directory) hasFile(path string) bool {
	_, err := d.GetFileSystem().Stat(path)
	return err == nil
}

func isCorruption(err error) bool {
	return errors.Is(err, diskfile.ErrDamaged) && !errors.Is(err, diskfile.ErrUnreadable)
}

// CheckLogCopy reports whether there is an intact marked log. It deletes a damaged one, which another node's copy can replace.
func (d *Directory) CheckLogCopy(id placement.PartitionID) (isIntact bool, _ error) {
	if _, exists, err := d.readCopyMarker(id); isCorruption(err) {
		return false, d.deleteStoppedLog(id)
	} else if err != nil || !exists {
		return false, err
	}
	records, err := d.ReadStoppedLog(id)
	return len(records) > 0, err
}

// MarkLogCopy lets another node store the stopped log, and returns its proof.
func (d *Directory) MarkLogCopy(assignment *membership.Partition) (proof replica.DiskProof, _ error) {
	replicaProof, copyProof, err := d.openProofs(assignment.ID)
	if err == nil && !d.HasCopyMarker(assignment.ID) {
		copyProof.StoreProof(replicaProof.LoadProof())
		err = d.writeCopyMarker(assignment)
	}
	if err != nil {
		return proof, err
	}
	replicaProof.StoreProof(replica.DiskProof{})
	return copyProof.LoadProof(), diskfile.SyncDirectory(d.GetFileSystem(), d.Path) // A crash may have left the marker unsynced.
}

// WriteLogCopy replaces the stopped log. A crash leaves neither records without a marker, nor an earlier log with one.
func (d *Directory) WriteLogCopy(assignment *membership.Partition, records [][]byte, proof replica.DiskProof) error {
	if err := d.deleteStoppedLog(assignment.ID); err != nil {
		return err
	}
	replicaProof, copyProof, err := d.openProofs(assignment.ID)
	if err != nil {
		return err
	}
	replicaProof.StoreProof(replica.DiskProof{})
	copyProof.StoreProof(proof)
	if err := d.writeCopyMarker(assignment); err != nil {
		return err
	}
	return d.writeStoppedLog(assignment.ID, records)
}

// ResolveLogCopy makes a marked log the only one if the named node, this one, continues it, and deletes it if another may have.
func (d *Directory) ResolveLogCopy(assignment *membership.Partition, site knowledge.Site, name string) error {
	marker, exists, err := d.readCopyMarker(assignment.ID)
	isCorrupted := isCorruption(err)
	switch {
	case !isCorrupted && (err != nil || !exists):
		return err
	case isCorrupted || marker.version != assignment.MinimumVersion:
	case assignment.State == membership.StateFenced:
		return nil
	case assignment.Nodes[site] == name && assignment.LogCopy == marker.id:
		return d.activateLogCopy(assignment.ID)
	}
	return d.deleteStoppedLog(assignment.ID)
}

func (d *Directory) activateLogCopy(id placement.PartitionID) error {
	replicaProof, copyProof, err := d.openProofs(id)
	if err != nil {
		return err
	}
	if proof := copyProof.LoadProof(); proof != (replica.DiskProof{}) {
		replicaProof.StoreProof(proof)
		copyProof.StoreProof(replica.DiskProof{}) // A restored disk would bring the marker back.
	}
	return d.deleteFile(d.getCopyMarkerPath(id))
}

// TrustStoppedLog records the statement in the log's proof, which moves with the log and ends at a reboot of its machine.
func (d *Directory) TrustStoppedLog(id placement.PartitionID, siteCount int) error {
	records, err := d.ReadStoppedLog(id)
	if err != nil || len(records) == 0 {
		return err
	}
	proofFile, copyProofFile, err := d.openProofs(id)
	if err != nil {
		return err
	}
	if d.HasCopyMarker(id) {
		proofFile = copyProofFile
	}
	proof, err := replica.TrustLog(records, siteCount, proofFile.LoadProof())
	if err != nil {
		return fmt.Errorf("trust the stopped replica of partition %d: %w", id, err)
	}
	proofFile.StoreProof(proof)
	return nil
}
