package machine

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/store"
)

const benchmarkKeyCount = 1_000_000

func openBenchmarkMachine(b *testing.B) *driver {
	cache := store.NewCache(512 << 20)
	defer cache.Close()
	m, _, err := Open(b.TempDir(), Options{LastSlot: 16383, Cache: cache})
	requireNoError(b, err)
	return newDriver(b, m)
}

// formatSet returns a SET of a value of 32 to 512 bytes that does not compress.
func formatSet(key uint64) string {
	var value strings.Builder
	for size := 32 + rand.IntN(481); value.Len() < size; {
		fmt.Fprintf(&value, "%x", rand.Uint64())
	}
	return fmt.Sprintf("SET booking:%d %s", key, value.String())
}

func (d *driver) preloadKeys(formatLine func(key uint64) string) {
	for key := range uint64(benchmarkKeyCount) {
		d.executeOperation(compileLine(d.t, formatLine(key)))
		if key%1000 == 999 {
			d.Checkpoint(d.position, nil)
		}
	}
	flushAndWait(d.Machine)
}

// BenchmarkFullLoad paces a replica at 30,000 writes and 11,000 reads a second. One iteration is a
// status interval of 2 ms. Commands are prefetched 100 ms before they run, and the machine is
// checkpointed every 20 ms, swept every 100 ms and flushed every 5 s. Use -benchtime=5000x.
func BenchmarkFullLoad(b *testing.B) {
	const writesPerTick, readsPerTick, prefetchTicks = 60, 22, 50
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, benchmarkKeyCount-1)
	for _, distribution := range []struct {
		name    string
		drawKey func() uint64
	}{{"uniform", func() uint64 { return rand.Uint64N(benchmarkKeyCount) }}, {"zipf", zipf.Uint64}} {
		b.Run(distribution.name, func(b *testing.B) {
			d := openBenchmarkMachine(b)
			d.preloadKeys(formatSet)
			ticks := make([][]command.Operation, b.N+prefetchTicks)
			for tick := range b.N {
				for index := range writesPerTick + readsPerTick {
					line := fmt.Sprintf("GET booking:%d", distribution.drawKey())
					if index < writesPerTick {
						line = formatSet(distribution.drawKey())
					}
					ticks[tick] = append(ticks[tick], compileLine(b, line))
				}
			}
			var loopTime time.Duration
			var tickTimes []time.Duration
			ticker, startCPU := time.NewTicker(2*time.Millisecond), disktest.GetCPUTime(b)
			b.ResetTimer()
			for tick := range ticks {
				<-ticker.C
				start := time.Now()
				for _, operation := range ticks[tick] {
					d.Prefetch(operation.Payload)
				}
				if tick >= prefetchTicks {
					d.runTick(tick, ticks[tick-prefetchTicks])
				}
				tickTimes = append(tickTimes, time.Since(start))
				loopTime += tickTimes[tick]
			}
			slices.Sort(tickTimes)
			writeCount := float64(b.N * writesPerTick)
			b.ReportMetric(float64((disktest.GetCPUTime(b)-startCPU).Microseconds())/writeCount, "cpu-µs/write")
			b.ReportMetric(float64(loopTime.Microseconds())/writeCount, "loop-µs/write")
			b.ReportMetric(float64(tickTimes[len(tickTimes)*99/100].Microseconds()), "p99-µs/tick")
		})
	}
}

func (d *driver) runTick(tick int, operations []command.Operation) {
	if tick%10 == 0 {
		d.Checkpoint(d.position, nil)
	}
	if tick%50 == 0 {
		d.SubmitRows()
	}
	if tick%2500 == 0 {
		d.Flush(func(order.Position) {})
	}
	for _, operation := range operations {
		if operation.Kind == command.KindWrite {
			d.executeOperation(operation)
		} else {
			d.Read(d.position.Timestamp, operation.Payload)
		}
	}
}

// BenchmarkSnapshotTransfer writes, receives and installs a snapshot of a million keys.
func BenchmarkSnapshotTransfer(b *testing.B) {
	source, target := openBenchmarkMachine(b), openBenchmarkMachine(b)
	source.preloadKeys(formatSet)
	snapshot := takeSnapshot(source.Machine)
	defer snapshot.Close()
	for b.Loop() {
		reader, writer := io.Pipe()
		go func() {
			_, err := snapshot.WriteTo(writer)
			writer.CloseWithError(err)
		}()
		staged, err := target.ReceiveSnapshot(reader)
		requireNoError(b, err)
		_, err = target.Install(staged)
		requireNoError(b, err)
	}
}

// BenchmarkSweepOverTombstones sweeps an expiry index from which a million entries were deleted,
// with the empty range remembered and with a scan from the start.
func BenchmarkSweepOverTombstones(b *testing.B) {
	d := openBenchmarkMachine(b)
	d.preloadKeys(func(key uint64) string { return fmt.Sprintf("SET hold:%d x EX 5000", key) })
	snapshot := takeSnapshot(d.Machine) // keeps compactions from dropping the tombstones
	defer snapshot.Close()
	d.preloadKeys(func(key uint64) string { return fmt.Sprintf("DEL hold:%d", key) })
	now := d.position.Timestamp.Add(24 * time.Hour)
	d.CollectExpired(now, 1000)
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			now = now.Add(100 * time.Millisecond)
			d.CollectExpired(now, 1000)
		}
	})
	b.Run("from-start", func(b *testing.B) {
		for b.Loop() {
			command.CollectExpired(state{d.Machine}, now, 1000)
		}
	})
}

// BenchmarkSeatMap reads 5,000 keys, half of which exist, from the overlay and from the store.
func BenchmarkSeatMap(b *testing.B) {
	d := openBenchmarkMachine(b)
	line := []string{"STALEGET"}
	for seat := range 5000 {
		if line = append(line, fmt.Sprintf("{show}:seat:%d", seat)); seat%2 == 0 {
			d.executeOperation(compileLine(b, fmt.Sprintf("SET {show}:seat:%d sold:%032d", seat, seat)))
		}
	}
	d.preloadKeys(formatSet)
	d.waitUntilApplied()
	payload := compileLine(b, strings.Join(line, " ")).Payload
	for _, source := range []string{"overlay", "store"} {
		b.Run(source, func(b *testing.B) {
			for b.Loop() {
				if source == "store" {
					d.overlay.dropRows()
				}
				d.Read(d.position.Timestamp, payload)
			}
		})
	}
}
