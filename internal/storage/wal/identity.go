package wal

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// The identity file has the diskfile.Identity of each segment file, so a copy of the log contradicts it. The log works
// the same either way. A log without the file, as of release 482090b or earlier, counts as an original.

const (
	identityName = "IDENTITY"
)

// IdentityReader is implemented by an Options.FileSystem whose files have identities.
type IdentityReader interface {
	ReadIdentity(path string) (diskfile.Identity, error)
}

type segmentIdentity struct {
	id       segmentNumber // of the segmentFile
	identity diskfile.Identity
}

// identityRecord is the content of the identity file.
type identityRecord struct {
	mutex sync.Mutex
	// isCopy outlives the copied segments.
	isCopy   bool
	segments []segmentIdentity
}

func (r *identityRecord) serializeFields(c *codec.Coder) {
	codec.Bool(c, &r.isCopy)
	codec.Slice(c, &r.segments, func(c *codec.Coder, s *segmentIdentity) {
		codec.Unsigned(c, &s.id)
		codec.Unsigned(c, &s.identity.Inode)
		codec.Signed(c, &s.identity.BirthTime, 0)
		codec.Unsigned(c, &s.identity.Volume)
	})
}

// IsCopy reports whether any Open since the last SetCopy has found a segment that is not the file which the log created and wrote.
// Otherwise it returns the argument of that SetCopy.
func (l *Log) IsCopy() bool {
	l.identities.mutex.Lock()
	defer l.identities.mutex.Unlock()
	return l.identities.isCopy
}

// SetCopy durably sets the result of IsCopy.
func (l *Log) SetCopy(isCopy bool) error {
	l.identities.mutex.Lock()
	defer l.identities.mutex.Unlock()
	if !isCopy {
		var files []segmentFile
		for _, s := range l.identities.segments {
			files = append(files, segmentFile{id: s.id})
		}
		if err := l.resetFileTimes(files); err != nil {
			return err
		}
	}
	l.identities.isCopy = isCopy
	return l.writeIdentities()
}

func (l *Log) writeIdentities() error {
	return diskfile.Write(l.options.FileSystem, l.getPath(identityName), formats.LogIdentity, l.identities.serializeFields)
}

// loadIdentities precedes the first write to files. It takes a corrupted file for that of a copy, since it may have said so.
func (l *Log) loadIdentities(files []segmentFile) error {
	exists, err := diskfile.Read(l.options.FileSystem, l.getPath(identityName), formats.LogIdentity, l.identities.serializeFields)
	switch {
	case errors.Is(err, ErrDamaged) && !errors.Is(err, diskfile.ErrUnreadable):
		l.identities.segments = nil
		return l.SetCopy(true)
	case err != nil || l.identities.isCopy:
		return err
	case !exists:
		return l.resetFileTimes(files)
	}
	if isOverwritten, err := l.isOverwritten(files); !isOverwritten {
		return err
	}
	return l.SetCopy(true)
}

// updateIdentities compares the files of a durable manifest with the record, and makes it list exactly those.
func (l *Log) updateIdentities(files []segmentFile) error {
	record := &l.identities
	record.mutex.Lock()
	defer record.mutex.Unlock()
	recorded := map[segmentNumber]diskfile.Identity{}
	for _, s := range record.segments {
		recorded[s.id] = s.identity
	}
	var current []segmentIdentity
	for _, file := range files {
		identity, err := l.readIdentity(l.getPath(file.getName()))
		if err != nil {
			return err
		}
		if identity != (diskfile.Identity{}) {
			expected, isRecorded := recorded[file.id]
			record.isCopy = record.isCopy || isRecorded && identity != expected
			current = append(current, segmentIdentity{file.id, identity})
		}
	}
	isChanged := len(current) != len(recorded) || slices.ContainsFunc(current, func(s segmentIdentity) bool { return s.identity != recorded[s.id] })
	if record.segments = current; !isChanged { // Recycling only reorders the files.
		return nil
	}
	return l.writeIdentities()
}

func (l *Log) readIdentity(path string) (diskfile.Identity, error) {
	if reader, hasIdentities := l.options.FileSystem.(IdentityReader); hasIdentities {
		return reader.ReadIdentity(path)
	} else if l.options.FileSystem == vfs.Default {
		return diskfile.ReadIdentity(path)
	}
	return diskfile.Identity{}, nil
}
