package machine

import (
	"errors"
	"io"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/testutil"
)

// The receiver stalls once, during the burst. Its rate is unlimited otherwise.
func TestTransferSurvivesWriteBurst(t *testing.T) {
	source := newChangingSource(t, largeLimits)
	source.changeRows(4000, 1500)
	writeBurst := sync.OnceFunc(func() {
		for range 3 * maxQueuedChangeBytes >> 23 { // about 3 MiB each
			source.changeRows(64, 64<<10)
		}
	})
	knownissue.ExpectFailure(t, func() error {
		err := source.takeSnapshotWithChanges(t).WriteThrottled(io.Discard, func(int) { writeBurst() })
		if !errors.Is(err, errTransferTooSlow) {
			testutil.RequireNoError(t, err)
		}
		return err
	})
}
