package clock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	boundFileVersion = 1
	// boundSaveInterval adds to the error that a wall clock can have after a restart without being refuted.
	boundSaveInterval = time.Minute
)

// LoadStartBound reads a lower bound of this process's start time from path, if that exists (rule T8). It must
// precede Run and the transport's Serve.
func (m *Monitor) LoadStartBound(fileSystem vfs.FS, path string, logger *slog.Logger) error {
	var bound order.Timestamp
	err := readOptionalFile(fileSystem, path, boundFileVersion, logger, func(c *codec.Coder) { codec.Signed(c, &bound, 0) })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.estimator.interval.startBound = time.Duration(bound)
	return err
}

// SaveStartBound periodically writes the lower end of a closed interval to path. It returns when ctx ends or a write fails.
func (m *Monitor) SaveStartBound(ctx context.Context, fileSystem vfs.FS, path string) error {
	for delay := probeInterval; timer.SleepFor(ctx, delay) == nil; {
		now := m.ReadInterval()
		if delay = probeInterval; !now.IsClosed() {
			continue
		}
		if err := diskfile.Write(fileSystem, path, boundFileVersion, func(c *codec.Coder) { codec.Signed(c, &now.Earliest, 0) }); err != nil {
			return fmt.Errorf("saving the time bound: %w", err)
		}
		delay = boundSaveInterval
	}
	return nil
}

// readOptionalFile treats a damaged file as absent.
func readOptionalFile(fileSystem vfs.FS, path string, version uint8, logger *slog.Logger, decode func(*codec.Coder)) error {
	_, err := diskfile.Read(fileSystem, path, version, decode)
	if errors.Is(err, diskfile.ErrDamaged) {
		logger.Warn("ignoring a damaged clock file", "error", err)
		return nil
	}
	return err
}
