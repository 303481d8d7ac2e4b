package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/diskfile"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/store"
	"github.com/vurelia/onetrip/internal/wal"
)

const (
	layoutFormatVersion = 1
	// damagedSuffix marks a directory that was set aside. It is kept until the next damage of its kind.
	damagedSuffix = ".damaged"
)

// storage is a node's data directory.
type storage struct {
	directory  string
	logger     *slog.Logger
	lock       io.Closer
	cache      *store.Cache
	log        *wal.Log
	partitions map[placement.PartitionID]*partitionStorage
}

type partitionStorage struct {
	machine    *machine.Machine
	checkpoint machine.Checkpoint
	records    []replica.Record
}

// openStorage opens the log and the stores. It replaces a damaged one with an empty one, which the
// replica then fills from its peers.
func openStorage(cluster *config.Cluster, layout *placement.Map, self config.NodeID, logger *slog.Logger, onFailure func(error)) (*storage, error) {
	s := &storage{
		directory:  cluster.Nodes[self].DataDirectory,
		logger:     logger,
		cache:      store.NewCache(cluster.CacheBytes),
		partitions: map[placement.PartitionID]*partitionStorage{},
	}
	var err error
	if s.lock, err = diskfile.LockDirectory(vfs.Default, s.directory); err != nil {
		return nil, err
	}
	if err := s.checkLayout(describeLayout(cluster, layout, self)); err != nil {
		return nil, err
	}
	for _, id := range layout.GetPartitions(self) {
		opened := &partitionStorage{}
		s.partitions[id] = opened
		options := machine.Options{Cache: s.cache, OnFailure: onFailure}
		options.FirstSlot, options.LastSlot = layout.GetSlotRange(id)
		err := s.openOrReplace(filepath.Join(s.directory, fmt.Sprintf("partition-%d", id)), func(directory string) (err error) {
			opened.machine, opened.checkpoint, err = machine.Open(directory, options)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return s, s.openOrReplace(s.getLogDirectory(), func(directory string) (err error) {
		for _, opened := range s.partitions {
			opened.records = nil
		}
		s.log, err = wal.Open(directory, wal.Options{OnFailure: onFailure}, s.addRecord)
		return err
	})
}

func (s *storage) getLogDirectory() string { return filepath.Join(s.directory, "wal") }

func (s *storage) addRecord(id uint16, offset wal.Offset, record []byte) error {
	opened := s.partitions[placement.PartitionID(id)]
	if opened == nil {
		return fmt.Errorf("the log has records of partition %d, which the configuration does not place on this node", id)
	}
	opened.records = append(opened.records, replica.Record{Offset: replica.LogOffset(offset), Data: record})
	return nil
}

// describeLayout returns everything in the configuration that determines what a node's data means.
func describeLayout(cluster *config.Cluster, layout *placement.Map, self config.NodeID) string {
	return fmt.Sprintf("cluster %q, site %q of %q, partitions %v of %d", cluster.Name, cluster.Nodes[self].Site,
		cluster.GetSiteNames(knowledge.NewFullSiteSet(len(cluster.Sites))), layout.GetPartitions(self), layout.GetPartitionCount())
}

// checkLayout refuses a directory that was written for another layout, and records the layout otherwise.
func (s *storage) checkLayout(expected string) error {
	path := filepath.Join(s.directory, "layout")
	var stored string
	exists, err := diskfile.Read(vfs.Default, path, layoutFormatVersion, func(c *codec.Coder) { codec.String(c, &stored) })
	switch {
	case errors.Is(err, diskfile.ErrDamaged):
		s.logger.Warn("rewriting a damaged layout file", "error", err)
	case err != nil:
		return err
	case exists && stored != expected:
		return fmt.Errorf("%s holds the data of [%s], but the configuration describes [%s]", s.directory, stored, expected)
	case exists:
		return nil
	}
	return diskfile.Write(vfs.Default, path, layoutFormatVersion, func(c *codec.Coder) { codec.String(c, &expected) })
}

func (s *storage) openOrReplace(directory string, open func(directory string) error) error {
	err := open(directory)
	if !errors.Is(err, diskfile.ErrDamaged) {
		return err
	}
	if err := s.setAside(directory, err); err != nil {
		return err
	}
	return open(directory)
}

func (s *storage) setAside(directory string, cause error) error {
	s.logger.Error("setting damaged data aside; it will be copied from peers", "moved_to", directory+damagedSuffix, "error", cause)
	if err := os.RemoveAll(directory + damagedSuffix); err != nil {
		return err
	}
	if err := os.Rename(directory, directory+damagedSuffix); err != nil {
		return err
	}
	return diskfile.SyncDirectory(vfs.Default, s.directory)
}

// discardLog closes the log and sets it aside.
func (s *storage) discardLog(cause error) error {
	return errors.Join(s.log.Close(), s.setAside(s.getLogDirectory(), cause))
}

// classifyFailure marks the failures that a restart repairs.
func classifyFailure(err error) error {
	if errors.Is(err, diskfile.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrRepairable, err)
	}
	return fmt.Errorf("the node has stopped: %w", err)
}

func (s *storage) close() error {
	err := s.log.Close()
	for _, opened := range s.partitions {
		err = errors.Join(err, opened.machine.Close())
	}
	s.cache.Close()
	return errors.Join(err, s.lock.Close())
}
