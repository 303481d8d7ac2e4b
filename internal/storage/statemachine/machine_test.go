package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func compileLine(t testing.TB, line string) command.Operation {
	operation, err := command.Compile(commandtest.SplitArguments(line), command.Options{TokenRetention: time.Hour})
	testutil.RequireNoError(t, err)
	return operation
}

func computeDigest(snapshot *Snapshot) uint64 {
	digest, _ := snapshot.ComputeRangeDigest(nil, func(int) bool { return true })
	return digest
}

func writeSnapshot(snapshot *Snapshot, output io.Writer) error {
	return snapshot.WriteThrottled(output, nil, func(int) {})
}

// driver executes commands at positions that are 1 ms apart.
type driver struct {
	*Machine
	t        testing.TB
	position order.Position
}

func newDriver(t testing.TB, m *Machine) *driver {
	t.Cleanup(func() { testutil.RequireNoError(t, m.Close()) })
	return &driver{m, t, order.Position{Epoch: 1, Timestamp: 1e18}}
}

func (d *driver) executeOperation(operation command.Operation) string {
	d.position.Timestamp = d.position.Timestamp.Add(time.Millisecond)
	reply, _ := d.Execute(d.position, operation.Keys, operation.Payload, true)
	return string(reply)
}

func (d *driver) requireReply(line, expected string) {
	d.t.Helper()
	var actual string
	if operation := compileLine(d.t, line); operation.Kind == command.KindWrite {
		actual = d.executeOperation(operation)
	} else {
		reply, _ := d.Read(order.NewInstant(d.position.Timestamp), operation.Payload)
		actual = string(reply)
	}
	if !strings.Contains(actual, expected) {
		d.t.Fatalf("%.40s replied %.80q, expected %.80q", line, actual, expected)
	}
}

// hookedStore calls a hook before Get and before Apply.
type hookedStore struct {
	tokenStore
	beforeGet, beforeApply func()
}

func (s *hookedStore) Get(key string) ([]byte, bool) { s.beforeGet(); return s.tokenStore.Get(key) }

func (s *hookedStore) Apply(writes []store.Write, header []byte) {
	s.beforeApply()
	s.tokenStore.Apply(writes, header)
}

func newHookedDriver(t *testing.T, limits memoryLimits) (*driver, *hookedStore) {
	cache := store.NewCache(limits.cacheBytes)
	rows, _, err := store.OpenWithTokens(t.TempDir(), store.Options{Cache: cache})
	testutil.RequireNoError(t, err)
	hooked := &hookedStore{rows, func() {}, func() {}}
	return newDriver(t, newMachine(hooked, header{}, Options{Cache: cache, RowCacheBytes: limits.rowCacheBytes})), hooked
}

func TestPartitionReadsSeeExactlyTheLastCheckpoint(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	d.requireReply("SET first 1", "OK")
	checkpointed := d.position
	d.requireReply("SET second 2", "OK")
	d.Checkpoint(checkpointed, nil)
	d.requireReply("GET second", "2")
	d.requireReply("DBSIZE", ":1")
	d.requireReply("SCAN 0 COUNT 100", "*1\r\n$5\r\nfirst")
}

func TestSweepDeletesExpiredKeysIncludingThoseBelowItsLastScan(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	for range 3 {
		d.requireReply("SET hold x PX 5", "OK")
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		now := d.position.Timestamp.Add(time.Hour)
		operations := d.CollectExpired(now, allSlots, 100)
		if len(operations) != 1 {
			t.Fatalf("the sweep returned %d operations, expected 1", len(operations))
		}
		if len(d.CollectExpired(now, allSlots, 100)) != 0 {
			t.Fatal("the sweep returned a key twice within sweepRetryDelay")
		}
		if now = now.Add(sweepRetryDelay); len(d.CollectExpired(now, allSlots, 100)) != 1 {
			t.Fatal("the sweep did not return a remaining key after sweepRetryDelay")
		}
		d.position.Timestamp = d.position.Timestamp.Add(time.Second)
		d.executeOperation(operations[0])
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		if len(d.CollectExpired(now.Add(sweepRetryDelay), allSlots, 100)) != 0 || d.GetKeyCount() != 0 {
			t.Fatalf("%d keys remain after the sweep", d.GetKeyCount())
		}
	}
}

func (d *driver) countOverlayRows() int {
	return d.overlay.rows.GetCount() + int(d.overlay.journal.log.next-d.overlay.journal.log.first)
}

func TestResidentRowsNeedNoPrefetchAndLeaveTheOverlay(t *testing.T) {
	d, hooked := newHookedDriver(t, largeLimits)
	hooked.beforeGet = func() { t.Error("the partition loop read the disk") }
	for index := range 3 {
		for _, line := range []string{"INCR stock", fmt.Sprintf("ONCE token%d INCR sold", index)} {
			operation := compileLine(t, line)
			d.Prefetch(operation.Keys, operation.Payload)
			d.requireReply(line, fmt.Sprint(":", index+1))
		}
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		d.requireReply("MGET {stock}missing stock", fmt.Sprintf("$-1\r\n$1\r\n%d", index+1))
		if d.countOverlayRows() > 0 {
			t.Fatalf("the overlay has %d rows, expected none", d.countOverlayRows())
		}
	}
}

func TestPrefetchedRowsAreNotReadOnThePartitionLoop(t *testing.T) {
	d, hooked := newHookedDriver(t, memoryLimits{cacheBytes: 1, rowCacheBytes: 1 << 20})
	d.requireReply("SET stock 41", "OK")
	for index := range 8 { // evicts stock
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		d.requireReply(fmt.Sprintf("SET other%d 1", index), "OK")
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	d.overlay.dropRows()
	hooked.beforeGet = func() { t.Error("the partition loop read the store") }
	for line, expected := range map[string]string{"INCR stock": ":42", "ONCE token SET seat x NX": "OK", "GET missing": "$-1"} {
		operation := compileLine(t, line)
		d.Prefetch(operation.Keys, operation.Payload)
		for d.overlay.newestCached.isPending {
			time.Sleep(time.Millisecond)
			d.Checkpoint(d.position, nil)
		}
		d.requireReply(line, expected)
	}
}

func TestLargeReadLoadsItsRowsInOneBatch(t *testing.T) {
	d, hooked := newHookedDriver(t, memoryLimits{cacheBytes: 1, rowCacheBytes: 1 << 20})
	line := "EXISTS"
	for index := range 100 {
		line += fmt.Sprintf(" stored%[1]d absent%[1]d", index)
		d.requireReply(fmt.Sprintf("SET stored%d %0100d", index, 0), "OK")
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	d.overlay.dropRows()
	d.requireReply("DEL stored99", ":1")
	getCount := 0
	hooked.beforeGet = func() { getCount++ }
	if reply, _ := d.Read(order.NewInstant(d.position.Timestamp), compileLine(t, line).Payload); string(reply) != ":99\r\n" || getCount != maxSingleMisses {
		t.Fatalf("the read gave %q with %d calls of Get, expected 99 with %d", reply, getCount, maxSingleMisses)
	}
}

func TestSlowStoreSignalsBacklogThenBlocksCheckpoints(t *testing.T) {
	d, hooked := newHookedDriver(t, largeLimits)
	permits := make(chan struct{})
	hooked.beforeApply = func() { <-permits }
	value := make([]byte, 1<<20)
	for index := range maxUnappliedBytes/len(value) + 8 {
		if index == maxUnappliedBytes/len(value)-1 {
			if !d.IsBacklogged() {
				t.Error("IsBacklogged is false with the store stalled")
			}
			go close(permits)
		}
		d.position.Timestamp++
		d.beginExecution(d.position).Set(fmt.Append(nil, index), value)
		d.Checkpoint(d.position, nil)
		if d.unappliedBytes > maxUnappliedBytes {
			t.Fatalf("Checkpoint returned with %d unapplied bytes", d.unappliedBytes)
		}
	}
	if d.waitUntilApplied(); d.IsBacklogged() || d.countOverlayRows() > 1 {
		t.Fatalf("the overlay retains %d rows after the store caught up", d.countOverlayRows())
	}
}

func TestHotKeyIsWrittenOncePerBatchAndIdleCheckpointsWriteNothing(t *testing.T) {
	d, hooked := newHookedDriver(t, largeLimits)
	applyCount := 0
	hooked.beforeApply = func() { applyCount++ }
	for index := range 100 {
		d.requireReply("INCR hot", fmt.Sprint(index+1))
		d.Checkpoint(d.position, nil)
	}
	writeCount := len(d.batch.buildWrites(d.store))
	for range 100 {
		d.position.Timestamp++
		d.Checkpoint(d.position, nil)
		d.SubmitRows()
	}
	if d.waitUntilApplied(); writeCount != 1 || applyCount != 1 {
		t.Fatalf("the store got %d batches and %d writes, expected 1 and 1", applyCount, writeCount)
	}
}

func TestCorruptedOrTruncatedStreamIsRefusedAndLeavesNoFiles(t *testing.T) {
	stream, _ := history{{key: "a"}, {key: "b"}}.exportState(t, 2)
	disk := disktest.New(1)
	m, _ := openMachine(t, disk, largeLimits)
	defer func() { testutil.RequireNoError(t, m.Close()) }()
	for index := range stream {
		if _, err := m.ReceiveSnapshot(bytes.NewReader(stream[:index]), nil); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("stream truncated to %d bytes: error is %v", index, err)
		}
		corrupted := bytes.Clone(stream)
		corrupted[index] ^= 4
		_, err := m.ReceiveSnapshot(bytes.NewReader(corrupted), nil)
		if err == nil || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrVersion) != (index == len(streamMagic)) {
			t.Fatalf("bit flip at byte %d: error is %v", index, err)
		}
	}
	input := bytes.NewReader(append(stream, "trailer"...))
	staged, err := m.ReceiveSnapshot(input, nil)
	testutil.RequireNoError(t, err)
	m.Checkpoint(getPosition(3), nil)
	if _, err := m.Install(staged); !errors.Is(err, ErrPositionPassed) || input.Len() != len("trailer") {
		t.Fatalf("Install below the checkpoint returned %v; %d bytes of input remain", err, input.Len())
	}
	staged.Discard()
	if paths := disk.ListFiles(t, testDirectory, "generation"); len(paths) != 1 {
		t.Fatalf("generations are %v, expected one", paths)
	}
}

func TestDataOfAnotherPartitionIsRefused(t *testing.T) {
	disk := disktest.New(1)
	m, _ := openMachine(t, disk, largeLimits)
	m.Checkpoint(getPosition(1), nil)
	testutil.RequireNoError(t, m.Close())
	_, _, err := Open(testDirectory, Options{Partition: 1, FileSystem: disk})
	if err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "this is partition 1") {
		t.Fatalf("Open returned %v", err)
	}
}

func TestFault04ReadOfCorruptedRowNeverReplies(t *testing.T) {
	disk := disktest.New(1)
	m, _ := openMachine(t, disk, largeLimits)
	d, value := newDriver(t, m), strings.Repeat("v", 40_000) // fills a block
	d.requireReply("SET seat "+value, "OK")
	d.requireReply("SET other 1", "OK")
	d.Checkpoint(d.position, nil)
	testutil.RequireNoError(t, m.Close())
	table := disk.ListFiles(t, disk.ListFiles(t, testDirectory, "generation")[0], sortedrun.FilePrefix)[0]
	disk.FlipBit(t, table, bytes.Index(disk.ReadFile(t, table), []byte(value)))

	outcomes := make(chan error, 2)
	cache := store.NewCache(1) // no warm-up
	m, _, err := Open(testDirectory, Options{FileSystem: disk, Cache: cache, OnFailure: func(err error) { outcomes <- err }})
	testutil.RequireNoError(t, err)
	payload := compileLine(t, "GET seat").Payload
	go func() {
		reply, _ := m.Read(order.NewInstant(d.position.Timestamp), payload)
		outcomes <- fmt.Errorf("reply %.20q", reply)
	}()
	if err := <-outcomes; !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("outcome is %v, expected ErrDamaged", err)
	}
}

// FuzzReadSnapshot checks that a stream is accepted only if its rows are those of a valid stream.
func FuzzReadSnapshot(f *testing.F) {
	stream, _ := history{{key: "a"}, {key: "b"}}.exportState(f, 2)
	f.Add(stream)
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{input: bytes.NewReader(input)}
		_, err := reader.readHeader(Options{})
		if err == nil {
			err = reader.readContent(nil, func(_, _ []byte) error { return nil }, func(changeBatch) error { return nil })
		}
		if err == nil && !bytes.HasPrefix(input, stream) {
			t.Fatalf("a modified stream was accepted: %q", input)
		}
	})
}

var allSlots = slotmap.DivideEvenly([]slotmap.PartitionID{0})
