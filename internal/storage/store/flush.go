package store

import (
	"errors"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

const (
	// maxUnflushedCount bounds the layers in memory, as does Cache.getUnflushedLimit.
	maxUnflushedCount                    = 1024
	minUnflushedBytes, maxUnflushedBytes = 2 << 20, 384 << 20
	// A flush waits for the merges while there are maxFileLayerCount layers in files.
	maxFileLayerCount = 256
	stallPollInterval = 10 * time.Millisecond
)

// boundUnflushedBatches flushes in the background from half of their bounds, so that the writer waits only at a bound,
// and only for the flush in progress.
func (g *generation) boundUnflushedBatches() {
	batchCount, byteCount := g.measureUnflushedBatches()
	fillRatio := max(float64(batchCount)/maxUnflushedCount, float64(byteCount)/float64(g.store.options.Cache.getUnflushedLimit()))
	if fillRatio < 0.5 {
		return
	}
	if g.flushPacer.endPacing(); fillRatio >= 1 {
		g.flushMutex.Lock()
	} else if !g.flushMutex.TryLock() {
		return
	}
	g.referenceCount.Add(1)
	g.store.background.Go(func() {
		defer g.releaseReference()
		defer g.flushMutex.Unlock()
		g.store.stopOnError(g.flushBatchesLocked())
	})
}

// flushBatches merges the layers in memory into one in files.
func (g *generation) flushBatches() error {
	g.flushMutex.Lock()
	defer g.flushMutex.Unlock()
	return g.flushBatchesLocked()
}

func (g *generation) flushBatchesLocked() error {
	g.viewMutex.Lock()
	layers, batches := g.view.getMemoryLayers(), g.unflushed
	g.viewMutex.Unlock()
	if len(batches) == 0 {
		return nil
	}
	for g.getView().fileLayerCount >= maxFileLayerCount && g.hasRunningMerge() {
		time.Sleep(stallPollInterval)
	}
	writer := g.files.NewWriter(true)
	defer writer.Close()
	var err error
	g.flushPacer.stepStartTime = time.Now()
	merger := sortedrun.NewMerger(layers, nil, nil)
	for err == nil && merger.Advance() {
		if g.flushPacer.countRow(); merger.Row.HasEffect() {
			err = writer.AddRow(&merger.Row)
		}
	}
	if err := errors.Join(err, merger.Close()); err != nil {
		return err
	}
	return g.appendFileLayer(writer, len(batches), batches[len(batches)-1].header)
}

// appendFileLayer replaces the first flushedCount layers in memory by the rows of writer. It needs flushMutex.
func (g *generation) appendFileLayer(writer *sortedrun.FileWriter, flushedCount int, header []byte) error {
	layer, err := writer.GetLayer()
	if err != nil {
		return err
	}
	defer layer.ReleaseReference()
	g.store.stateMutex.Lock()
	defer g.store.stateMutex.Unlock()
	layers := g.getView().getFileLayers()
	if !layer.IsEmpty() {
		layers = append(slices.Clip(layers), layer)
	}
	g.commitLayersLocked(layers, flushedCount, header)
	g.merges.flushedBytes.Add(sortedrun.MeasureLayers(layer).FileBytes)
	g.startMergesLocked()
	return nil
}

func (s *fileStore) Flush() bool {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	g := s.acquireCurrent()
	if g == nil {
		return false
	}
	defer g.releaseReference()
	g.memory.Clear() // No batch has needed these chunks since the last flush.
	g.flushPacer.startPacing(time.Now())
	defer g.flushPacer.endPacing()
	s.stopOnError(g.flushBatches())
	s.chargeFileIndexes(g)
	return true
}
