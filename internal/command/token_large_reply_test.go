package command_test

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestRepeatAcrossPartitionsKeepsATokenWithALargeReply(t *testing.T) {
	const listCount, listReplyBytes = 82, len("*10000\r\n") + 10_000*len("$4\r\nabcd\r\n")
	const largestReplyBytes = 8128 << 10
	paddingBytes := largestReplyBytes - len("*85\r\n+OK\r\n:1\r\n$123456\r\n\r\n") - listCount*listReplyBytes
	for name, test := range map[string]struct{ setup, reads string }{
		"4 MiB of values": {"SET {b}value " + strings.Repeat("v", rowformat.MaxValueBytes), strings.Repeat("; GET {b}value", 4)},
		"largest reply": {
			"RPUSH {b}list" + strings.Repeat(" abcd", 10_000) + "\nSET {b}value " + strings.Repeat("v", paddingBytes),
			strings.Repeat("; LRANGE {b}list 0 -1", listCount) + "; GET {b}value",
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newPartitionedDatabase(t, 5)
			d.tokenHeaderBytes = 256
			d.runScript(test.setup)
			transaction := "MULTI TOKEN {e} t; INCR {e}stock" + test.reads
			if first, repeated := d.runLine(transaction), d.runLine(transaction); repeated != first {
				t.Errorf("the repeat's reply is %.120q, expected %.120q", repeated, first)
			}
			if resolution := d.runLine("RESOLVE {e} t 1"); !strings.HasPrefix(resolution, "*2 committed") {
				t.Errorf("RESOLVE replies %.120q, expected committed", resolution)
			}
			d.runScript("GET {e}stock => 1")
		})
	}
}
