package store

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var (
	bookingOrderCount = flag.Int("booking.orders", 1_000_000, "order records that BenchmarkBooking keeps")
	bookingCacheMiB   = flag.Int64("booking.cache", 3072, "cache size of BenchmarkBooking in MiB")
	bookingDuration   = flag.Duration("booking.duration", time.Minute, "duration of BenchmarkBooking before the speedup")
	bookingSpeedup    = flag.Int("booking.speedup", 8, "factor by which BenchmarkBooking shortens the interval of its batches")
)

// The rows of one share of workloads/booking.json, without tokens.
const (
	batchInterval                                                   = 40 * time.Millisecond
	commandsPerBatch, ordersPerBatch, seatsPerBatch, readsPerBatch  = 1200, 240, 1380, 92
	batchesPerFlush, batchesPerHold, batchesPerSale, showCount      = 200, 75, 500, 600
	orderSize, heldSeatSize, soldSeatSize, counterSize, indexPrefix = 192, 110, 30, 4, 'x'
)

// bookingRows generates the batches of BenchmarkBooking.
type bookingRows struct {
	writes []Write
	value  [orderSize]byte
}

func buildRecordKey(kind string, slot, number int) string {
	key := strconv.AppendInt(append(append(make([]byte, 0, 64), "k......{f4c5a32800:s}:"...), kind...), int64(number), 10)
	binary.BigEndian.PutUint16(key[1:], uint16(slot*7919%16384))
	binary.BigEndian.PutUint32(key[3:], uint32(xxhash.Sum64(key[7:])))
	return string(key)
}

func buildOrderKey(number int) string { return buildRecordKey("order:", number, number) }

// addWrite sets key to size bytes, or deletes it if size is 0.
func (r *bookingRows) addWrite(key string, size int) {
	r.writes = append(r.writes, Write{Key: key, Value: r.value[:size], IsDeleted: size == 0})
}

// addSeats writes the seats that were held in one batch, age batches later.
func (r *bookingRows) addSeats(heldBatch, age int) {
	for seat := heldBatch * seatsPerBatch; seat >= 0 && seat < (heldBatch+1)*seatsPerBatch; seat++ {
		hold := seat * 2 / 5
		show, isSold, isFirstSeat := hold%showCount, hold%11 < 6, hold != (seat-1)*2/5
		key := buildRecordKey("seat:", show, seat)
		indexKey := string(binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), indexPrefix), uint64(1<<40+hold/14))) + key
		switch {
		case age == 0:
			r.addWrite(key, heldSeatSize)
			r.addWrite(indexKey, 1)
		case age == batchesPerHold && isSold:
			r.addWrite(key, soldSeatSize)
			r.addWrite(indexKey, 0)
		case age == batchesPerHold:
			r.addWrite(key, 0)
			r.addWrite(indexKey, 0)
		case isSold:
			r.addWrite(key, 0)
		}
		if isFirstSeat && age == 0 {
			r.addWrite(buildRecordKey("available:", show, show), counterSize)
			r.addWrite(buildRecordKey("customer:", show, hold), counterSize)
		} else if isFirstSeat && age == batchesPerSale {
			r.addWrite(buildRecordKey("customer:", show, hold), 0)
		}
	}
}

func (r *bookingRows) buildBatch(batch int) {
	r.writes = r.writes[:0]
	for _, age := range []int{0, batchesPerHold, batchesPerSale} {
		r.addSeats(batch-age, age)
	}
	for number := batch * ordersPerBatch; number < (batch+1)*ordersPerBatch; number++ {
		r.addWrite(buildOrderKey(number), 0)
		r.addWrite(buildOrderKey(*bookingOrderCount+number), orderSize)
	}
}

// listMisses returns the sorted keys that the batch's commands and reads of orders do not find in memory.
func (r *bookingRows) listMisses(s Store, batch int) (keys []string) {
	var key, value []byte
	lookUpKey := func(name string) {
		var isKnown bool
		key = append(key[:0], name...)
		if value, _, isKnown = s.GetResident(value[:0], key); !isKnown {
			keys = append(keys, name)
		}
	}
	for _, write := range r.writes {
		if write.Key[0] != indexPrefix {
			lookUpKey(write.Key)
		}
	}
	for range readsPerBatch {
		lookUpKey(buildOrderKey(batch*ordersPerBatch + int(float64(*bookingOrderCount)*(1-math.Pow(rand.Float64(), 2.5)))))
	}
	slices.Sort(keys)
	return keys
}

// BenchmarkBooking reports the CPU time of the store for each write command of the booking workload: sorting, the
// row table, reads from disk, flushes and compactions. Use -benchtime=1x and the -booking flags.
func BenchmarkBooking(b *testing.B) {
	cache := NewCache(*bookingCacheMiB << 20)
	s, _, err := Open(b.TempDir(), Options{Cache: cache, IndexPrefix: indexPrefix})
	testutil.RequireNoError(b, err)
	var rows bookingRows
	for number := range *bookingOrderCount {
		if rows.addWrite(buildOrderKey(number), orderSize); len(rows.writes) == 10_000 || number+1 == *bookingOrderCount {
			s.Apply(rows.writes, nil)
			rows.writes = rows.writes[:0]
		}
	}
	var generatorTime time.Duration
	batchCount, missCount := int(*bookingDuration/batchInterval), 0
	startTime, startCPU := time.Now(), testutil.GetCPUTime(b)
	for batch := range batchCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(batch) * batchInterval / time.Duration(*bookingSpeedup))))
		generatorStart := time.Now()
		rows.buildBatch(batch)
		var misses []string
		if !s.IsResident() {
			misses = rows.listMisses(s, batch)
		}
		generatorTime += time.Since(generatorStart)
		for group := range slices.Chunk(misses, 1+len(misses)/4) {
			s.GetMany(group, func(int, []byte, bool) bool { missCount++; return true })
		}
		s.Apply(SortWrites(rows.writes), nil)
		if (batch+1)%batchesPerFlush == 0 {
			s.Flush()
		}
	}
	commandCount := float64(batchCount * commandsPerBatch)
	b.ReportMetric(float64((testutil.GetCPUTime(b)-startCPU-generatorTime).Microseconds())/commandCount, "cpu-µs/write")
	b.ReportMetric(float64(missCount)/commandCount, "misses/write")
	b.ReportMetric(float64(sortedrun.MeasureLayers(s.(*fileStore).current.getView().getFileLayers()...).FileBytes>>20), "disk-MiB")
	testutil.RequireNoError(b, s.Close())
}
