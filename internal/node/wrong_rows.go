package node

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// A halt for wrong rows is in the replica's log, which a move separates from the store. So that store has a marker file too.

const wrongRowsMarkerFormatVersion = 1

func (s *storage) getWrongRowsMarkerPath(id placement.PartitionID) string {
	return filepath.Join(s.getStoreDirectory(id), "wrong-rows")
}

func (s *storage) markWrongRows(id placement.PartitionID) error {
	return diskfile.Write(s.host.getFileSystem(), s.getWrongRowsMarkerPath(id), wrongRowsMarkerFormatVersion, func(*codec.Coder) {})
}

// quarantineWrongRows quarantines a marked store, which must be closed, if the shared log no longer has the records that halt it.
func (s *storage) quarantineWrongRows(id placement.PartitionID) error {
	if len(s.records[id]) > 0 {
		return nil
	}
	if _, err := s.host.getFileSystem().Stat(s.getWrongRowsMarkerPath(id)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.quarantineDirectory(s.getStoreDirectory(id), errors.New("its rows differed from those of the other replicas"))
}
