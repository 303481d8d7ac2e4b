package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// generationNumber numbers the directories of a store, from 1.
type generationNumber uint64

func (n generationNumber) getName() string { return fmt.Sprintf("%s%06d", generationPrefix, n) }

// generation is one stack of layers. It stays open while it is current, being loaded or being read.
type generation struct {
	store          *fileStore
	number         generationNumber
	files          sortedrun.Directory
	memory         sortedrun.MemoryStack
	referenceCount atomic.Int64
	isObsolete     atomic.Bool // its directory is deleted when it closes
	isClosed       atomic.Bool

	// stopWorkers closes stop, which cancels the merges and ends the pacing of deletions.
	stop          <-chan struct{}
	stopWorkers   func()
	workers       sync.WaitGroup
	deletionMutex timer.Mutex
	deletionPacer pacer
	merges        mergeSet

	// flushMutex is held to add a layer in files. It is locked before the store's writeMutex and stateMutex.
	flushMutex sync.Mutex
	flushPacer flushPacer
	// viewMutex is locked last. A change of the layers in files also needs stateMutex.
	viewMutex sync.Mutex
	view      *view
	unflushed []unflushedBatch // parallel to the layers in memory
}

func (s *fileStore) newGeneration(number generationNumber) *generation {
	ctx, cancel := context.WithCancel(context.Background())
	g := &generation{store: s, number: number, stop: ctx.Done(), stopWorkers: cancel, view: newView(nil, 0)}
	g.files = sortedrun.Directory{FileSystem: s.options.FileSystem, Path: s.getPath(number.getName()), Descriptors: s.options.Cache.descriptors, OnUnused: g.deleteFile}
	g.deletionPacer.stop = g.stop
	g.referenceCount.Store(1)
	return g
}

// openLayers sets the view of a new generation.
func (g *generation) openLayers(descriptors []sortedrun.LayerDescriptor) (err error) {
	layers := make([]*sortedrun.Layer, len(descriptors))
	for index, descriptor := range descriptors {
		if layers[index], err = g.files.OpenLayer(descriptor); err != nil {
			return err
		}
	}
	g.view = newView(layers, len(layers))
	releaseLayers(layers)
	return nil
}

// getView returns no reference, so the caller may read no row.
func (g *generation) getView() *view {
	g.viewMutex.Lock()
	defer g.viewMutex.Unlock()
	return g.view
}

// commitLayersLocked replaces the layers in files, and the first flushedCount in memory, by fileLayers, which header describes.
// That is durable if STATE names the generation. It needs stateMutex.
func (g *generation) commitLayersLocked(fileLayers []*sortedrun.Layer, flushedCount int, header []byte) {
	if s := g.store; s.state.generation == g.number {
		s.stopOnError(s.writeState(newDirectoryState(g.number, header, fileLayers))) // before a replaced file is deleted
	}
	g.viewMutex.Lock()
	previous := g.view
	g.view = newView(slices.Concat(fileLayers, previous.getMemoryLayers()[flushedCount:]), len(fileLayers))
	g.unflushed = slices.Clone(g.unflushed[flushedCount:])
	g.viewMutex.Unlock()
	previous.releaseReference()
}

// deleteFile works in the background and is paced, because a file system may discard the freed blocks synchronously.
func (g *generation) deleteFile(path string, size int64) {
	if g.isClosed.Load() {
		return
	}
	g.workers.Go(func() {
		g.deletionMutex.Lock()
		defer g.deletionMutex.Unlock()
		if err := g.files.FileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			g.store.stopOnError(err)
		}
		g.deletionPacer.waitForBytes(size)
	})
}

func (g *generation) releaseReference() {
	if g.referenceCount.Add(-1) > 0 {
		return
	}
	g.stopWorkers()
	g.workers.Wait()
	g.isClosed.Store(true)
	g.view.releaseReference()
	s := g.store
	if g.isObsolete.Load() {
		s.stopOnError(s.options.FileSystem.RemoveAll(g.files.Path))
	}
	s.stopOnError(s.uncountGeneration())
}
