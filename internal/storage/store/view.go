package store

import (
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// view is the rows of a generation at one time. It is immutable, and retains its layers until its last reference is released.
type view struct {
	// layers, oldest first, has fileLayerCount layers in files, and then one in memory for each later batch.
	layers         []*sortedrun.Layer
	fileLayerCount int
	referenceCount atomic.Int32
}

func newView(layers []*sortedrun.Layer, fileLayerCount int) *view {
	for _, layer := range layers {
		layer.AddReference()
	}
	v := &view{layers: layers, fileLayerCount: fileLayerCount}
	v.referenceCount.Store(1)
	return v
}

func (v *view) getFileLayers() []*sortedrun.Layer   { return v.layers[:v.fileLayerCount] }
func (v *view) getMemoryLayers() []*sortedrun.Layer { return v.layers[v.fileLayerCount:] }

func (v *view) releaseReference() {
	if v.referenceCount.Add(-1) == 0 {
		releaseLayers(v.layers)
	}
}

func releaseLayers(layers []*sortedrun.Layer) {
	for _, layer := range layers {
		layer.ReleaseReference()
	}
}

// fileSnapshot implements Snapshot. It has a reference to a view and one to its generation.
type fileSnapshot struct {
	*view
	generation *generation
}

// acquireSnapshot returns the current rows. Their generation is nil after Close.
func (s *fileStore) acquireSnapshot() fileSnapshot {
	g := s.acquireCurrent()
	if g == nil {
		return fileSnapshot{}
	}
	g.viewMutex.Lock()
	defer g.viewMutex.Unlock()
	g.view.referenceCount.Add(1)
	return fileSnapshot{g.view, g}
}

func (s *fileStore) NewSnapshot() Snapshot { return s.acquireSnapshot() }

// Close implements Snapshot.
func (s fileSnapshot) Close() {
	s.releaseReference()
	s.generation.releaseReference()
}
