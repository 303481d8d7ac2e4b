package statemachine

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var (
	loadDirectory = flag.String("load.directory", "", "store of BenchmarkFullLoad, which later runs reuse (default: a temporary one)")
	loadKeyCount  = flag.Int("load.keys", 1_000_000, "keys that BenchmarkFullLoad preloads")
	loadCacheMiB  = flag.Int64("load.cache", 3072, "cache size of the benchmarks in MiB")
	loadTheta     = flag.Float64("load.theta", 0.6, "Zipf exponent of BenchmarkFullLoad, below 1; 0 is uniform")
	loadSpeedup   = flag.Int("load.speedup", 1, "factor by which BenchmarkFullLoad shortens its ticks")
	loadDuration  = flag.Duration("load.duration", 20*time.Second, "duration of BenchmarkFullLoad before the speedup")
)

// The load of one replica in workloads/onsale.json. A tick is a status interval.
const (
	tickInterval                               = 2 * time.Millisecond
	writesPerTick, readsPerTick                = 60, 22
	prefetchTicks, checkpointTicks, sweepTicks = 50, 10, 50
	flushTicks                                 = 2000
)

// loadGenerator compiles commands on values of 32 to 256 random bytes.
type loadGenerator struct {
	b           *testing.B
	randomBytes []byte
}

func newLoadGenerator(b *testing.B) *loadGenerator {
	g := &loadGenerator{b, make([]byte, 1<<16)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(g.randomBytes) // never fails
	return g
}

func (g *loadGenerator) compileCommand(name string, key int, rest ...[]byte) command.Operation {
	arguments := append([][]byte{[]byte(name), strconv.AppendInt([]byte("booking:"), int64(key), 10)}, rest...)
	operation, err := command.Compile(arguments, command.Options{})
	if err != nil {
		g.b.Fatal(err)
	}
	return operation
}

func (g *loadGenerator) drawValue() []byte {
	return g.randomBytes[rand.IntN(len(g.randomBytes)-256):][:32+rand.IntN(225)]
}

func (g *loadGenerator) compileSet(key int) command.Operation {
	return g.compileCommand("SET", key, g.drawValue())
}

// appendTick appends the commands of one tick. Of the writes, 60% are SET, 30% SET NX and 10% DEL.
func (g *loadGenerator) appendTick(operations []command.Operation) []command.Operation {
	for index := range writesPerTick + readsPerTick {
		key := int(float64(*loadKeyCount) * math.Pow(rand.Float64(), 1/(1-*loadTheta)))
		switch {
		case index >= writesPerTick:
			operations = append(operations, g.compileCommand("GET", key))
		case index%10 < 6:
			operations = append(operations, g.compileSet(key))
		case index%10 < 9:
			operations = append(operations, g.compileCommand("SET", key, g.drawValue(), []byte("NX")))
		default:
			operations = append(operations, g.compileCommand("DEL", key))
		}
	}
	return operations
}

func openLoadMachine(b *testing.B, directory string) *driver {
	cache := store.NewCache(*loadCacheMiB << 20)
	m, checkpoint, err := Open(directory, Options{Cache: cache})
	testutil.RequireNoError(b, err)
	d := newDriver(b, m)
	if d.position.IsBefore(checkpoint.Position) {
		d.position = checkpoint.Position
	}
	return d
}

func getResourceUsage(b *testing.B) (usage syscall.Rusage) {
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

// openPreloadedMachine stores -load.keys keys in directory unless it has keys, and reports the duration of its opening.
func openPreloadedMachine(b *testing.B, directory string, compileWrite func(key int) command.Operation) *driver {
	openTime := time.Now()
	d := openLoadMachine(b, directory)
	if d.GetKeyCount() == 0 {
		d.preloadKeys(*loadKeyCount, compileWrite)
		testutil.RequireNoError(b, d.Close())
		openTime = time.Now()
		d = openLoadMachine(b, directory)
	}
	b.ReportMetric(time.Since(openTime).Seconds(), "open-s")
	return d
}

// BenchmarkFullLoad restarts a preloaded replica and paces it at 30,000 writes and 11,000 reads a
// second. Commands are prefetched 100 ms before they run, and the machine is checkpointed every
// 20 ms, submits its rows every 100 ms and is flushed every 4 s. The CPU time excludes that of compiling commands.
// Use -benchtime=1x and the -load flags.
func BenchmarkFullLoad(b *testing.B) {
	directory, generator := cmp.Or(*loadDirectory, b.TempDir()), newLoadGenerator(b)
	d := openPreloadedMachine(b, directory, generator.compileSet)

	var prefetched [prefetchTicks + 1][]command.Operation
	var loopTime, generatorTime time.Duration
	tickTimes := make([]time.Duration, *loadDuration/tickInterval)
	startTime, startCPU, startUsage := time.Now(), testutil.GetCPUTime(b), getResourceUsage(b)
	for tick := range tickTimes {
		time.Sleep(time.Until(startTime.Add(time.Duration(tick) * tickInterval / time.Duration(*loadSpeedup))))
		generatorStart, newest := time.Now(), &prefetched[tick%len(prefetched)]
		*newest = generator.appendTick((*newest)[:0])
		loopStart := time.Now()
		for _, operation := range *newest {
			d.Prefetch(operation.Keys, operation.Payload)
		}
		d.runTick(tick, prefetched[(tick+1)%len(prefetched)])
		tickTimes[tick] = time.Since(loopStart)
		loopTime, generatorTime = loopTime+tickTimes[tick], generatorTime+loopStart.Sub(generatorStart)
	}
	flushAndWait(d.Machine)

	slices.Sort(tickTimes)
	writeCount := float64(len(tickTimes) * writesPerTick)
	b.ReportMetric(float64((testutil.GetCPUTime(b)-startCPU-generatorTime).Microseconds())/writeCount, "cpu-µs/write")
	b.ReportMetric(float64(loopTime.Microseconds())/writeCount, "loop-µs/write")
	b.ReportMetric(float64(tickTimes[len(tickTimes)*99/100].Microseconds()), "p99-µs/tick")
	b.ReportMetric(float64(tickTimes[len(tickTimes)*999/1000].Microseconds()), "p99.9-µs/tick")
	b.ReportMetric(float64(tickTimes[len(tickTimes)-1].Microseconds()), "max-µs/tick")
	reportDiskAndMemory(b, startUsage, writeCount)
}

func reportDiskAndMemory(b *testing.B, startUsage syscall.Rusage, writeCount float64) {
	usage := getResourceUsage(b)
	// These two have the units of Linux.
	b.ReportMetric(float64(usage.Oublock-startUsage.Oublock)*512/writeCount, "disk-B/write")
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
}

func (d *driver) runTick(tick int, operations []command.Operation) {
	if tick%checkpointTicks == 0 {
		d.Checkpoint(d.position, nil)
	}
	if tick%sweepTicks == 0 {
		d.SubmitRows()
	}
	if tick%flushTicks == 0 {
		d.Flush(func(order.Position) {})
	}
	for _, operation := range operations {
		if operation.Kind == command.KindWrite {
			d.executeOperation(operation)
		} else {
			d.Read(order.NewInstant(d.position.Timestamp), operation.Payload)
		}
	}
}
