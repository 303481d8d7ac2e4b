//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knownissue"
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

func TestEmptyNodeJoinsAfterPeerAddressChange(t *testing.T) {
	runFoundedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, readdressed, successor := p.Sites[2][0], p.Sites[1][0], p.AddMachine(2)
		p.Sites[2] = []*Machine{successor} // Its file lacks the node that it replaces.
		successor.Start()
		p.Sites[2] = []*Machine{old, successor}
		readdressed.Stop()
		readdressed.PeerAddress = readdressed.address.String() + ":8001"
		readdressed.Start()
		change := p.buildChange(old)
		change.Timeout = 30 * time.Second
		_, err := change.Run(t.Context())

		successor.Stop()
		successor.Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
		p.requireStoredKeys(successor)
		knownissue.ExpectFailure(t, func() error { return err })
	})
}
