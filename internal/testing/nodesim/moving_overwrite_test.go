//go:build linux

package nodesim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The slot receives 1.5 MB of random bytes a round trip, which have no short delta.
func TestMovingSlotWithOverwrittenLongValuesFailsNoCommand(t *testing.T) {
	runOnEquidistantSites(t, 600*time.Millisecond, func(t *testing.T, p procedure) {
		const keyCount, valueBytes, duration, interval = 60, 100_000, 26 * time.Second, 40 * time.Millisecond
		tag := findTagOfFirstSlot()
		buildOverwrite := func(index int) []any {
			value := make([]byte, valueBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value) // never fails
			return []any{"SET", fmt.Sprintf("{%d}blob:%d", tag, index%keyCount), value}
		}
		for index := range keyCount {
			p.waitForReply(p.Sites[0][0], "OK", buildOverwrite(index)...)
		}
		var refusalCount atomic.Int64
		p.runDuringSlotMove(duration, interval, 1, func(m *Machine, index int) {
			switch reply := p.runCommand(m, buildOverwrite(keyCount+index)...); {
			case strings.HasPrefix(reply, "OVERLOADED"):
				refusalCount.Add(1)
			case reply != "OK":
				t.Errorf("SET replies %q, expected OK or -OVERLOADED", reply)
			}
		})
		knownissue.ExpectFailure(t, func() error {
			if count := refusalCount.Load(); count > 0 {
				return fmt.Errorf("%d of %d writes get -OVERLOADED; expected commands on a moving slot to wait and succeed", count, int(duration/interval))
			}
			return nil
		})
	})
}
