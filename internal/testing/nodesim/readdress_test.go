//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPeerAddressChangesOnlyWhenItsNodeAnswersThere(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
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

func TestRestartWithEarlierFileKeepsChangedPeerAddress(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		readdressed := p.Sites[0][0]
		oldAddress, newAddress := readdressed.PeerAddress, readdressed.address.String()+":8001"
		readdressed.Stop()
		readdressed.PeerAddress = newAddress
		readdressed.Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
		time.Sleep(settlingDuration)
		p.requireStoredKeys(readdressed)

		readdressed.PeerAddress = oldAddress // Start takes its file from the machines.
		for _, m := range p.ListMachines(1, 2) {
			m.Kill()
			m.Start()
		}
		readdressed.PeerAddress = newAddress
		p.requireStoredKeys(p.Sites[1][0])
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), readdressed))
	})
}

func TestAllPeerAddressesChangeAtOnce(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		machines := p.ListMachines()
		for _, m := range machines {
			m.Kill()
			m.PeerAddress = m.address.String() + ":8001"
		}
		for _, m := range machines {
			m.Start()
		}
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), machines...))
		p.requireStoredKeys(machines[0])
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
	})
}

func TestEmptyNodeJoinsAfterPeerAddressChange(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		old, successor := p.startEmptySuccessor()
		readdressed := p.Sites[1][0]
		readdressed.Stop()
		readdressed.PeerAddress = readdressed.address.String() + ":8001"
		readdressed.Start()
		p.checkJoinWithoutRestart(old, successor)
	})
}

func TestEmptyNodeDoesNotBlockRepairOfAnotherSite(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		old, successor := p.startEmptySuccessor()
		lost, replacement := p.Sites[1][0], p.AddMachine(1)
		lost.PowerOff()
		p.Sites[1], p.Sites[2] = []*Machine{replacement}, []*Machine{successor}
		replacement.Start()
		p.Sites[2] = []*Machine{old, successor}
		p.checkJoinWithoutRestart(old, successor)
	})
}

// startEmptySuccessor starts a node at the last of three sites, with a file that lacks the node that it replaces.
func (p procedure) startEmptySuccessor() (old, successor *Machine) {
	old, successor = p.Sites[2][0], p.AddMachine(2)
	p.Sites[2] = []*Machine{successor}
	successor.Start()
	p.Sites[2] = []*Machine{old, successor}
	return old, successor
}

// checkJoinWithoutRestart requires that successor replaces old, and then forms a majority with the second site.
func (p procedure) checkJoinWithoutRestart(old, successor *Machine) {
	p.t.Helper()
	change := p.buildChange(old)
	change.Timeout = 30 * time.Second
	_, err := change.Run(p.t.Context())
	testutil.RequireNoError(p.t, err)
	p.requireStoredKeys(successor)

	p.Sites[0][0].Stop()
	change.Client.Address = successor.AdminAddress
	_, err = change.Run(p.t.Context()) // It calls the second site.
	testutil.RequireNoError(p.t, err)
	p.waitForReply(successor, "OK", "SET", "c", "sold")
}
