package datadir

import (
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/changestore"
)

const changesName = "changes"

// openChanges sets Changes, or deletes its files if change_retention is unset.
func (d *Directory) openChanges(cluster *config.Cluster) (err error) {
	directory := filepath.Join(d.Path, changesName)
	if cluster.ChangeRetention == 0 {
		return d.GetFileSystem().RemoveAll(directory)
	}
	d.Changes, err = changestore.Open(changestore.Options{
		FileSystem: d.GetFileSystem(), Directory: directory, Retention: cluster.ChangeRetention, Logger: d.Logger,
		DecodeSlots: func(metadata []byte) slotmap.Table {
			if summary, err := replica.DecodeCheckpointSummary(metadata, len(cluster.Sites)); err == nil && summary.Ownership != nil {
				return summary.Ownership.Table
			}
			return nil
		},
	})
	return err
}
