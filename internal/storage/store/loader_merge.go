package store

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// mergeFanIn layers of one tier are merged into one layer of the next.
const mergeFanIn = 4

var errMergeCancelled = errors.New("the merge was cancelled")

// changeLayers holds the changes of a snapshot until they are ingested. A layer is the sorted tables of one writer.
// It becomes a sublevel of level 0, which each read probes and of which each iterator holds a block. Background merges
// therefore keep the number of layers logarithmic in the size of the changes.
type changeLayers struct {
	generation  *generation
	tiers       []*layerTier // newest first
	writerCount int
	isCancelled atomic.Bool
}

// layerTier has fewer than 2*mergeFanIn layers, oldest first.
type layerTier struct {
	layers []*tableWriter
	// output is not nil while the first mergeFanIn layers are merged into it.
	output *tableWriter
	result chan error
}

func (c *changeLayers) newWriter() *tableWriter {
	c.writerCount++
	return &tableWriter{generation: c.generation, batchNumber: c.writerCount}
}

func (c *changeLayers) appendLayer(tierIndex int, layer *tableWriter) {
	if tierIndex == len(c.tiers) {
		c.tiers = append(c.tiers, &layerTier{result: make(chan error, 1)})
	}
	c.tiers[tierIndex].layers = append(c.tiers[tierIndex].layers, layer)
}

// addRuns writes runs as the newest layer. It waits only for the merge of a full tier.
func (c *changeLayers) addRuns(runs []*run) error {
	writer := c.newWriter()
	if err := errors.Join(writer.addRuns(runs), writer.closeTable()); err != nil {
		return err
	}
	c.appendLayer(0, writer)
	for index := 0; index < len(c.tiers); index++ { // collectMerge may append a tier.
		tier := c.tiers[index]
		if len(tier.result) > 0 || len(tier.layers) == 2*mergeFanIn {
			if err := c.collectMerge(index); err != nil {
				return err
			}
		}
		if tier.output == nil && len(tier.layers) >= mergeFanIn {
			inputs, output := tier.layers[:mergeFanIn], c.newWriter()
			tier.output = output
			go func() { tier.result <- c.mergeLayers(inputs, output) }()
		}
	}
	return nil
}

// collectMerge waits for the merge of a tier, if it has one, and replaces its inputs by its output.
func (c *changeLayers) collectMerge(tierIndex int) error {
	tier := c.tiers[tierIndex]
	if tier.output == nil {
		return nil
	}
	output, err := tier.output, <-tier.result
	if tier.output = nil; errors.Is(err, errMergeCancelled) {
		return nil
	} else if err != nil {
		return err
	}
	tier.layers = tier.layers[mergeFanIn:]
	c.appendLayer(tierIndex+1, output)
	return nil
}

// stopMerges cancels the running merges, and returns the layers, oldest first.
func (c *changeLayers) stopMerges() (layers []*tableWriter, err error) {
	c.isCancelled.Store(true)
	for index := 0; index < len(c.tiers); index++ { // collectMerge may append a tier.
		err = errors.Join(err, c.collectMerge(index))
		layers = append(c.tiers[index].layers, layers...)
	}
	return layers, err
}

// mergeLayers deletes the tables of inputs, or those of output if it returns errMergeCancelled.
func (c *changeLayers) mergeLayers(inputs []*tableWriter, output *tableWriter) error {
	fileSystem := c.generation.store.options.FileSystem
	readers := make([]*layerReader, len(inputs))
	for index, input := range inputs {
		readers[index] = &layerReader{fileSystem: fileSystem, paths: input.paths}
	}
	isComplete, err := c.copyNewestRows(readers, output)
	for _, reader := range readers {
		err = errors.Join(err, reader.closeTable())
	}
	if err = errors.Join(err, output.closeTable()); err != nil {
		return err
	}
	obsolete := inputs
	if !isComplete {
		obsolete, err = []*tableWriter{output}, errMergeCancelled
	}
	for _, layer := range obsolete {
		for _, path := range layer.paths {
			if err := fileSystem.Remove(path); err != nil {
				return err
			}
		}
	}
	return err
}

// copyNewestRows keeps the tombstones, which apply to older layers and to the snapshot's rows.
func (c *changeLayers) copyNewestRows(readers []*layerReader, output *tableWriter) (isComplete bool, err error) {
	var lastKey []byte // equals the key of a reader that has not started
	for !c.isCancelled.Load() {
		var first *layerReader
		for _, reader := range readers {
			if bytes.Equal(reader.key, lastKey) {
				if err := reader.readNextRow(); err != nil {
					return false, err
				}
			}
			if reader.key != nil && (first == nil || bytes.Compare(reader.key, first.key) <= 0) {
				first = reader
			}
		}
		if first == nil {
			return true, nil
		}
		if err := output.addRow(first.key, first.value, first.exists); err != nil {
			return false, err
		}
		lastKey = append(lastKey[:0], first.key...)
	}
	return false, nil
}

// layerReader reads the rows and tombstones of a layer in order, with one open table.
type layerReader struct {
	fileSystem vfs.FS
	paths      []string // of the remaining tables
	table      *sstable.Reader
	iterator   sstable.Iterator

	key, value []byte // key is nil before the first row and after the last
	exists     bool
}

func (r *layerReader) readNextRow() error {
	if r.iterator != nil {
		if row := r.iterator.Next(); row != nil {
			return r.setRow(row.K, row.Value)
		}
	}
	r.key = nil
	if err := r.closeTable(); err != nil || len(r.paths) == 0 {
		return err
	}
	if err := r.openNextTable(); err != nil {
		return err
	}
	if row := r.iterator.First(); row != nil {
		return r.setRow(row.K, row.Value)
	}
	return r.iterator.Error() // No table is empty.
}

func (r *layerReader) setRow(key pebble.InternalKey, getValue func(buffer []byte) ([]byte, bool, error)) (err error) {
	r.key, r.exists = key.UserKey, key.Kind() != pebble.InternalKeyKindDelete
	r.value, _, err = getValue(nil)
	return err
}

func (r *layerReader) openNextTable() error {
	file, err := r.fileSystem.Open(r.paths[0])
	if err != nil {
		return err
	}
	r.paths = r.paths[1:]
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		r.table, err = sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	r.iterator, err = r.table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	return err
}

// closeTable also returns the error that ended the iteration.
func (r *layerReader) closeTable() (err error) {
	if r.iterator != nil {
		err = errors.Join(r.iterator.Error(), r.iterator.Close())
	}
	if r.table != nil {
		err = errors.Join(err, r.table.Close())
	}
	r.table, r.iterator = nil, nil
	return err
}
