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
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// boundSaveInterval adds to the error that a wall clock can have after a restart without being refuted.
const boundSaveInterval = time.Minute

// LoadStartBound reads a lower bound of this process's start time from path, if that exists (rule T8). It must
// precede Run and the transport's Serve.
func (m *Monitor) LoadStartBound(fileSystem vfs.FS, path string, logger *slog.Logger) error {
	var bound order.Timestamp
	err := readOptionalFile(fileSystem, path, formats.TimeBoundFile, logger, func(c *codec.Coder) { codec.Signed(c, &bound, 0) })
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
		if err := diskfile.Write(fileSystem, path, formats.TimeBoundFile, func(c *codec.Coder) { codec.Signed(c, &now.Earliest, 0) }); err != nil {
			return fmt.Errorf("saving the time bound: %w", err)
		}
		delay = boundSaveInterval
	}
	return nil
}

// readOptionalFile treats a damaged file as absent.
func readOptionalFile(fileSystem vfs.FS, path string, format *formats.Format, logger *slog.Logger, decode func(*codec.Coder)) error {
	_, err := diskfile.Read(fileSystem, path, format, decode)
	if errors.Is(err, diskfile.ErrDamaged) {
		logger.Warn("ignoring a damaged clock file", "error", err)
		return nil
	}
	return err
}
