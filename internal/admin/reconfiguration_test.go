package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyStepsAndSlotsAreProgress(t *testing.T) {
	testutil.SkipIfShort(t)
	const answerCount = 12
	for name, isMovingSlots := range map[string]bool{"varying error text": false, "moving slots": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				var progress ReconfigurationProgress
				if remainingCount := answerCount - int(requestCount.Add(1)); remainingCount > 0 {
					progress.Steps, progress.WaitReason = []string{"step"}, fmt.Sprint("reason ", remainingCount)
					if isMovingSlots {
						progress.RemainingSlotCount = remainingCount
					}
				}
				if err := json.NewEncoder(response).Encode(progress); err != nil {
					t.Error(err)
				}
			}))
			defer server.Close()
			change := Reconfiguration{
				Client: Client{Address: server.Listener.Addr().String()}, Timeout: answerCount / 2 * reconfigurationRetryInterval, OnProgress: func(ReconfigurationProgress) {},
			}
			change.Target.Nodes = make([]membership.Node, 1)
			_, err := change.Run(t.Context())
			if isMovingSlots && err != nil || !isMovingSlots && !strings.Contains(fmt.Sprint(err), "no progress") {
				t.Errorf("Run returned %v, expected a timeout only if no slot moves", err)
			}
		})
	}
}
