package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// A copy over the existing files keeps their identities, but not the relations between their times. If it preserves
// modification times, those of the segments differ from their change times. Otherwise it modifies the sentinel.

// sentinelName is an empty file that the log never opens again, so its modification time is its birth time.
const sentinelName = "SENTINEL"

// isOverwritten reports whether another program has written the files since resetFileTimes.
func (l *Log) isOverwritten(segments []segmentFile) (bool, error) {
	if l.options.FileSystem != vfs.Default {
		return false, nil
	}
	for _, file := range segments {
		if times, err := diskfile.ReadTimes(l.getPath(file.getName())); err != nil || times.Modification != times.Change {
			return err == nil, err
		}
	}
	isModified, err := l.isSentinelModified()
	if errors.Is(err, fs.ErrNotExist) { // Release 05be01f4 has none.
		return false, l.replaceSentinel()
	}
	return isModified, err
}

func (l *Log) isSentinelModified() (bool, error) {
	times, err := diskfile.ReadTimes(l.getPath(sentinelName))
	return times.Modification != times.Birth, err
}

// replaceSentinel leaves none on a file system that gives a new file two different times.
func (l *Log) replaceSentinel() error {
	path := l.getPath(sentinelName)
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	isModified, err := l.isSentinelModified()
	if err = cmp.Or(err, file.Close()); err != nil || !isModified {
		return err
	}
	return os.Remove(path)
}

// resetFileTimes makes the present files the originals. The caller then syncs the directory.
func (l *Log) resetFileTimes(segments []segmentFile) error {
	if l.options.FileSystem != vfs.Default {
		return nil
	}
	for _, file := range segments {
		path := l.getPath(file.getName())
		if err := unix.Utimes(path, nil); err != nil { // That sets all times to one value, unlike os.Chtimes.
			return &fs.PathError{Op: "utimes", Path: path, Err: err}
		}
	}
	return l.replaceSentinel()
}
