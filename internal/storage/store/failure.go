package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/storage/tokentable"
)

const (
	// damageFileName records damage that a read or a compaction found, and that Open would not.
	damageFileName = "DAMAGED"
	// unreadableFileName is an empty file that records a failed read, which the next Open repeats.
	unreadableFileName = "UNREADABLE"
	// malformedFileName is an empty file that makes the next Open, and no later one, fail with ErrMalformedRow.
	malformedFileName = "MALFORMED"
)

// ErrMalformedRow is a diskfile.ErrUnreadable, which is quarantined only while a majority serves: a bug can cause it at every replica.
var ErrMalformedRow = fmt.Errorf("%w: a row with a valid checksum is missing or malformed", diskfile.ErrUnreadable)

// failure holds a store's first error, which is set before signal is closed.
type failure struct {
	once   sync.Once
	err    error
	signal chan struct{}
}

func (f *failure) getError() error {
	select {
	case <-f.signal:
		return f.err
	default:
		return nil
	}
}

func (s *fileStore) GetFailureSignal() <-chan struct{} { return s.failure.signal }

// stopOnError never returns if err is not nil.
func (s *fileStore) stopOnError(err error) {
	if err == nil {
		return
	}
	s.failure.once.Do(func() {
		s.failure.err = fmt.Errorf("store %s: %w", s.directory, s.recordDamage(err))
		close(s.failure.signal)
		if s.options.OnFailure == nil {
			panic(s.failure.err)
		}
		s.options.OnFailure(s.failure.err)
	})
	select {}
}

// StopOnMalformedRow fails the store for a defect that its user has found in the rows, and never returns.
func (s *fileStore) StopOnMalformedRow(cause error) {
	s.stopOnError(fmt.Errorf("%w: %w", ErrMalformedRow, cause))
}

func isDamage(err error) bool {
	return errors.Is(err, sortedrun.ErrCorrupted) || errors.Is(err, tokentable.ErrCorrupted) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// classifyDamage is recordDamage for a defect that every Open finds.
func classifyDamage(err error) error {
	if isDamage(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// recordDamage wraps an error that shows damage in ErrDamaged, and records it for the next Open.
func (s *fileStore) recordDamage(err error) error {
	if errors.Is(err, ErrMalformedRow) {
		return errors.Join(err, diskfile.Replace(s.options.FileSystem, s.getPath(malformedFileName), nil))
	}
	if err := diskfile.ClassifyReadError(err); errors.Is(err, diskfile.ErrUnreadable) {
		return errors.Join(err, diskfile.Replace(s.options.FileSystem, s.getPath(unreadableFileName), nil))
	}
	if !isDamage(err) {
		return err
	}
	cause := err.Error()
	writeErr := diskfile.Write(s.options.FileSystem, s.getPath(damageFileName), formats.DamageMarker, func(c *codec.Coder) { codec.String(c, &cause) })
	return errors.Join(fmt.Errorf("%w: %w", ErrDamaged, err), writeErr)
}

func (s *fileStore) checkDamageFile() error {
	var cause string
	exists, err := diskfile.Read(s.options.FileSystem, s.getPath(damageFileName), formats.DamageMarker, func(c *codec.Coder) { codec.String(c, &cause) })
	if exists && err == nil {
		return fmt.Errorf("%w: %s", ErrDamaged, cause)
	}
	return err
}

// consumeMalformedFile removes that file, so that a store which is not quarantined opens again, as for a corrected binary.
func (s *fileStore) consumeMalformedFile() error {
	path := s.getPath(malformedFileName)
	if _, err := s.options.FileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(s.options.FileSystem.Remove(path), ErrMalformedRow)
}

// recheckUnreadableFiles reads every file of the current generation if a read failed in an earlier run. That tells
// a transient error from a bad sector.
func (s *fileStore) recheckUnreadableFiles() error {
	fileSystem, directory := s.options.FileSystem, s.getPath(s.state.generation.getName())
	if _, err := fileSystem.Stat(s.getPath(unreadableFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The rest of Open reports a missing directory.
		return err
	}
	for _, name := range names {
		file, err := fileSystem.Open(fileSystem.PathJoin(directory, name))
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return fileSystem.Remove(s.getPath(unreadableFileName))
}
