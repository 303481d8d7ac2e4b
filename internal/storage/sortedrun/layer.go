package sortedrun

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Layer is an immutable sequence of runs with ascending keys. A new one has one reference.
type Layer struct {
	// filter is empty in a layer in files, whose runs have their own.
	filter keyFilter
	// groupFilter, unless it is empty, has the keys of the last layersPerGroup layers up to this one.
	groupFilter keyFilter
	runs        []*run
	// from hides the lower keys of the first run.
	from           []byte
	referenceCount atomic.Int32
}

func newLayer(runs []*run, from []byte) *Layer {
	l := &Layer{runs: slices.Clone(runs), from: bytes.Clone(from)}
	for _, r := range runs {
		r.layerCount.Add(1)
	}
	l.AddReference()
	return l
}

// NewEmptyLayer returns a layer without rows.
func NewEmptyLayer() *Layer { return newLayer(nil, nil) }

// AddReference needs an existing reference.
func (l *Layer) AddReference() { l.referenceCount.Add(1) }

// ReleaseReference frees, with the last reference, the runs that no other layer has.
func (l *Layer) ReleaseReference() {
	if l.referenceCount.Add(-1) == 0 {
		for _, r := range l.runs {
			r.releaseReference()
		}
	}
}

// IsEmpty reports whether the layer has no row.
func (l *Layer) IsEmpty() bool { return len(l.runs) == 0 }

func (l *Layer) isInMemory() bool { return len(l.filter) > 0 }

// clampKey returns the higher of key and l.from.
func (l *Layer) clampKey(key []byte) []byte {
	if bytes.Compare(key, l.from) < 0 {
		return l.from
	}
	return key
}

// skipRunsBelow returns the runs that have a key of at least from.
func (l *Layer) skipRunsBelow(from []byte) []*run {
	return l.runs[sort.Search(len(l.runs), func(index int) bool { return bytes.Compare(l.runs[index].lastKey, from) >= 0 }):]
}

// OmitKeysBelow returns a new layer with the rows whose keys are at least from.
func (l *Layer) OmitKeysBelow(from []byte) *Layer {
	return newLayer(l.skipRunsBelow(from), l.clampKey(from))
}

// ListFirstKeys returns the distinct first keys of the runs of layers, sorted. None is nil.
func ListFirstKeys(layers []*Layer) (keys [][]byte) {
	for _, l := range layers {
		for _, r := range l.runs {
			keys = append(keys, append([]byte{}, r.getFirstKey()...))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// Sizes measures the files of layers.
type Sizes struct {
	FileBytes int64
	// GarbageBytes estimates the tombstones, and the versions that the rows replace, which may be in older layers.
	GarbageBytes int64
	// IndexBytes is the memory of the fences and filters.
	IndexBytes int64
}

// MeasureLayers needs layers in files.
func MeasureLayers(layers ...*Layer) (sizes Sizes) {
	for _, l := range layers {
		for _, r := range l.runs {
			sizes.FileBytes += r.file.trailer.getEnd()
			sizes.GarbageBytes += int64(r.garbageBytes)
			sizes.IndexBytes += int64(r.countIndexBytes() + r.getFilter().getSize())
		}
	}
	return sizes
}

// LimitFilters frees the filters of layers in files, in their order, until their IndexBytes are at most limitBytes or none remains.
func LimitFilters(layers []*Layer, limitBytes int64) {
	excessBytes := MeasureLayers(layers...).IndexBytes - limitBytes
	for _, l := range layers {
		for _, r := range l.runs {
			if excessBytes <= 0 {
				return
			}
			excessBytes -= int64(r.getFilter().getSize())
			r.liveFilter.Store(nil)
		}
	}
}

// LayerDescriptor identifies a layer in files, and their content.
type LayerDescriptor struct {
	from  []byte
	files []fileDescriptor
}

// SerializeDescriptor serializes a LayerDescriptor.
func SerializeDescriptor(c *codec.Coder, d *LayerDescriptor) {
	codec.Bytes(c, &d.from)
	codec.Slice(c, &d.files, func(c *codec.Coder, file *fileDescriptor) {
		codec.Unsigned(c, &file.number)
		codec.Unsigned(c, &file.trailer.offset)
		codec.Unsigned(c, &file.trailer.size)
		codec.Unsigned(c, &file.checksumSeed)
	})
}

// GetDescriptor needs a layer in files.
func (l *Layer) GetDescriptor() LayerDescriptor {
	d := LayerDescriptor{from: l.from}
	for _, r := range l.runs {
		d.files = append(d.files, r.file.fileDescriptor)
	}
	return d
}
