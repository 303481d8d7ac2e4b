package machine

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
)

func TestStorePreviewerFindsRefundsAndLongValuesDuringExecution(t *testing.T) {
	d, _ := newHookedDriver(t, largeLimits)
	for name, length := range map[string]int{"short": 1, "medium": 1000} {
		d.executeOperation(compileLines(t, "SET {e}"+name+" "+strings.Repeat("v", length)+" EX 60", "ONEXPIRE {e}"+name+" {e}stock 1"))
	}
	d.requireReply("SET long "+strings.Repeat("v", 2*command.LongValueBytes), "OK")
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	previewer, now, increment := d.GetStorePreviewer(), d.position.Timestamp.Add(time.Hour), compileLine(t, "INCR other")
	var executor sync.WaitGroup
	defer executor.Wait()
	executor.Go(func() {
		d.PrefetchMemory([][]byte{increment.Payload})
		d.executeOperation(increment)
	})
	for _, key := range []string{"{e}short", "{e}medium"} {
		payload := compileLine(t, "DEL "+key).Payload
		previewer.PrefetchMemory([][]byte{payload})
		if actual := previewer.PreviewWrite(now, payload).HiddenKeys; !slices.Equal(actual, []order.KeyHash{order.HashKey([]byte("{e}stock"))}) {
			t.Errorf("the hidden keys of %s are %v, expected its counter", key, actual)
		}
	}
	if preview := previewer.PreviewWrite(now, compileLine(t, "APPEND long x").Payload); len(preview.RewrittenBytes) != 1 {
		t.Errorf("the rewritten values are %v, expected one", preview.RewrittenBytes)
	}
}
