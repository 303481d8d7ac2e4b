package store

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var recoverySeedCount = flag.Uint64("recovery.seeds", 3, "number of seeds of TestStoreMatchesMapAcrossPowerLossesInstallationsAndCacheSizes")

// recoveryModel applies each operation to a store and to a map.
type recoveryModel struct {
	t      *testing.T
	random *rand.Rand
	disk   *disktest.Disk
	store  *fileStore
	// states has the rows after each batch. The header of a batch is its index.
	states       []map[string]string
	durableIndex int
}

func TestStoreMatchesMapAcrossPowerLossesInstallationsAndCacheSizes(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &recoveryModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: disktest.New(seed), states: []map[string]string{{}}}
			for range 25 {
				m.openStore()
				m.runUntilPowerLoss()
			}
		})
	}
}

func (m *recoveryModel) getRows() map[string]string { return m.states[len(m.states)-1] }
func (m *recoveryModel) buildHeader() []byte        { return fmt.Append(nil, len(m.states)-1) }

// openStore uses a cache that drops its fingerprints, evicts rows or holds all, and may return during the warm-up.
func (m *recoveryModel) openStore() {
	cache := NewCache([]int64{1, 128 << 10, 512 << 10, 64 << 20}[m.random.IntN(4)])
	if m.random.IntN(2) == 0 {
		cache.warmUpDeadline = time.Now()
	}
	s, header, err := Open(testDirectory, Options{FileSystem: m.disk, Cache: cache, IndexPrefix: indexPrefix})
	testutil.RequireNoError(m.t, err)
	recoveredIndex, _ := strconv.Atoi(string(header)) // The header of a new store is empty.
	if recoveredIndex < m.durableIndex {
		m.t.Fatalf("Open recovered batch %d, expected at least %d", recoveredIndex, m.durableIndex)
	}
	m.store, m.states, m.durableIndex = s.(*fileStore), m.states[:recoveredIndex+1], recoveredIndex
	m.requireRows(s, m.getRows())
}

func (m *recoveryModel) requireRows(scanner Scanner, expected map[string]string) {
	rowCount := 0
	scanner.Scan(nil, nil, func(key, value []byte) bool {
		if expectedValue, exists := expected[string(key)]; !exists || string(value) != expectedValue {
			m.t.Fatalf("Scan returned %.20q for key %q, expected %.20q (exists: %t)", value, key, expectedValue, exists)
		}
		rowCount++
		return true
	})
	if rowCount != len(expected) {
		m.t.Fatalf("Scan returned %d rows, expected %d", rowCount, len(expected))
	}
}

// runUntilPowerLoss replaces disk by its image before a random operation of the file system.
func (m *recoveryModel) runUntilPowerLoss() {
	disk, images := m.disk, make(chan *disktest.Disk, 1)
	failingStep, unsyncedPercent := 1+m.random.Int64N(600), 50*m.random.IntN(3)
	var step atomic.Int64
	disk.SetHook(func(errorfs.Op) error {
		if step.Add(1) == failingStep {
			images <- disk.Clone(unsyncedPercent)
		}
		return nil
	})
	snapshot, snapshotRows := m.store.NewSnapshot(), m.getRows()
	for step.Load() < failingStep {
		if isDurable := m.runOperation(); isDurable && step.Load() < failingStep {
			m.durableIndex = len(m.states) - 1
		}
		if m.checkPointReads(); m.random.IntN(20) == 0 {
			m.requireRows(snapshot, snapshotRows)
			snapshot.Close()
			snapshot, snapshotRows = m.store.NewSnapshot(), m.getRows()
		}
	}
	snapshot.Close()
	testutil.RequireNoError(m.t, m.store.Close())
	m.disk = <-images
}

func (m *recoveryModel) runOperation() (isDurable bool) {
	switch percentile := m.random.IntN(100); {
	case percentile < 1:
		m.installSnapshot()
	case percentile < 4:
		streamedStore{m.store}.Apply(m.drawBatch(), m.buildHeader())
	case percentile < 35:
		m.store.Flush()
	default:
		m.store.Apply(m.drawBatch(), m.buildHeader())
		return false
	}
	return true
}

// drawKey returns keys that are equal in their first 16 bytes, or differ only in trailing zeros, among others.
func (m *recoveryModel) drawKey() string {
	prefix := []string{"a", "b-prefix-of-over-16-bytes", string(indexPrefix), strings.Repeat("\xff", 16)}[m.random.IntN(4)]
	return prefix + strconv.Itoa(m.random.IntN(1+m.random.IntN(80))) + strings.Repeat("\x00", m.random.IntN(2))
}

// drawBatch returns sorted writes, and appends their result to states.
func (m *recoveryModel) drawBatch() (writes []Write) {
	stored, rows := m.getRows(), maps.Clone(m.getRows())
	for range m.random.IntN(30) {
		write := Write{Key: m.drawKey(), IsDeleted: m.random.IntN(5) < 2}
		_, isStored := stored[write.Key]
		_, exists := rows[write.Key]
		write.IsInsertion, write.IsOverwrite = !exists && !write.IsDeleted, isStored && m.random.IntN(4) == 0
		if delete(rows, write.Key); !write.IsDeleted {
			maxRepeatCount := []int{2, 10, 10, 100, 100, 500, 500, 5000}[m.random.IntN(8)]
			rows[write.Key] = strings.Repeat(fmt.Sprintf("%05d", len(m.states)), m.random.IntN(maxRepeatCount))
			write.Value = []byte(rows[write.Key])
		}
		writes = append(writes, write)
	}
	m.states = append(m.states, rows)
	return SortWrites(writes)
}

// installSnapshot loads the current rows, with further batches between them.
func (m *recoveryModel) installSnapshot() {
	loader, err := m.store.NewLoader()
	testutil.RequireNoError(m.t, err)
	defer loader.Discard()
	rows := m.getRows()
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if m.random.IntN(20) == 0 {
			testutil.RequireNoError(m.t, errors.Join(loader.AddChanges(m.drawBatch()), loader.(*fileLoader).flushChanges()))
		}
		testutil.RequireNoError(m.t, loader.Add([]byte(key), []byte(rows[key])))
	}
	testutil.RequireNoError(m.t, errors.Join(loader.AddChanges(m.drawBatch()), loader.Finish(m.buildHeader()), loader.Install()))
}

func (m *recoveryModel) checkPointReads() {
	keys := []string{m.drawKey(), m.drawKey(), m.drawKey(), m.drawKey(), m.drawKey(), m.drawKey()}
	checkValue := func(index int, value []byte, exists bool) bool {
		if expected, isExpected := m.getRows()[keys[index]]; exists != isExpected || string(value) != expected {
			m.t.Fatalf("key %q has value %.20q (exists: %t), expected %.20q (%t)", keys[index], value, exists, expected, isExpected)
		}
		return true
	}
	for index, key := range keys {
		value, exists := m.store.Get(key)
		checkValue(index, value, exists)
	}
	m.store.GetMany(keys, checkValue)
}
