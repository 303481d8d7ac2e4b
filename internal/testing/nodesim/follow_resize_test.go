//go:build linux

package nodesim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const movedKeyCount = 8

// growAndShrink doubles the nodes and then replaces the original ones, while a client appends to lists in slots that move there and back.
// It returns the length of each list, and a time during the first resize.
func (p procedure) growAndShrink() (length int, resizeTime time.Time) {
	original := p.ListMachines()
	for site := range p.Sites {
		p.AddMachine(site).Start()
	}
	added := p.Sites[0][1]
	p.ChangeLinks(func(from, to int) bool { return from != to }, func(link *simnet.Condition) { link.Delay /= 8 })
	var resizing sync.WaitGroup
	isResized := make(chan struct{})
	resizing.Go(func() {
		defer close(isResized)
		for _, removed := range [][]*Machine{nil, original} {
			if err := p.Reconfigure(p.t.Context(), removed...); err != nil {
				p.t.Errorf("the resize has failed: %v", err)
			}
			if resizeTime.IsZero() {
				resizeTime = time.Now().Add(-time.Second)
			}
		}
	})
	for isLast := false; !isLast; length++ {
		select {
		case <-isResized:
			isLast = true
		default:
		}
		for index := range movedKeyCount {
			p.waitForReply(added, strconv.Itoa(length+1), "ONCE", fmt.Sprint(index, "-", length), "RPUSH", fmt.Sprint("list", index), fmt.Sprintf("%0200d", length))
			time.Sleep(50 * time.Millisecond)
		}
	}
	resizing.Wait()
	return length, resizeTime
}

// One consumer runs throughout. The other starts once no node is left of those that have recorded its first changes.
func TestChangeFeedOutlastsResizes(t *testing.T) {
	runWithChangeFeed(t, 1, time.Hour, func(t *testing.T, p procedure) {
		running, stopped := p.newConsumer(true), p.newConsumer(true)
		running.startAt(p.Sites[0][0])
		stopped.startAt(p.Sites[0][0])
		testutil.RequireNoError(t, stopped.stop())
		length, _ := p.growAndShrink()
		stopped.startAt(p.Sites[1][0])
		for _, consumer := range []*feedConsumer{running, stopped} {
			consumer.finishRun(p.Sites[0][0])
			if lineCount := len(consumer.ListLines()); lineCount != len(storedKeys)+movedKeyCount*length {
				t.Errorf("there are %d lines; expected %d of the snapshot, and %d for each of %d lists", lineCount, len(storedKeys), length, movedKeyCount)
			}
		}
	})
}

func TestFollowingBackupOutlastsResizes(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		exportLines := func(m *Machine) []string {
			var output bytes.Buffer
			_, err := backup.Export(t.Context(), getBackupOptions(m), nil, &output)
			testutil.RequireNoError(t, err)
			return slices.Sorted(strings.Lines(output.String()))
		}
		var resizeTime time.Time
		directory := p.followDuring(p.Sites[0][0], func() { _, resizeTime = p.growAndShrink() })
		expected := exportLines(p.Sites[0][0])
		p.restoreIntoEmptiedCluster(directory, nil)
		if actual := exportLines(p.Sites[0][0]); !slices.Equal(actual, expected) {
			t.Errorf("the restore has the keys %.300q; expected %.300q", actual, expected)
		}
		p.requireFirstReply(p.Sites[0][0], "1", "ONCE", "0-0", "RPUSH", "list0", fmt.Sprintf("%0200d", 0))

		p.restoreIntoEmptiedCluster(directory, &resizeTime)
		var lengths []int
		for index := range movedKeyCount {
			length, _ := strconv.Atoi(p.runCommand(p.Sites[0][0], "LLEN", fmt.Sprint("list", index)))
			lengths = append(lengths, length)
		}
		if !slices.IsSortedFunc(lengths, func(a, b int) int { return b - a }) || lengths[0] == 0 || lengths[0] > lengths[movedKeyCount-1]+1 {
			t.Errorf("the restore to a time during the resize has lists of the lengths %v, which no instant had", lengths)
		}
	})
}

// A log without barriers cannot follow a slot to another partition.
func TestResizeEndsAFollowingBackupOfClusterVersion2(t *testing.T) {
	runWithDatedChanges(t, 1, func(t *testing.T, p procedure) {
		p.ChangeLinks(func(from, to int) bool { return from != to }, func(link *simnet.Condition) { link.Delay /= 8 })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m, directory := p.Sites[0][0], t.TempDir()
		var err error
		var follower sync.WaitGroup
		follower.Go(func() { _, err = backup.FollowBackup(ctx, getBackupOptions(m), directory, func(*backup.Manifest) {}) })
		time.Sleep(2 * settlingDuration)
		p.requireFirstReply(m, "1", "INCR", counterKeys[0])
		time.Sleep(settlingDuration)
		for site := range p.Sites {
			p.AddMachine(site).Start()
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
		cancel()
		follower.Wait()
		for _, text := range []string{"covers 20", "start a new one", "has moved out of partition 0"} {
			testutil.RequireError(t, err, text)
		}
		p.restoreIntoEmptiedCluster(directory, nil)
		p.requireStoredKeys(p.Sites[0][0])
		p.requireFirstReply(p.Sites[0][0], "1", "GET", counterKeys[0])
	})
}
