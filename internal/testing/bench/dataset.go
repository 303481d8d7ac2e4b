package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	maxPrefixSize = 64
	maxKeySize    = maxPrefixSize + 32
	// A value starts with four 32-bit fields: the tag of its run, its key, its ValueID and a checksum.
	// The rest is a range of the filler that those fields select.
	valueHeaderSize = 16
	fillerOffsets   = 1 << 20
)

// dataset names the keys of a run, and encodes and validates their self-describing values.
type dataset struct {
	// Registers outlive a run if the next one reuses their prefix. Counters and stock always start anew.
	registerPrefix, runPrefix string
	runTag, preloadTag        uint32
	minimumSize, maximumSize  int
	filler                    []byte
	// Of generatorCount generators, this one writes the values FirstWrittenValue + generatorIndex + n * generatorCount.
	generatorIndex, generatorCount uint32
	writtenValueCount              atomic.Uint32
	// knownValues holds the ValueID of each register's latest reply, the operand of the next IFEQ.
	knownValues []atomic.Uint32
	// preloadedOrderCount is the key_count of a booking workload, whose registers are order records, or else 0.
	preloadedOrderCount int
}

func newDataset(load *workload.Workload, reusedPrefix string, runID uint64) *dataset {
	d := &dataset{
		runPrefix:      fmt.Sprintf("%010x", runID>>24),
		runTag:         uint32(runID),
		generatorCount: 1,
		minimumSize:    max(load.ValueBytes[0], valueHeaderSize),
		maximumSize:    max(load.ValueBytes[1], valueHeaderSize),
		filler:         make([]byte, fillerOffsets+workload.MaxValueSize),
	}
	if load.Booking != nil {
		d.preloadedOrderCount = load.KeyCount
	} else {
		d.knownValues = make([]atomic.Uint32, load.KeyCount)
	}
	if d.registerPrefix = reusedPrefix; reusedPrefix == "" {
		d.registerPrefix = d.runPrefix
	}
	// A preload with other value sizes has another tag, so its values count as those of an earlier run.
	d.preloadTag = uint32(xxhash.Sum64String(fmt.Sprint(d.registerPrefix, load.ValueBytes)))
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.filler) // never fails
	return d
}

func (d *dataset) allocateValueID() history.ValueID {
	return history.FirstWrittenValue + history.ValueID(d.generatorIndex+(d.writtenValueCount.Add(1)-1)*d.generatorCount)
}

// isUnwritten reports whether id is one of this generator's that it has not allocated.
func (d *dataset) isUnwritten(id history.ValueID) bool {
	offset := uint32(id - history.FirstWrittenValue)
	return id >= history.FirstWrittenValue && offset%d.generatorCount == d.generatorIndex && offset/d.generatorCount >= d.writtenValueCount.Load()
}

func (d *dataset) appendKey(buffer []byte, key history.Key) []byte {
	if d.preloadedOrderCount > 0 {
		return d.appendOrderKey(buffer, key.Index)
	}
	prefix := d.runPrefix
	if key.Space == workload.SpaceRegister {
		prefix = d.registerPrefix
	}
	buffer = append(append(buffer, prefix...), ':', "rcs"[key.Space], ':')
	return strconv.AppendUint(buffer, uint64(key.Index), 10)
}

func (d *dataset) appendOrderKey(buffer []byte, index workload.KeyIndex) []byte {
	prefix := d.runPrefix
	if int(index) < d.preloadedOrderCount {
		prefix = d.registerPrefix
	}
	buffer = strconv.AppendUint(append(append(append(buffer, '{'), prefix...), ":o"...), uint64(index/workload.OrderBlockSize), 10)
	return strconv.AppendUint(append(buffer, "}:order:"...), uint64(index%workload.OrderBlockSize), 10)
}

func (d *dataset) appendValue(buffer []byte, key workload.KeyIndex, id history.ValueID) []byte {
	start, tag := len(buffer), d.runTag
	if id == history.ValuePreloaded {
		tag = d.preloadTag
	}
	for _, field := range [...]uint32{tag, uint32(key), uint32(id)} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	hash := xxhash.Sum64(buffer[start:])
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(hash))
	return append(buffer, d.getFiller(hash, d.getValueSize(hash))...)
}

func (d *dataset) getValueSize(hash uint64) int {
	return d.minimumSize + int(hash>>32)%(d.maximumSize-d.minimumSize+1)
}

func (d *dataset) getFiller(hash uint64, valueSize int) []byte {
	return d.filler[hash%fillerOffsets:][:valueSize-valueHeaderSize]
}

// identifyValue returns the ValueID of a value that was read from key, or why no write stored it there.
func (d *dataset) identifyValue(key workload.KeyIndex, value []byte) (history.ValueID, error) {
	if len(value) < valueHeaderSize || len(value) > workload.MaxValueSize {
		return 0, errors.New("the value has an impossible size")
	}
	getField := func(index int) uint32 { return binary.LittleEndian.Uint32(value[4*index:]) }
	tag, owner, id := getField(0), workload.KeyIndex(getField(1)), history.ValueID(getField(2))
	hash := xxhash.Sum64(value[:valueHeaderSize-4])
	switch {
	case getField(3) != uint32(hash) || !bytes.Equal(value[valueHeaderSize:], d.getFiller(hash, len(value))):
		return 0, errors.New("the value is corrupt")
	case owner != key:
		return 0, fmt.Errorf("the value belongs to key %d", owner)
	case tag != d.runTag && tag != d.preloadTag:
		if d.registerPrefix == d.runPrefix {
			return 0, errors.New("the value belongs to another run")
		}
		return history.ValueEarlierRun, nil
	case len(value) != d.getValueSize(hash):
		return 0, errors.New("the value is truncated")
	case d.isUnwritten(id):
		return 0, errors.New("the value was never written")
	}
	return id, nil
}
