package partition

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyReadsOfEvictedRowsAreRefusedWhileTheDiskIsBehind(t *testing.T) {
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
	defer func() { testutil.RequireNoError(t, machine.Close()) }()
	driver := newUnstartedPartition(t)
	driver.options.Machine = machine
	var evictedKeys []string
	for index := range keyCount {
		if key := fmt.Sprint("key", index); machine.MayHaveEvicted(compileOperation(t, "GET", key).Keys) {
			evictedKeys = append(evictedKeys, key)
		}
	}
	isRefused := func(words ...string) bool {
		var reply operation.Reply
		driver.refuseAdmitted(&submission{operation: compileOperation(t, words...), done: func(received operation.Reply) { reply = received }})
		return reply.Reason == operation.ReasonDiskBacklog
	}
	lastKey := evictedKeys[len(evictedKeys)-1]
	if isRefused("GET", lastKey) {
		t.Fatal("a read is refused while the disk is idle")
	}

	isReading, isReleased := make(chan struct{}), make(chan struct{})
	reportRead, releaseReads := sync.OnceFunc(func() { close(isReading) }), sync.OnceFunc(func() { close(isReleased) })
	defer releaseReads()
	disk.FailReads(func(errorfs.Op) bool {
		reportRead()
		<-isReleased
		return false
	})
	for _, key := range evictedKeys[:len(evictedKeys)/2] {
		machine.Prefetch(nil, compileOperation(t, "GET", key).Payload)
		testutil.ReceiveValue(t, isReading)
	}
	testutil.WaitUntil(t, "a read of an evicted row is refused", func() bool { return isRefused("GET", lastKey) })
	if isRefused("GET", "absent") || isRefused("INCR", lastKey) {
		t.Error("a write, or a read that needs no disk, is refused")
	}
	releaseReads()
	testutil.WaitUntil(t, "the read is accepted", func() bool { return !isRefused("GET", lastKey) })
}
