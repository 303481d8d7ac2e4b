package statemachine

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// BenchmarkTokenStorage needs -benchtime 1x. It compares the token table with the ordinary rows that unbounded payloads write.
func BenchmarkTokenStorage(b *testing.B) {
	for _, cacheBytes := range []int64{1 << 30, 32 << 20} {
		for _, isTimeBounded := range []bool{false, true} {
			b.Run(fmt.Sprintf("cache=%dMiB/table=%t", cacheBytes>>20, isTimeBounded), func(b *testing.B) {
				cache := store.NewCache(cacheBytes)
				m, _, err := Open(b.TempDir(), Options{Cache: cache})
				testutil.RequireNoError(b, err)
				measureTokenStorage(b, newDriver(b, m), isTimeBounded)
			})
		}
	}
}

// measureTokenStorage simulates two minutes of 22,000 tokens a second, with a retention of 40 s.
func measureTokenStorage(b *testing.B, d *driver, isTimeBounded bool) {
	const tickCount, tokensPerTick, tickInterval, ticksPerFlush = 1200, 2200, 100 * time.Millisecond, 40
	placeholder := strings.Repeat("#", 24)
	template, err := command.Compile(commandtest.SplitArguments("ONCE "+placeholder+" INCR counter"), command.Options{TokenRetention: 40 * time.Second})
	testutil.RequireNoError(b, err)
	token := template.Payload[strings.Index(string(template.Payload), placeholder):]
	execute := func(operation command.Operation) {
		if d.position.Timestamp++; isTimeBounded {
			operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(d.position.Timestamp), operation.Payload)
		}
		d.Execute(d.position, operation.Keys, operation.Payload, false)
	}
	start, sweepCount := testutil.GetCPUTime(b), 0
	for tick := range tickCount {
		for index := range tokensPerTick {
			binary.BigEndian.PutUint64(token, uint64(tick*tokensPerTick+index)*0x9e3779b97f4a7c15)
			execute(template)
		}
		for _, operation := range d.CollectExpired(d.position.Timestamp, allSlots, 2*tokensPerTick) {
			execute(operation)
			sweepCount++
		}
		d.position.Timestamp = d.position.Timestamp.Add(tickInterval)
		d.Checkpoint(d.position, nil)
		if d.waitUntilApplied(); tick%ticksPerFlush == ticksPerFlush-1 {
			flushAndWait(d.Machine)
		}
	}
	b.ReportMetric(float64(testutil.GetCPUTime(b)-start)/(tickCount*tokensPerTick), "cpu-ns/write")
	b.ReportMetric(float64(d.GetStoreStatistics().MemoryBytes)/(1<<20), "cached-MiB")
	b.ReportMetric(float64(sweepCount), "sweep-proposals")
}
