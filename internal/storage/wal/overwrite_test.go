package wal

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// overwriteFiles copies the matching files of source into those of destination, which keep their inodes.
func overwriteFiles(t *testing.T, source, destination, pattern string, preservesTimes bool) {
	paths, err := filepath.Glob(filepath.Join(source, pattern))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		target := filepath.Join(destination, filepath.Base(path))
		for times := (diskfile.Times{}); times.Modification == times.Birth; { // The kernel's clock for files is coarse.
			testutil.RequireNoError(t, os.WriteFile(target, content, 0o600))
			times, err = diskfile.ReadTimes(target)
			testutil.RequireNoError(t, err)
		}
		if preservesTimes {
			testutil.RequireNoError(t, os.Chtimes(target, time.Time{}, time.Now().Add(-time.Hour)))
		}
	}
}

func TestOverwrittenFilesMakeACopy(t *testing.T) {
	testutil.SkipIfShort(t)
	testutil.SkipWithoutBirthTimes(t)
	for name, test := range map[string]struct {
		pattern        string
		preservesTimes bool
	}{"cp -a": {"*", true}, "cp -r": {"*", false}, "rsync -a --inplace": {"*" + segmentSuffix, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, saved := t.TempDir(), filepath.Join(t.TempDir(), "wal")
			useLog(t, directory, false, rotateSegments)
			testutil.RequireNoError(t, os.CopyFS(saved, os.DirFS(directory)))
			useLog(t, directory, false, nil)

			overwriteFiles(t, saved, directory, test.pattern, test.preservesTimes)
			useLog(t, directory, true, nil)
			useLog(t, directory, true, func(l *Log) { testutil.RequireNoError(t, l.SetCopy(false)) })
			useLog(t, directory, false, nil)

			overwriteFiles(t, saved, directory, test.pattern, test.preservesTimes)
			testutil.RequireNoError(t, os.Remove(filepath.Join(directory, identityName)))
			useLog(t, directory, false, nil)
			useLog(t, directory, false, nil)
		})
	}
}
