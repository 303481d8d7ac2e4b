package node

import (
	"errors"
	"math/rand/v2"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

// A stopped log that may be on two nodes has a copy marker on each, with the MinimumVersion of the fence under which it was
// copied and an ID of its own. The membership that ends this fence names one ID, and only that copy is kept. So an incarnation
// never runs twice, even if two machines have had one node's name.
// The proof of a copy is kept apart until then, so that it does not verify a restored disk that lacks the marker.

const copyMarkerFormatVersion = 1

type copyMarker struct {
	version membership.Version
	id      membership.LogCopyID
}

func (m *copyMarker) serializeFields(c *codec.Coder) {
	codec.Unsigned(c, &m.version)
	codec.Unsigned(c, &m.id)
}

func (s *storage) getCopyMarkerPath(id placement.PartitionID) string {
	return s.getStoreDirectory(id) + ".log-copy"
}

func (s *storage) writeCopyMarker(assignment *membership.Partition) error {
	marker := copyMarker{assignment.MinimumVersion, membership.LogCopyID(rand.Uint64() | 1)}
	return diskfile.Write(s.host.getFileSystem(), s.getCopyMarkerPath(assignment.ID), copyMarkerFormatVersion, marker.serializeFields)
}

func (s *storage) readCopyMarker(id placement.PartitionID) (marker copyMarker, exists bool, err error) {
	exists, err = diskfile.Read(s.host.getFileSystem(), s.getCopyMarkerPath(id), copyMarkerFormatVersion, marker.serializeFields)
	return marker, exists, err
}

// openProofs returns the proof that a replica starts with, and that of a marked log.
func (s *storage) openProofs(id placement.PartitionID) (replicaProof, copyProof *diskproof.File, err error) {
	if replicaProof, err = s.host.Memory.Open(s.getStoreDirectory(id)); err == nil {
		copyProof, err = s.host.Memory.Open(s.getCopyMarkerPath(id))
	}
	return replicaProof, copyProof, err
}

func (s *storage) hasFile(path string) bool {
	_, err := s.host.getFileSystem().Stat(path)
	return err == nil
}

func isCorruption(err error) bool {
	return errors.Is(err, diskfile.ErrDamaged) && !errors.Is(err, diskfile.ErrUnreadable)
}

// checkLogCopy reports whether there is an intact marked log. It deletes a damaged one, which another node's copy can replace.
func (s *storage) checkLogCopy(id placement.PartitionID) (isIntact bool, _ error) {
	if _, exists, err := s.readCopyMarker(id); isCorruption(err) {
		return false, s.deleteStoppedLog(id)
	} else if err != nil || !exists {
		return false, err
	}
	records, err := s.readStoppedLog(id)
	return len(records) > 0, err
}

// markLogCopy lets another node store the stopped log, and returns its proof.
func (s *storage) markLogCopy(assignment *membership.Partition) (proof replica.DiskProof, _ error) {
	replicaProof, copyProof, err := s.openProofs(assignment.ID)
	if err == nil && !s.hasFile(s.getCopyMarkerPath(assignment.ID)) {
		copyProof.StoreProof(replicaProof.LoadProof())
		err = s.writeCopyMarker(assignment)
	}
	if err != nil {
		return proof, err
	}
	replicaProof.StoreProof(replica.DiskProof{})
	return copyProof.LoadProof(), diskfile.SyncDirectory(s.host.getFileSystem(), s.directory) // A crash may have left the marker unsynced.
}

// writeLogCopy replaces the stopped log. A crash leaves neither records without a marker, nor an earlier log with one.
func (s *storage) writeLogCopy(assignment *membership.Partition, records [][]byte, proof replica.DiskProof) error {
	if err := s.deleteStoppedLog(assignment.ID); err != nil {
		return err
	}
	replicaProof, copyProof, err := s.openProofs(assignment.ID)
	if err != nil {
		return err
	}
	replicaProof.StoreProof(replica.DiskProof{})
	copyProof.StoreProof(proof)
	if err := s.writeCopyMarker(assignment); err != nil {
		return err
	}
	return s.writeStoppedLog(assignment.ID, records)
}

// resolveLogCopy makes a marked log the only one if the named node, this one, continues it, and deletes it if another may have.
func (s *storage) resolveLogCopy(assignment *membership.Partition, site knowledge.Site, name string) error {
	marker, exists, err := s.readCopyMarker(assignment.ID)
	isCorrupted := isCorruption(err)
	switch {
	case !isCorrupted && (err != nil || !exists):
		return err
	case isCorrupted || marker.version != assignment.MinimumVersion:
	case assignment.State == membership.StateFenced:
		return nil
	case assignment.Nodes[site] == name && assignment.LogCopy == marker.id:
		return s.activateLogCopy(assignment.ID)
	}
	return s.deleteStoppedLog(assignment.ID)
}

func (s *storage) activateLogCopy(id placement.PartitionID) error {
	replicaProof, copyProof, err := s.openProofs(id)
	if err != nil {
		return err
	}
	if proof := copyProof.LoadProof(); proof != (replica.DiskProof{}) {
		replicaProof.StoreProof(proof)
		copyProof.StoreProof(replica.DiskProof{}) // A restored disk would bring the marker back.
	}
	return s.deleteFile(s.getCopyMarkerPath(id))
}
