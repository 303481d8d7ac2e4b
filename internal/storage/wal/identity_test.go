package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// useLog opens the log in directory on real files, checks IsCopy, runs operation unless it is nil, and closes the log.
func useLog(t *testing.T, directory string, expectsCopy bool, operation func(*Log)) {
	t.Helper()
	l, _, err := openLog(directory, buildOptions(nil))
	testutil.RequireNoError(t, err)
	if l.IsCopy() != expectsCopy {
		t.Errorf("IsCopy is %t; expected %t", l.IsCopy(), expectsCopy)
	}
	if operation != nil {
		operation(l)
	}
	testutil.RequireNoError(t, l.Close())
}

func rotateSegments(l *Log) {
	for range 4 {
		l.Release(0, appendAndWait(l, 0, int(8*l.options.maxSegmentSize)).offset+1)
		waitUntilReclaimed(l)
	}
}

func TestOnlyCopiedSegmentsMakeACopy(t *testing.T) {
	testutil.SkipIfShort(t)
	testutil.SkipWithoutBirthTimes(t)
	copyDirectory := func(t *testing.T, source, destination string) {
		testutil.RequireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	}
	renameDirectory := func(t *testing.T, source, destination string) {
		testutil.RequireNoError(t, os.Rename(source, destination))
	}
	for name, test := range map[string]struct {
		install     func(t *testing.T, source, destination string)
		expectsCopy bool
	}{
		"renamed": {renameDirectory, false},
		"copied":  {copyDirectory, true},
		"one segment replaced, as by rsync": {func(t *testing.T, source, destination string) {
			renameDirectory(t, source, destination)
			copyDirectory(t, destination, source)
			paths, _ := filepath.Glob(filepath.Join(source, "*"+segmentSuffix))
			newest := paths[len(paths)-1]
			testutil.RequireNoError(t, os.Rename(newest, filepath.Join(destination, filepath.Base(newest))))
		}, true},
		"copied without an identity file": {func(t *testing.T, source, destination string) {
			testutil.RequireNoError(t, os.Remove(filepath.Join(source, identityName)))
			copyDirectory(t, source, destination)
		}, false},
		"corrupted identity file": {func(t *testing.T, source, destination string) {
			testutil.RequireNoError(t, os.Truncate(filepath.Join(source, identityName), 8))
			renameDirectory(t, source, destination)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, destination := t.TempDir(), filepath.Join(t.TempDir(), "wal")
			useLog(t, source, false, rotateSegments)
			test.install(t, source, destination)
			useLog(t, destination, test.expectsCopy, nil)
			useLog(t, destination, test.expectsCopy, func(l *Log) { testutil.RequireNoError(t, l.SetCopy(false)) })
			useLog(t, destination, false, nil)
		})
	}
}
