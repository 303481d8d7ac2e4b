package command_test

import (
	"strings"
	"testing"
)

func TestStreamEntryOfDocumentedSizeIsAccepted(t *testing.T) {
	d, value := newDatabase(t), strings.Repeat("v", 1<<20-1)
	d.runScript("XADD stream 1-1 f " + value + " => 1-1")
	if reply := d.runLine("XRANGE stream - +"); !strings.Contains(reply, value) {
		t.Fatalf("XRANGE replied %.80q, expected the value", reply)
	}
	const limitText = "exceeds the limit of 1048576 bytes"
	if reply := d.runLine("XADD stream 1-2 ff " + value); !strings.Contains(reply, limitText) {
		t.Fatalf("an entry of 1 MiB and a byte got %.80q, expected %q", reply, limitText)
	}
	d.version = fourthReleaseVersion
	if reply := d.runLine("XADD stream 1-2 f " + value); !strings.Contains(reply, limitText) {
		t.Fatalf("under cluster version 1 the entry got %.80q, expected %q", reply, limitText)
	}
}
