package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// This file replaces a damaged log or store with an empty one, which the replicas then fill from their peers.

// damagedSuffix ends the name of a quarantined directory.
const damagedSuffix = ".damaged"

// openOrReplace calls open again after it has quarantined a damaged directory.
func (d *Directory) openOrReplace(directory string, open func(directory string) error) error {
	err := open(directory)
	if !errors.Is(err, diskfile.ErrDamaged) {
		return err
	}
	if err := d.quarantineDirectory(directory, err); err != nil {
		return err
	}
	return open(directory)
}

// quarantineDirectory renames a damaged directory. Unreadable data may be intact, and an earlier quarantined copy may
// hold the only copy of a write, so it gives up neither unless CheckRedundancy succeeds.
func (d *Directory) quarantineDirectory(directory string, cause error) error {
	ids, err := d.ListPartitions()
	if err != nil {
		return err
	}
	if directory != d.getLogDirectory() {
		ids = slices.DeleteFunc(ids, func(id placement.PartitionID) bool { return d.GetStoreDirectory(id) != directory })
	}
	if err := d.CheckRedundancy(ids); err == nil {
		d.deleteQuarantinedCopies(directory)
	} else if errors.Is(cause, diskfile.ErrUnreadable) {
		return errors.Join(cause, err)
	}
	target := directory + damagedSuffix
	for number, copies := 2, d.listQuarantinedCopies(directory); slices.Contains(copies, target); number++ {
		target = fmt.Sprintf("%s.%d%s", directory, number, damagedSuffix)
	}
	d.Logger.Error("quarantining damaged data; it will be copied from peers", "moved_to", target, "error", cause)
	if err := d.GetFileSystem().Rename(directory, target); err != nil {
		return err
	}
	return diskfile.SyncDirectory(d.GetFileSystem(), d.Path)
}

func (d *Directory) listQuarantinedCopies(directory string) (paths []string) {
	names, _ := d.GetFileSystem().List(d.Path) // An unlisted copy is kept, because Rename replaces no directory.
	for _, name := range names {
		if path := d.GetFileSystem().PathJoin(d.Path, name); strings.HasPrefix(path, directory+".") && strings.HasSuffix(path, damagedSuffix) {
			paths = append(paths, path)
		}
	}
	return paths
}

// deleteQuarantinedCopies only logs a failure, because the damage itself can prevent the deletion.
func (d *Directory) deleteQuarantinedCopies(directory string) {
	for _, path := range d.listQuarantinedCopies(directory) {
		if err := d.GetFileSystem().RemoveAll(path); err != nil {
			d.Logger.Warn("cannot delete quarantined data", "error", err)
		}
	}
}

// DiscardLog closes the log and quarantines it.
func (d *Directory) DiscardLog(cause error) error {
	return errors.Join(d.Log.Close(), d.quarantineDirectory(d.getLogDirectory(), cause))
}
