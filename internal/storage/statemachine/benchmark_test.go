package statemachine

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const benchmarkKeyCount = 1_000_000

func (d *driver) preloadKeys(keyCount int, compileWrite func(key int) command.Operation) {
	for key := range keyCount {
		d.executeOperation(compileWrite(key))
		if key%1000 == 999 {
			d.Checkpoint(d.position, nil)
		}
	}
	flushAndWait(d.Machine)
}

// BenchmarkSnapshotTransfer writes, receives and installs a snapshot of a million keys.
func BenchmarkSnapshotTransfer(b *testing.B) {
	source, target := openLoadMachine(b, b.TempDir()), openLoadMachine(b, b.TempDir())
	source.preloadKeys(benchmarkKeyCount, newLoadGenerator(b).compileSet)
	snapshot := takeSnapshot(source.Machine)
	defer snapshot.Close()
	for b.Loop() {
		reader, writer := io.Pipe()
		go func() {
			err := writeSnapshot(snapshot, writer)
			writer.CloseWithError(err)
		}()
		staged, err := target.ReceiveSnapshot(reader, nil)
		testutil.RequireNoError(b, err)
		_, err = target.Install(staged)
		testutil.RequireNoError(b, err)
	}
}

// BenchmarkSweepOverTombstones sweeps an expiry index from which a million entries were deleted,
// with the empty range remembered and with a scan from the start.
func BenchmarkSweepOverTombstones(b *testing.B) {
	d := openLoadMachine(b, b.TempDir())
	d.preloadKeys(benchmarkKeyCount, func(key int) command.Operation { return compileLine(b, fmt.Sprintf("SET hold:%d x EX 5000", key)) })
	snapshot := takeSnapshot(d.Machine) // keeps compactions from dropping the tombstones
	defer snapshot.Close()
	d.preloadKeys(benchmarkKeyCount, func(key int) command.Operation { return compileLine(b, fmt.Sprintf("DEL hold:%d", key)) })
	now := d.position.Timestamp.Add(24 * time.Hour)
	d.CollectExpired(now, allSlots, 1000)
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			now = now.Add(100 * time.Millisecond)
			d.CollectExpired(now, allSlots, 1000)
		}
	})
	b.Run("from-start", func(b *testing.B) {
		for b.Loop() {
			command.CollectExpired(state{d.Machine}, state{d.Machine}, now, 1000)
		}
	})
}

// BenchmarkSeatMap reads 5,000 keys, half of which exist, with an empty overlay. With -load.cache=1
// they come from disk.
func BenchmarkSeatMap(b *testing.B) {
	d := openLoadMachine(b, b.TempDir())
	line := []string{"STALEGET"}
	for seat := range 5000 {
		if line = append(line, fmt.Sprintf("{show}:seat:%d", seat)); seat%2 == 0 {
			d.executeOperation(compileLine(b, fmt.Sprintf("SET {show}:seat:%d sold:%032d", seat, seat)))
		}
	}
	d.preloadKeys(benchmarkKeyCount, newLoadGenerator(b).compileSet)
	d.waitUntilApplied()
	payload := compileLine(b, strings.Join(line, " ")).Payload
	for b.Loop() {
		d.overlay.dropRows()
		d.Read(order.NewInstant(d.position.Timestamp), payload)
	}
}

// BenchmarkHoldAndRelease executes two transactions of the booking flow on resident rows.
func BenchmarkHoldAndRelease(b *testing.B) {
	d := openLoadMachine(b, b.TempDir())
	d.requireReply("SET {e}stock 1000", "OK")
	hold := compileLines(b, "CHECK {e}stock GE 1", "CHECK {e}seat ABSENT", "DECR {e}stock", "SET {e}seat held EX 600", "ONEXPIRE {e}seat {e}stock 1")
	release := compileLines(b, "CHECK {e}seat EQ held", "DEL {e}seat", "INCR {e}stock")
	for index := 0; b.Loop(); index++ {
		d.executeOperation(hold)
		d.executeOperation(release)
		if index%256 == 0 {
			d.Checkpoint(d.position, nil)
		}
	}
}
