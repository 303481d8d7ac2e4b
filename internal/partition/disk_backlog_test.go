package partition

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// evictedRows is an unstarted partition whose store exceeds its cache.
type evictedRows struct {
	driver *Partition
	disk   *disktest.Disk
	keys   []string
}

func newEvictedRows(t *testing.T) evictedRows {
	const keyCount, cacheBytes = 2000, 256 << 10
	disk := disktest.New(1)
	machine, _, err := statemachine.Open("store", statemachine.Options{FileSystem: disk})
	testutil.RequireNoError(t, err)
	position := order.Position{Epoch: 1}
	for index := range keyCount {
		write := compileOperation(t, "SET", fmt.Sprint("key", index), strings.Repeat("v", 1000))
		position.Timestamp++
		machine.Execute(position, write.Keys, write.Payload, false)
	}
	machine.Checkpoint(position, nil)
	testutil.RequireNoError(t, machine.Close())

	machine, _, err = statemachine.Open("store", statemachine.Options{FileSystem: disk, Cache: store.NewCache(cacheBytes)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, machine.Close()) })
	driver := newUnstartedPartition(t)
	driver.options.Machine = machine
	var evictedKeys []string
	for index := range keyCount {
		if key := fmt.Sprint("key", index); machine.MayHaveEvicted(compileOperation(t, "GET", key).Keys) {
			evictedKeys = append(evictedKeys, key)
		}
	}
	return evictedRows{driver, disk, evictedKeys}
}

// blockReads requests the first half of the keys, and blocks the disk until releaseReads is called.
func (r evictedRows) blockReads(t *testing.T) (releaseReads func()) {
	isReading, isReleased := make(chan struct{}), make(chan struct{})
	reportRead, releaseReads := sync.OnceFunc(func() { close(isReading) }), sync.OnceFunc(func() { close(isReleased) })
	t.Cleanup(releaseReads)
	r.disk.FailReads(func(errorfs.Op) bool {
		reportRead()
		<-isReleased
		return false
	})
	for _, key := range r.keys[:len(r.keys)/2] {
		r.driver.options.Machine.Prefetch(nil, compileOperation(t, "GET", key).Payload)
		testutil.ReceiveValue(t, isReading)
	}
	return releaseReads
}

// admitCommand runs the admission of one step, and returns the variable that receives the reply to words.
func (r evictedRows) admitCommand(t *testing.T, words ...string) *operation.Reply {
	reply := new(operation.Reply)
	r.driver.admitOperations([]submission{{operation: compileOperation(t, words...), done: func(received operation.Reply) { *reply = received }}})
	return reply
}

func TestOnlyReadsOfEvictedRowsAreRefusedWhileTheDiskIsBehind(t *testing.T) {
	rows := newEvictedRows(t)
	isRefused := func(words ...string) bool {
		return rows.admitCommand(t, words...).Reason == operation.ReasonDiskBacklog
	}
	lastKey, machine := rows.keys[len(rows.keys)-1], rows.driver.options.Machine
	releaseReads := rows.blockReads(t)
	testutil.WaitUntil(t, "the disk is behind", machine.IsPrefetchBacklogged)
	firstReply := rows.admitCommand(t, "GET", lastKey)
	rows.driver.now.Monotonic += flowcontrol.MaxWait
	if !isRefused("GET", lastKey) || firstReply.Reason != operation.ReasonDiskBacklog {
		t.Fatalf("the waiting read gets %q; expected its refusal for the disk, and that of the next read", firstReply.Data)
	}
	if isRefused("GET", "absent") || isRefused("INCR", lastKey) {
		t.Error("a write, or a read that needs no disk, is refused")
	}
	releaseReads()
	testutil.WaitUntil(t, "the read is accepted", func() bool { return !isRefused("GET", lastKey) })
}

func TestReadOfAnEvictedRowWaitsForAShortDiskBacklog(t *testing.T) {
	rows := newEvictedRows(t)
	machine, queue := rows.driver.options.Machine, &rows.driver.admission.Queue
	releaseReads := rows.blockReads(t)
	testutil.WaitUntil(t, "the disk is behind", machine.IsPrefetchBacklogged)
	reply := rows.admitCommand(t, "GET", rows.keys[len(rows.keys)-1])
	if queue.GetLength() != 1 {
		t.Fatalf("the read gets %q at its arrival; expected a wait in the admission queue", reply.Data)
	}
	releaseReads()
	testutil.WaitUntil(t, "the disk has caught up", func() bool { return !machine.IsPrefetchBacklogged() })
	if rows.driver.admitOperations(nil); rows.driver.admission.Window.GetInFlightCost() != 1 {
		t.Errorf("the read gets %q, and %d operations wait; expected its start", reply.Data, queue.GetLength())
	}
}
