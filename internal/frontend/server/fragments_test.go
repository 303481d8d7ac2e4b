package server

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The arguments of a queued command are overwritten by the next read, and each buffer size has its own parser path.
func TestRepliesDoNotDependOnFragmentation(t *testing.T) {
	testutil.SkipIfShort(t)
	var commands, expected []string
	for index, size := range []int{1, 9, 10, 99, 100, 128, 129, 600, 1024, 9999, 10000} {
		key, first, second := fmt.Sprint("{t}", index), strings.Repeat("a", size), strings.Repeat("b", size)
		transaction := []string{"MULTI", fmt.Sprint("TOKEN {t} ", index), "CHECK " + key + " EQ " + first, "GETSET " + key + " " + second, "INCR {t}count", "EXEC"}
		replies := []string{"OK", "QUEUED", "QUEUED", "QUEUED", "QUEUED", fmt.Sprintf("[OK OK %s %d]", first, index+1)}
		commands = slices.Concat(commands, []string{"SET " + key + " " + first}, transaction, transaction, []string{"EXISTS" + strings.Repeat(" "+key, 100), "GET " + key})
		expected = slices.Concat(expected, []string{"OK"}, replies, replies, []string{"100", second})
	}
	for _, fragmentSize := range []int{37, 101, 1023, 1024, 1 << 20} {
		t.Run(fmt.Sprint(fragmentSize), func(t *testing.T) {
			dialed, accepted := net.Pipe() // Unlike TCP, it never joins two writes.
			defer func() { _ = dialed.Close() }()
			startServer(t, newTestOptions()).startConnection(accepted, false)
			go func() {
				for fragment := range slices.Chunk(encodeCommands(commands...), fragmentSize) {
					if _, err := dialed.Write(fragment); err != nil {
						return
					}
				}
			}()
			(&testClient{t: t, replies: resp.NewReplyReader(dialed)}).expectReplies(expected...)
		})
	}
}
