package transport

import (
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDelayedFramesDoNotWaitAtTheirSender(t *testing.T) {
	_, sender, receiver := startPair(t, 8*time.Second)
	for range 8 {
		sender.sendText(t, strings.Repeat("x", 256<<10))
	}
	testutil.WaitUntil(t, "the link has a budget", func() bool { return sender.MeasureCapacity(1).Budget > 0 })
	if count := len(receiver.payloads); count != 0 {
		t.Errorf("the link had no budget until %d frames were delivered; expected 0", count)
	}
}
