package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// ErrNoData means that a replica has no store, or no checkpoint in it.
var ErrNoData = errors.New("the replica has no data")

// OpenSnapshot returns a snapshot of a store that no replica uses. The store stays locked until the snapshot is closed.
func (d *Directory) OpenSnapshot(id placement.PartitionID) (*statemachine.Snapshot, error) {
	fileSystem := d.GetFileSystem()
	if _, err := fileSystem.Stat(d.GetStoreDirectory(id)); err != nil { // statemachine.Open would create it.
		return nil, errors.Join(ErrNoData, err)
	}
	if _, err := fileSystem.Stat(d.getWrongRowsMarkerPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("the store of partition %d may have wrong rows", id), err)
	}
	opened, _, err := statemachine.Open(d.GetStoreDirectory(id), d.buildMachineOptions(id))
	if err != nil {
		return nil, err
	}
	snapshots := make(chan *statemachine.Snapshot, 1)
	opened.OpenView(statemachine.ViewOptions{}, func(snapshot *statemachine.Snapshot, _ error) { snapshots <- snapshot })
	if err := opened.Close(); err != nil {
		return nil, err
	}
	return <-snapshots, nil
}
