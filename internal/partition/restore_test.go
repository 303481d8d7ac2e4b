package partition

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestoringPartitionRefusesClients(t *testing.T) {
	replicas := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
	setPhase := func(phase slotmap.RestorePhase) {
		testutil.WaitUntil(t, "the phase is settled", func() bool {
			_, err := replicas[0].UpdateOwnership(t.Context(), func(o *slotmap.Ownership) (isChanged bool, _ error) {
				isChanged, o.RestorePhase = o.RestorePhase != phase, phase
				return isChanged, nil
			})
			return err == nil && replicas[1].WaitUntilSettled(t.Context(), func(o *slotmap.Ownership) bool { return o.RestorePhase == phase }) == nil
		})
	}
	setPhase(1)
	for _, line := range []string{"SET seat ann", "GET seat", "STALEGET seat", "STALEGET " + strings.Repeat("k", minBackgroundReadBytes)} {
		waitForReply(t, replicas[1], strings.TrimSpace(string(operation.ReplyRestoring.Data)), strings.Fields(line)...)
	}
	setPhase(2)
	waitForReply(t, replicas[1], ":0", "EXISTS", "seat")
}
