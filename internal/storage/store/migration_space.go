package store

import (
	"errors"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// A sorted run adds at most about rowOverheadBytes to each row, and one part in blockOverheadDivisor for its blocks and trailers.
const rowOverheadBytes, blockOverheadDivisor = 4, 32

// MeasureMigration returns the free space that Open needs to migrate the store in directory from Pebble, or 0 if it has
// another format. It reads every row, and changes no file of an intact store. It uses FileSystem and OnFailure of options, which must be set.
func MeasureMigration(directory string, options Options) (byteCount uint64, _ error) {
	s := &fileStore{directory: directory, options: options, failure: failure{signal: make(chan struct{})}}
	if err := s.checkDamageFile(); err != nil {
		return 0, err
	}
	if _, err := diskfile.Read(options.FileSystem, s.getPath(stateFileName), formats.StoreState, s.state.serializeFields); err != nil || !s.state.isPebble {
		return 0, err
	}
	g := &generation{store: s, files: sortedrun.Directory{FileSystem: options.FileSystem, Path: s.getPath(s.state.generation.getName())}}
	database, _, err := g.openPebble(s.state.pebbleBatchCount)
	if err != nil {
		return 0, err
	}
	err = visitPebbleRows(database, func(row *sortedrun.Row) error {
		byteCount += uint64(len(row.Key) + len(row.Value) + rowOverheadBytes)
		return nil
	})
	return byteCount + byteCount/blockOverheadDivisor, errors.Join(err, database.Close())
}
