//go:build linux

package nodesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRemovedNodesConfirmBootstrapToSuccessors(t *testing.T) {
	runBootstrappedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		p.Sites[4][0].Kill()
		for site := 1; site <= 3; site++ {
			defer p.Sites[site][0].Kill()
			p.Sites[site] = []*Machine{p.AddMachine(site)}
		}
		for site := 1; site <= 3; site++ {
			p.Sites[site][0].Start() // Its file lists one running member.
		}
		err := p.Reconfigure(t.Context())
		if err != nil {
			p.requireError(err, "the offered founding is not adopted yet")
		}
		knownissue.ExpectFailure(t, func() error { return err })
	})
}

func TestRemovedNodesOfLostClusterDoNotOutvoteListedNodes(t *testing.T) {
	requireRefusalOfLostCluster(t, func(p procedure) *Machine { return p.AddMachine(2) })
}

func TestRemovedNodeOfLostClusterDoesNotRecruitReplacement(t *testing.T) {
	requireRefusalOfLostCluster(t, func(p procedure) *Machine {
		p.Sites[1][0].Kill()
		p.Sites[1] = []*Machine{p.AddMachine(1)}
		return p.Sites[1][0]
	})
}

// No listed node refuses the handshake or answers with another bootstrap.
func TestRemovedNodeOfLostClusterDoesNotOutvoteUnreachableNode(t *testing.T) {
	requireRefusalOfLostCluster(t, func(p procedure) *Machine {
		p.killLastNodes()
		return p.AddMachine(2)
	})
}

func TestReplacementJoinsNoLostClusterWhileListedNodesAreDown(t *testing.T) {
	requireRefusalOfLostCluster(t, func(p procedure) *Machine {
		p.killLastNodes()
		p.Sites[1] = []*Machine{p.AddMachine(1)}
		return p.Sites[1][0]
	})
}

// killLastNodes kills the last listed node of each site.
func (p procedure) killLastNodes() {
	for _, machines := range p.Sites {
		machines[len(machines)-1].Kill()
	}
}

func requireRefusalOfLostCluster(t *testing.T, addEmptyNode func(procedure) *Machine) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, checkRefusalOfLostCluster(t, p, addEmptyNode))
	})
}

// checkRefusalOfLostCluster lets a lost cluster's node run a change of the new cluster, which lists the result of addEmptyNode.
func checkRefusalOfLostCluster(t *testing.T, p procedure, addEmptyNode func(procedure) *Machine) error {
	lost := p.ListMachines()
	for site, m := range lost {
		m.Kill()
		p.Sites[site] = []*Machine{p.AddMachine(site)}
	}
	testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
	for site, m := range lost[:2] {
		p.Sites[site] = slices.Insert(p.Sites[site], 0, m)
		m.Start()
	}
	defer lost[1].Kill()
	p.Sites[1] = p.Sites[1][1:]
	added := addEmptyNode(p)
	added.Start()
	time.Sleep(settlingDuration)
	change := p.buildChange() // Its first node is lost[0].
	_, err := change.Run(t.Context())
	p.requireError(err, "no progress")
	joined, err := added.GetAdminClient().GetMembership(t.Context())
	if testutil.RequireNoError(t, err); joined.Version != 0 {
		return fmt.Errorf("the empty node has version %d of the lost cluster's membership, expected none", joined.Version)
	}
	return nil
}
