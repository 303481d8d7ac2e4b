package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	testDirectory = "/node/partition"
	modelKeyCount = 6
)

func getPosition(index int) order.Position {
	if index == 0 {
		return order.Position{}
	}
	return order.Position{Epoch: 1, Timestamp: order.Timestamp(index)}
}

func formatMetadata(index int) []byte {
	if index == 0 {
		return nil
	}
	return []byte(strconv.Itoa(index))
}

// proposal deletes its key, or appends its own index to the value, so that a lost, repeated or
// reordered execution changes the result.
type proposal struct {
	key      string
	isDelete bool
}

// history is a partition's proposals. The one at position index is history[index-1].
type history []proposal

func (h history) executeProposal(m *Machine, index int) {
	s, p := m.beginExecution(getPosition(index)), h[index-1]
	value, exists := s.Get([]byte(p.key))
	switch {
	case !p.isDelete:
		s.Set([]byte(p.key), fmt.Appendf(bytes.Clone(value), "%d,", index))
		if !exists {
			s.AddKeyCount(1)
		}
	case exists:
		s.Delete([]byte(p.key))
		s.AddKeyCount(-1)
	}
}

// computeRows is the model: a map to which the included proposals are applied in position order.
func (h history) computeRows(isIncluded func(index int) bool) map[string]string {
	rows := map[string]string{}
	for offset, p := range h {
		switch {
		case !isIncluded(offset + 1):
		case p.isDelete:
			delete(rows, p.key)
		default:
			rows[p.key] += fmt.Sprintf("%d,", offset+1)
		}
	}
	return rows
}

func (h history) checkRows(t rapid.TB, description string, scan func(from, to []byte, visit func(key, value []byte) bool), keyCount int64, index int) {
	t.Helper()
	expected := h.computeRows(func(other int) bool { return other <= index })
	for _, bounds := range [][2]string{{"a", "z"}, {"b", "e"}} {
		var actualRows, expectedRows []string
		scan([]byte(bounds[0]), []byte(bounds[1]), func(key, value []byte) bool {
			actualRows = append(actualRows, string(key)+"="+string(value))
			return true
		})
		for _, key := range slices.Sorted(maps.Keys(expected)) {
			if key >= bounds[0] && key < bounds[1] {
				expectedRows = append(expectedRows, key+"="+expected[key])
			}
		}
		if !slices.Equal(actualRows, expectedRows) || keyCount != int64(len(expected)) {
			t.Fatalf("%s at %d has %q and key count %d, expected %q and %d", description, index, actualRows, keyCount, expectedRows, len(expected))
		}
	}
}

// memoryLimits has the sizes of the store's cache and of the overlay's.
type memoryLimits struct {
	cacheBytes    int64
	rowCacheBytes int
}

var (
	// With smallLimits, nearly every row is evicted at once; with largeLimits, none is.
	smallLimits = memoryLimits{1, 1}
	largeLimits = memoryLimits{8 << 20, 1 << 20}
)

func openMachine(t rapid.TB, disk *disktest.Disk, limits memoryLimits) (*Machine, Checkpoint) {
	t.Helper()
	cache := store.NewCache(limits.cacheBytes)
	m, checkpoint, err := Open(testDirectory, Options{FileSystem: disk, Cache: cache, RowCacheBytes: limits.rowCacheBytes})
	testutil.RequireNoError(t, err)
	return m, checkpoint
}

func takeSnapshot(m *Machine) *Snapshot {
	snapshots := make(chan *Snapshot, 1)
	m.OpenView(ViewOptions{}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
	return <-snapshots
}

func flushAndWait(m *Machine) order.Position {
	positions := make(chan order.Position, 1)
	m.Flush(func(position order.Position) { positions <- position })
	return <-positions
}

// exportState returns the snapshot stream and the digest of a replica that executed in position order.
func (h history) exportState(t rapid.TB, index int) ([]byte, uint64) {
	m, _ := openMachine(t, disktest.New(0), largeLimits)
	for executed := 1; executed <= index; executed++ {
		h.executeProposal(m, executed)
	}
	m.Checkpoint(getPosition(index), formatMetadata(index))
	snapshot := takeSnapshot(m)
	testutil.RequireNoError(t, m.Close())
	defer snapshot.Close()
	var stream bytes.Buffer
	err := writeSnapshot(snapshot, &stream)
	testutil.RequireNoError(t, err)
	return stream.Bytes(), computeDigest(snapshot)
}

// checkRecovery opens disk, and requires an exact checkpoint at or above durableIndex.
func (h history) checkRecovery(t rapid.TB, disk *disktest.Disk, limits memoryLimits, durableIndex int) (*Machine, int) {
	t.Helper()
	m, checkpoint := openMachine(t, disk, limits)
	index := int(checkpoint.Position.Timestamp)
	if index < durableIndex || !bytes.Equal(checkpoint.Metadata, formatMetadata(index)) {
		t.Fatalf("recovered position %d with metadata %q, but %d was durable", index, checkpoint.Metadata, durableIndex)
	}
	h.checkRows(t, "recovered store", state{m}.Scan, m.GetKeyCount(), index)
	return m, index
}

type snapshotResult struct {
	snapshot *Snapshot
	err      error
}

// replica drives a Machine with random actions, and compares it with the model.
type replica struct {
	history         history
	disk            *disktest.Disk
	machine         *Machine
	limits          memoryLimits
	checkpointIndex int
	durableIndex    int
	isExecuted      map[int]bool // above checkpointIndex
	snapshots       map[int]chan snapshotResult
}

func (r *replica) hasExecuted(index int) bool {
	return index <= r.checkpointIndex || r.isExecuted[index]
}

func drawKey(t *rapid.T) string {
	return string(rune('a' + rapid.IntRange(0, modelKeyCount-1).Draw(t, "key")))
}

// executeKey executes the next proposals of one key, ahead of those of the other keys.
func (r *replica) executeKey(t *rapid.T) {
	key, count := drawKey(t), rapid.IntRange(1, 3).Draw(t, "count")
	for index := r.checkpointIndex + 1; index <= len(r.history) && count > 0; index++ {
		if r.history[index-1].key == key && !r.isExecuted[index] {
			r.history.executeProposal(r.machine, index)
			r.isExecuted[index] = true
			count--
		}
	}
}

func (r *replica) readKey(t *rapid.T) {
	key := drawKey(t)
	expected, isExpected := r.history.computeRows(r.hasExecuted)[key]
	if value, exists := r.machine.overlay.getValue([]byte(key)); string(value) != expected || exists != isExpected {
		t.Fatalf("%s is %q (exists: %t), expected %q", key, value, exists, expected)
	}
}

// runPrefetcher does the prefetcher's work now, and leaves the results for the loop to collect later.
func (r *replica) runPrefetcher(*rapid.T) {
	p := r.machine.overlay.prefetcher
	p.mutex.Lock()
	requests := p.requests
	p.requests = nil
	p.mutex.Unlock()
	select {
	case p.results <- prefetchBatch{results: p.readRows(requests)}:
	default:
	}
}

func (r *replica) advanceCheckpoint(t *rapid.T) {
	for range rapid.IntRange(0, 8).Draw(t, "distance") {
		if next := r.checkpointIndex + 1; next <= len(r.history) {
			if !r.isExecuted[next] {
				r.history.executeProposal(r.machine, next)
			}
			r.checkpointIndex = next
		}
	}
	r.machine.Checkpoint(getPosition(r.checkpointIndex), formatMetadata(r.checkpointIndex))
	r.checkSnapshots(t, func(int) error { return nil })
}

func (r *replica) requestSnapshot(t *rapid.T) {
	index := r.checkpointIndex + rapid.IntRange(1, 8).Draw(t, "distance")
	if r.snapshots[index] == nil {
		results := make(chan snapshotResult, 1)
		r.snapshots[index] = results
		r.machine.OpenView(ViewOptions{Position: getPosition(index)}, func(snapshot *Snapshot, err error) { results <- snapshotResult{snapshot, err} })
	}
}

// checkSnapshots checks the requested snapshots that the checkpoint has reached.
func (r *replica) checkSnapshots(t *rapid.T, getExpectedError func(index int) error) {
	for index, results := range r.snapshots {
		if index > r.checkpointIndex {
			continue
		}
		delete(r.snapshots, index)
		result := <-results
		if !errors.Is(result.err, getExpectedError(index)) {
			t.Fatalf("snapshot at %d failed with %v, expected %v", index, result.err, getExpectedError(index))
		}
		if result.err == nil {
			r.history.checkRows(t, "requested snapshot", result.snapshot.Scan, result.snapshot.GetKeyCount(), index)
			if _, expected := r.history.exportState(t, index); computeDigest(result.snapshot) != expected {
				t.Fatalf("digest at %d differs from that of a sequential replica", index)
			}
			result.snapshot.Close()
		}
	}
}

func (r *replica) installSnapshot(t *rapid.T) {
	previous, previousIndex := takeSnapshot(r.machine), r.checkpointIndex
	defer previous.Close()
	index := min(r.checkpointIndex+rapid.IntRange(0, 8).Draw(t, "distance"), len(r.history))
	stream, _ := r.history.exportState(t, index)
	staged, err := r.machine.ReceiveSnapshot(bytes.NewReader(stream), nil)
	testutil.RequireNoError(t, err)
	_, err = r.machine.Install(staged)
	testutil.RequireNoError(t, err)
	r.checkpointIndex, r.durableIndex, r.isExecuted = index, index, map[int]bool{}
	r.history.checkRows(t, "snapshot from before the installation", previous.Scan, previous.GetKeyCount(), previousIndex)
	r.checkSnapshots(t, func(requested int) error {
		if requested < index {
			return ErrPositionPassed
		}
		return nil
	})
}

func (r *replica) restartAfterPowerLoss(t *rapid.T) {
	r.disk = r.disk.Clone(rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsyncedPercent"))
	testutil.RequireNoError(t, r.machine.Close())
	r.machine, r.checkpointIndex = r.history.checkRecovery(t, r.disk, r.limits, r.durableIndex)
	r.durableIndex, r.isExecuted, r.snapshots = r.checkpointIndex, map[int]bool{}, map[int]chan snapshotResult{}
}

// checkSweep requires the sweep's scan to find every checkpointed row.
func (r *replica) checkSweep(t *rapid.T) {
	limit := drawKey(t)
	r.machine.waitUntilApplied()
	var actual []string
	sweep := &r.machine.sweep
	sweep.collected = collectedRows{}
	sweep.Scan([]byte("a"), []byte(limit), func(key, _ []byte) bool { actual = append(actual, string(key)); return true })
	checkpointed := r.history.computeRows(func(index int) bool { return index <= r.checkpointIndex })
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(checkpointed)), func(key string) bool { return key >= limit })
	if !slices.Equal(actual, expected) {
		t.Fatalf("sweep below %s found %q, expected %q", limit, actual, expected)
	}
}

func (r *replica) checkCacheAccounting(t *rapid.T) {
	o, size := r.machine.overlay, 0
	isQueued := map[*row]bool{}
	for row := o.oldestCached; row != nil; row = row.nextCached {
		size, isQueued[row] = size+row.getSize(), true
		if o.findRow([]byte(row.key), row.hash) != row && (row.countBytes() > 0 || row.isPending) {
			t.Fatalf("row %s is not in the index, but has %d bytes and isPending %t", row.key, row.countBytes(), row.isPending)
		}
	}
	for row := range o.rows.All() {
		if !isQueued[row] || o.journal.findChange([]byte(row.key), row.hash) != nil {
			t.Fatalf("row %s is not evictable, or is also in the journal", row.key)
		}
	}
	if size != o.cachedBytes {
		t.Fatalf("cached rows have %d bytes, but cachedBytes is %d", size, o.cachedBytes)
	}
}

var proposalGenerator = rapid.Custom(func(t *rapid.T) proposal {
	return proposal{drawKey(t), rapid.IntRange(0, 3).Draw(t, "kind") == 0}
})

func TestMachineMatchesModel(t *testing.T) {
	testutil.SkipIfShort(t)
	rapid.Check(t, func(t *rapid.T) {
		r := &replica{
			history: rapid.SliceOfN(proposalGenerator, 150, 150).Draw(t, "history"),
			disk:    disktest.New(rapid.Uint64().Draw(t, "seed")),
			limits: memoryLimits{
				rapid.SampledFrom([]int64{1, 44 << 10 /* evicts midway */, 8 << 20}).Draw(t, "cacheBytes"),
				rapid.SampledFrom([]int{1, 3 * rowOverhead, 1 << 20}).Draw(t, "rowCacheBytes"),
			},
			isExecuted: map[int]bool{},
			snapshots:  map[int]chan snapshotResult{},
		}
		r.machine, _ = openMachine(t, r.disk, r.limits)
		defer func() { testutil.RequireNoError(t, r.machine.Close()) }()
		frequentActions := []func(*rapid.T){
			r.executeKey, r.readKey, r.advanceCheckpoint, r.runPrefetcher,
			func(t *rapid.T) { r.machine.prefetchKey([]byte(drawKey(t))) },
			func(*rapid.T) { r.machine.SubmitRows() },
		}
		runThen := func(action func(*rapid.T)) func(*rapid.T) {
			return func(t *rapid.T) {
				for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(frequentActions)-1), 0, 12).Draw(t, "actions") {
					frequentActions[index](t)
				}
				action(t)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"":        r.checkCacheAccounting,
			"request": runThen(r.requestSnapshot),
			"install": runThen(r.installSnapshot),
			"restart": runThen(r.restartAfterPowerLoss),
			"sweep":   runThen(r.checkSweep),
			"flush":   runThen(func(*rapid.T) { r.durableIndex = int(flushAndWait(r.machine).Timestamp) }),
			"scan": runThen(func(t *rapid.T) {
				r.history.checkRows(t, "scan", state{r.machine}.Scan, r.machine.GetKeyCount(), r.checkpointIndex)
			}),
		})
	})
}

func TestFault01PowerLossAtEveryStepOfCheckpointAndInstall(t *testing.T) {
	type crashImage struct {
		disk         *disktest.Disk
		durableIndex int
	}
	h, disk := history(rapid.SliceOfN(proposalGenerator, 80, 80).Example(1)), disktest.New(1)
	var mutex sync.Mutex
	var images []crashImage
	var durableIndex atomic.Int64
	disk.SetHook(func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		index := int(durableIndex.Load())
		images = append(images, crashImage{disk.Clone(0), index}, crashImage{disk.Clone(50), index}, crashImage{disk.Clone(100), index})
		return nil
	})
	m, _ := openMachine(t, disk, smallLimits)
	for index := 1; index <= len(h); index++ {
		h.executeProposal(m, index)
		if index%7 == 0 { // three proposals stay above the checkpoint
			m.Checkpoint(getPosition(index-3), formatMetadata(index-3))
			durableIndex.Store(int64(flushAndWait(m).Timestamp))
		}
		if index == 37 {
			index = 50
			stream, _ := h.exportState(t, index)
			staged, err := m.ReceiveSnapshot(bytes.NewReader(stream), nil)
			testutil.RequireNoError(t, err)
			_, err = m.Install(staged)
			testutil.RequireNoError(t, err)
			durableIndex.Store(int64(index))
		}
	}
	testutil.RequireNoError(t, m.Close())

	_, expectedDigest := h.exportState(t, len(h))
	for _, image := range images {
		m, index := h.checkRecovery(t, image.disk, largeLimits, image.durableIndex)
		for index++; index <= len(h); index++ {
			h.executeProposal(m, index)
		}
		m.Checkpoint(getPosition(len(h)), nil)
		snapshot := takeSnapshot(m)
		if computeDigest(snapshot) != expectedDigest {
			t.Fatal("the digest after recovery and replay differs from that of a replica that never crashed")
		}
		snapshot.Close()
		testutil.RequireNoError(t, m.Close())
	}
	t.Logf("checked %d crash images", len(images))
}
