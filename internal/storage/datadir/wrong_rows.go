package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// A halt for wrong rows is in the replica's log, which a move separates from the store. So that store has a marker file too.

func (d *Directory) getWrongRowsMarkerPath(id placement.PartitionID) string {
	return filepath.Join(d.GetStoreDirectory(id), "wrong-rows")
}

// MarkWrongRows durably records that the rows of a partition's store differ from those of the other replicas.
func (d *Directory) MarkWrongRows(id placement.PartitionID) error {
	return diskfile.Write(d.GetFileSystem(), d.getWrongRowsMarkerPath(id), formats.WrongRowsMarker, func(*codec.Coder) {})
}

// QuarantineWrongRows quarantines a marked store, which must be closed, if the shared log no longer has the records that halt it.
func (d *Directory) QuarantineWrongRows(id placement.PartitionID) error {
	if len(d.records[id]) > 0 {
		return nil
	}
	if _, err := d.GetFileSystem().Stat(d.getWrongRowsMarkerPath(id)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.quarantineDirectory(d.GetStoreDirectory(id), errors.New("its rows differed from those of the other replicas"))
}
