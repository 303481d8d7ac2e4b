package server

import (
	"strings"
	"testing"
)

// The writer gets an empty reply for an attempt that found nothing, here of a key in the replySizeTable.
func TestBlockedReadAfterALongReply(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	client.runScript("XADD s 1 a "+strings.Repeat("v", minRecordedBytes)+" => 1-0", "XREAD BLOCK 1 STREAMS s 0 => [[s ...")
	client.runScript("XREAD BLOCK 1 STREAMS s 1 => nil")
}
