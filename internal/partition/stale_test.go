package partition

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

func TestLargeStaleReadWaitsForAReaderThenIsCheckedOrRefused(t *testing.T) {
	driver := newUnstartedPartition(t)
	read := compileOperation(t, append([]string{"STALEGET"}, slices.Repeat([]string{"key"}, minBackgroundReadBytes)...)...)
	var replies [][]byte
	driver.backgroundReads.runningCount.Store(maxBackgroundReads)
	for range 2 {
		driver.startOperations([]submission{{operation: read, done: func(reply operation.Reply) { replies = append(replies, reply.Data) }}})
		driver.now.Monotonic += flowcontrol.MaxWait
	}
	if len(replies) != 0 {
		t.Fatalf("with every reader busy, the replies are %q; expected none", replies)
	}
	driver.backgroundReads.runningCount.Store(0)
	driver.startOperations(nil)
	if expected := [][]byte{operation.ReplyOverloaded.Data, operation.ReplyNoQuorum.Data}; !slices.EqualFunc(replies, expected, bytes.Equal) {
		t.Errorf("the replies are %q; expected %q", replies, expected)
	}
}

// drainStaleReadQueue runs the steps that the loop would run. Each starts at least one operation, and may end after that,
// since staleReadSlice is real time.
func (p *Partition) drainStaleReadQueue() {
	for range p.backgroundReads.queue.GetLength() {
		p.startOperations(nil)
	}
}

// The replica has no quorum, so it answers each operation as soon as that starts.
func TestQueuedStaleReadStartsBeforeLaterOperationOfItsSession(t *testing.T) {
	for _, words := range [][]string{{"SET", "key", "value"}, {"GET", "key"}, {"STALEGET", "key"}} {
		driver := newUnstartedPartition(t)
		driver.now.Monotonic = time.Minute
		driver.backgroundReads.runningCount.Store(maxBackgroundReads)
		var startedNames []string
		buildSubmission := func(name string, sessionNumber uint64, words ...string) submission {
			return submission{
				session: operation.Session{Number: sessionNumber}, operation: compileOperation(t, words...),
				done: func(operation.Reply) { startedNames = append(startedNames, name) },
			}
		}
		largeRead := append([]string{"STALEGET"}, slices.Repeat([]string{"key"}, minBackgroundReadBytes)...)
		driver.startOperations([]submission{
			buildSubmission("other session", 2, largeRead...), buildSubmission("first", 1, largeRead...),
			buildSubmission("second", 1, largeRead...), buildSubmission("third", 1, words...),
		})
		if len(startedNames) > 0 {
			t.Errorf("with %q third, %q started while every reader was busy", words, startedNames)
		}
		driver.backgroundReads.runningCount.Store(0)
		driver.drainStaleReadQueue()
		if expected := []string{"other session", "first", "second", "third"}; !slices.Equal(startedNames, expected) {
			t.Errorf("with %q third, the start order is %q; expected %q", words, startedNames, expected)
		}
	}
}

// The replica knows no epoch, so a claim is pending, and the stale read runs as a linearizable one.
func TestLargeStaleReadKeepsSessionOrderAsLinearizableRead(t *testing.T) {
	driver := newUnstartedPartition(t)
	driver.now.Monotonic = time.Minute
	write := compileOperation(t, "SET", "key", "value")
	read := compileOperation(t, append([]string{"STALEGET"}, slices.Repeat([]string{"key"}, minBackgroundReadBytes)...)...)
	read.Claims = slotmap.Table{{Version: 1}}
	var arrived []submission
	var startedIndexes []int
	for index, compiled := range []command.Operation{write, read, write} {
		arrived = append(arrived, submission{
			session: operation.Session{Number: 1}, operation: compiled, done: func(operation.Reply) { startedIndexes = append(startedIndexes, index) },
		})
	}
	driver.startOperations(arrived)
	if driver.drainStaleReadQueue(); !slices.Equal(startedIndexes, []int{0, 1, 2}) {
		t.Errorf("the start order is %v; expected [0 1 2]", startedIndexes)
	}
}

// The large read waits for a reader, so the small ones queue behind it, as they do after the end of a time slice.
func TestQueueTakesAsManySmallStaleReadsAsTheInbox(t *testing.T) {
	driver := newUnstartedPartition(t)
	driver.backgroundReads.runningCount.Store(maxBackgroundReads)
	replyCount := 0
	read := submission{operation: compileOperation(t, "STALEGET", "key"), done: func(operation.Reply) { replyCount++ }}
	arrived := slices.Repeat([]submission{read}, maxQueuedSubmissions+1)
	arrived[0].operation = compileOperation(t, append([]string{"STALEGET"}, slices.Repeat([]string{"key"}, minBackgroundReadBytes)...)...)
	if driver.startOperations(arrived); replyCount != 1 {
		t.Errorf("%d of %d stale reads were refused; expected 1", replyCount, len(arrived))
	}
}
