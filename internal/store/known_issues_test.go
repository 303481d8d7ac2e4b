package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestOverwrittenLongValuesReleaseTheirDiskSpace(t *testing.T) {
	const pollCount, pollInterval = 30, 100 * time.Millisecond
	s, _, err := Open(testDirectory, Options{FileSystem: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, s.Close()) }()
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	writes, longValue := make([]Write, 160), make([]byte, 1<<20)
	for index := range writes {
		writes[index] = Write{Key: formatKey(index), Value: []byte("short")}
		testutil.RequireNoError(t, loader.Add([]byte(formatKey(index)), longValue))
	}
	testutil.RequireNoError(t, loader.Finish(nil))
	testutil.RequireNoError(t, loader.Install())
	s.Apply(writes, nil)
	s.Flush()
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	knownissue.ExpectFailure(t, func() error {
		for range pollCount {
			g.scheduler.requestCheck() // as a flush does
			time.Sleep(pollInterval)
			if compactions := g.database.Metrics().Compact; compactions.Count+compactions.NumInProgress > 0 {
				return nil
			}
		}
		return fmt.Errorf("no compaction starts, although %d short rows take %d MiB", len(writes), g.database.Metrics().Total().TablesSize>>20)
	})
}
