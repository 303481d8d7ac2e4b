package clock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/diskfile"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/timer"
)

const (
	recordFormatVersion = 1
	// saveInterval bounds the age of the stored record. laggingSaveInterval applies while its maxLag
	// exceeds wallTolerance, so that a reduced bound soon reaches the disk.
	saveInterval        = 10 * time.Second
	laggingSaveInterval = time.Second
)

// clockRecord is the part of a protocol clock that survives a restart. The zero value means none.
type clockRecord struct {
	// generation counts the starts from wall clocks, at which no reachable site had a running clock.
	generation uint64
	// time is a past reading of the protocol clock, and so a lower bound of the true time.
	time order.Timestamp
	// maxLag is an upper bound of the true time minus the protocol clock.
	maxLag time.Duration
}

func codeRecord(c *codec.Coder, r *clockRecord, base order.Timestamp) {
	codec.Unsigned(c, &r.generation)
	codec.Signed(c, &r.time, base)
	codec.Signed(c, &r.maxLag, 0)
	if r.maxLag < 0 {
		c.Fail("negative clock lag %v", r.maxLag)
	}
}

func compareRecords(a, b clockRecord) int {
	return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.time, b.time))
}

// LoadRecord reads the clock's record from path, and ignores a damaged one. It must precede Run and
// the transport's Serve. IsSynchronized then stays false until SaveRecords has replaced the record.
func (m *Monitor) LoadRecord(path string, logger *slog.Logger) error {
	var stored clockRecord
	_, err := diskfile.Read(vfs.Default, path, recordFormatVersion, func(c *codec.Coder) { codeRecord(c, &stored, 0) })
	if errors.Is(err, diskfile.ErrDamaged) {
		logger.Warn("ignoring a damaged clock file", "error", err)
		stored, err = clockRecord{}, nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.estimator.clock.record, m.recordPath, m.isAwaitingSave = stored, path, true
	m.publishLagLocked()
	return err
}

// SaveRecords writes the running clock's record to LoadRecord's path, until ctx ends or a write fails.
func (m *Monitor) SaveRecords(ctx context.Context) error {
	select {
	case <-m.clockStarted:
	case <-ctx.Done():
		return nil
	}
	for {
		m.mutex.Lock()
		current := m.estimator.clock.getRecord(time.Since(m.startTime))
		m.mutex.Unlock()
		if err := diskfile.Write(vfs.Default, m.recordPath, recordFormatVersion, func(c *codec.Coder) { codeRecord(c, &current, 0) }); err != nil {
			return fmt.Errorf("saving the protocol clock: %w", err)
		}
		m.mutex.Lock()
		m.isAwaitingSave = false
		m.mutex.Unlock()
		interval := saveInterval
		if current.maxLag > wallTolerance {
			interval = laggingSaveInterval
		}
		if isCanceled := timer.SleepFor(ctx, interval) != nil; isCanceled {
			return nil
		}
	}
}
