package store

import (
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

const stateFileName = "STATE"

// directoryState is the content of the state file.
type directoryState struct {
	// generation is the current generation, or 0 before the first one has its directory.
	generation generationNumber
	header     []byte
	layers     []sortedrun.LayerDescriptor // oldest first

	// Version 1 has pebbleBatchCount in place of header and layers. See migration.go.
	isPebble         bool
	pebbleBatchCount uint64
}

func newDirectoryState(generation generationNumber, header []byte, layers []*sortedrun.Layer) directoryState {
	state := directoryState{generation: generation, header: header}
	for _, layer := range layers {
		state.layers = append(state.layers, layer.GetDescriptor())
	}
	return state
}

func (s *directoryState) serializeFields(c *codec.Coder) {
	codec.Unsigned(c, &s.generation)
	if s.isPebble = c.ClusterVersion == 0; s.isPebble {
		codec.Unsigned(c, &s.pebbleBatchCount)
		return
	}
	codec.Bytes(c, &s.header)
	codec.Slice(c, &s.layers, sortedrun.SerializeDescriptor)
}

func (s *fileStore) writeState(state directoryState) error {
	if s.options.BeforeFlush != nil {
		s.options.BeforeFlush()
	}
	err := diskfile.Write(s.options.FileSystem, s.getPath(stateFileName), formats.StoreState, state.serializeFields)
	if err == nil {
		s.state = state
	}
	return err
}
