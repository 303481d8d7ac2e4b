package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The peer's message shows that it does not receive from this replica, which therefore has no quorum.
func TestSaturatedReplicaReportsOverloadUnlessItsPeersAreSilent(t *testing.T) {
	const now = time.Minute
	for name, test := range map[string]struct {
		stepDuration, silence time.Duration
		expected              operation.Reply
	}{
		"saturated":         {time.Second, 0, operation.ReplyOverloaded},
		"idle":              {0, 0, operation.ReplyNoQuorum},
		"saturated and cut": {time.Second, 2 * time.Second, operation.ReplyNoQuorum},
	} {
		replicas := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
		p := replicas[0]
		message := replicas[1].replica.Step(replica.Clock{Monotonic: now}).Messages[0]
		testutil.RequireNoError(t, p.replica.Receive(replica.Clock{Monotonic: now - test.silence}, 1, message))
		p.start, p.now.Monotonic = time.Now().Add(-now), now-test.stepDuration
		p.updateWindow(false, false)
		p.now.Monotonic = now
		var actual operation.Reply
		p.startOperations([]submission{{operation: compileOperation(t, "SET", "key", "value"), done: func(reply operation.Reply) { actual = reply }}})
		if actual.Outcome != test.expected.Outcome {
			t.Errorf("%s: the outcome is %d; expected %d", name, actual.Outcome, test.expected.Outcome)
		}
	}
}
