package clock

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// serializeLegacyFile serializes the clock file of release 358d835. Its last field bounds how late that release's clock was.
func serializeLegacyFile(c *codec.Coder, delay *time.Duration) {
	codec.Unsigned(c, new(uint64))
	codec.Signed(c, new(order.Timestamp), 0)
	codec.Signed(c, delay, 0)
}

// LoadLegacyDelay reads order.Interval.LegacyDelay from path, if that exists. The peers supply the value of a
// damaged file. It must precede Run and the transport's Serve.
func (m *Monitor) LoadLegacyDelay(fileSystem vfs.FS, path string, logger *slog.Logger) error {
	var delay time.Duration
	err := readOptionalFile(fileSystem, path, formats.LegacyClockFile, logger, func(c *codec.Coder) { serializeLegacyFile(c, &delay) })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.estimator.legacyDelay = delay.Truncate(time.Millisecond)
	return err
}

// SaveLegacyDelay writes each higher delay that a peer reports to path, so that it outlasts the replacement of
// every node. It returns when ctx ends or a write fails.
func (m *Monitor) SaveLegacyDelay(ctx context.Context, fileSystem vfs.FS, path string) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.legacyDelayRaised:
		}
		delay := m.ReadInterval().LegacyDelay
		if err := diskfile.Write(fileSystem, path, formats.LegacyClockFile, func(c *codec.Coder) { serializeLegacyFile(c, &delay) }); err != nil {
			return fmt.Errorf("saving the clock file: %w", err)
		}
	}
}
