package partition

import (
	"bytes"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/router"
)

func TestLargeStaleReadWaitsForAReaderThenIsCheckedOrRefused(t *testing.T) {
	driver := newUnstartedPartition(t)
	read := compileOperation(t, append([]string{"STALEGET"}, slices.Repeat([]string{"key"}, minBackgroundReadBytes)...)...)
	var replies [][]byte
	driver.backgroundReads.runningCount.Store(maxBackgroundReads)
	for range 2 {
		driver.startOperations([]submission{{operation: read, done: func(reply []byte) { replies = append(replies, reply) }}})
		driver.now.Monotonic += maxAdmissionWait
	}
	if len(replies) != 0 {
		t.Fatalf("with every reader busy, the replies are %q; expected none", replies)
	}
	driver.backgroundReads.runningCount.Store(0)
	driver.startOperations(nil)
	if expected := [][]byte{router.ReplyOverloaded, router.ReplyNoQuorum}; !slices.EqualFunc(replies, expected, bytes.Equal) {
		t.Errorf("the replies are %q; expected %q", replies, expected)
	}
}
