package partition

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// waitForHealthCondition waits until p has stopped serving for a cause that contains expected, or serves if that is empty.
func waitForHealthCondition(t *testing.T, p *Partition, expected string) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprintf("the impairment is %q", expected), func() (isMet bool) {
		testutil.RequireNoError(t, p.callOnLoop(t.Context(), func() error {
			isMet = p.replica.IsServing() && p.IsServing() == (expected == "") && strings.Contains(p.healthConditions.loggedCause, expected)
			return nil
		}))
		return isMet
	})
}

func TestNeededVoterWithClockAheadDoesNotServe(t *testing.T) {
	replicas := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	ahead := replicas[2]
	waitForHealthCondition(t, ahead, "")
	ahead.options.Monitor.(*freezableMonitor).protocolSkew.Store(int64(time.Minute))
	waitForHealthCondition(t, ahead, "protocol clock")
	waitForHealthCondition(t, replicas[0], "")
	waitForReply(t, replicas[0], "+OK", "SET", "key", "1")
}

func TestVoterWithBlockedStoreDoesNotServe(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := disktest.New(1)
	replicas := startReplicas(t, disktest.New(2), disktest.New(3), disk)
	blocked := replicas[2]
	waitForHealthCondition(t, blocked, "")
	isReleased := make(chan struct{})
	releaseSyncs := sync.OnceFunc(func() { close(isReleased) })
	defer releaseSyncs()
	disk.SetHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			<-isReleased
		}
		return nil
	})
	var isBacklogged atomic.Bool
	for batch := 0; !isBacklogged.Load(); batch++ {
		if batch == 500 {
			t.Fatalf("the store has no backlog after %d batches", batch)
		}
		words := []string{"MSET"}
		for index := range 400 {
			words = append(words, fmt.Sprint("{s}", batch, ":", index), strings.Repeat("x", 2000))
		}
		waitForReply(t, replicas[0], "+OK", words...)
		blocked.inbox.addCall(func() { isBacklogged.Store(blocked.options.Machine.IsBacklogged()) })
	}
	waitForHealthCondition(t, blocked, "store")
	releaseSyncs()
	waitForHealthCondition(t, blocked, "")
}

func TestLaggingReplicaReturnsItsWaitingOperationsInOrder(t *testing.T) {
	lagging := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[2]
	waitForHealthCondition(t, lagging, "")
	var returnedIndexes []int
	arrived := make([]submission, 3)
	for index := range arrived {
		arrived[index].done = func(reply operation.Reply) {
			if reply.Outcome == replica.OutcomeReturned {
				returnedIndexes = append(returnedIndexes, index)
			}
		}
	}
	testutil.RequireNoError(t, lagging.pollOnLoop(t.Context(), func() (bool, error) {
		if lagging.replica.ShareBacklogDelay(time.Minute, false); !lagging.IsRedirecting() {
			return false, nil
		}
		window, blockingCost := &lagging.admission.Window, flowcontrol.Cost{Total: 10 * flowcontrol.InitialSize}
		window.Charge(blockingCost)
		defer window.Release(blockingCost, false)
		if lagging.IsServing() {
			return true, errors.New("the replica serves although it redirects")
		}
		lagging.admitOperations(arrived)
		if !slices.Equal(returnedIndexes, []int{0, 1, 2}) {
			return true, fmt.Errorf("the returned operations are %v; expected [0 1 2]", returnedIndexes)
		}
		return true, nil
	}))
}
