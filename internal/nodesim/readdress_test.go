//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testutil"
)

func TestPeerAddressChangesOnlyWhenItsNodeAnswersThere(t *testing.T) {
	runFoundedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		change, machines := p.buildChange(), p.ListMachines()
		for index, m := range machines {
			change.Target.Nodes[index].Addresses.Peer = m.address.String() + ":8001"
		}
		change.Timeout = 5 * time.Second
		for index, m := range machines {
			_, err := change.Run(t.Context())
			p.requireError(err, "waiting for node "+m.Name+" to restart")
			time.Sleep(settlingDuration)
			testutil.RequireNoError(t, WaitUntilReady(t.Context(), machines...))
			m.Stop()
			m.PeerAddress = change.Target.Nodes[index].Addresses.Peer
			m.Start()
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
		for _, m := range machines {
			p.requireStoredKeys(m)
		}
	})
}
