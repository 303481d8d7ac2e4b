package membership

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// siteLoad counts the replicas on each of the target's nodes at one site.
type siteLoad struct {
	names  []string
	counts map[string]int
}

// countReplicas omits stopped replicas.
func (p *planner) countReplicas(site knowledge.Site) siteLoad {
	load := siteLoad{names: p.target.getSiteNodes(site), counts: map[string]int{}}
	for _, partition := range p.next.Partitions {
		if !partition.IsStopped(site) {
			load.counts[partition.Nodes[site]]++
		}
	}
	return load
}

func (l siteLoad) findLeastLoaded() string {
	return slices.MinFunc(l.names, func(a, b string) int { return cmp.Compare(l.counts[a], l.counts[b]) })
}

// selectMoves returns the step that stops those replicas at site, of partitions in state, that are on
// removed nodes. Of active partitions it also stops as few as will even out the site's nodes.
func (p *planner) selectMoves(site knowledge.Site, state State) *Step {
	step, load := &Step{Action: ActionDrain, Site: site}, p.countReplicas(site)
	getNode := func(id placement.PartitionID) string { return p.current.FindPartition(id).Nodes[site] }
	addMove := func(id placement.PartitionID) {
		destination := load.findLeastLoaded()
		load.counts[getNode(id)]--
		load.counts[destination]++
		step.Partitions, step.RequiredNodes = append(step.Partitions, id), append(step.RequiredNodes, destination)
	}
	var remaining []placement.PartitionID
	for _, id := range p.current.GetPartitionIDs(state) {
		if p.isRemoved(getNode(id)) {
			addMove(id)
		} else {
			remaining = append(remaining, id)
		}
	}
	for state == StateActive && len(remaining) > 0 {
		id := slices.MaxFunc(remaining, func(a, b placement.PartitionID) int {
			return cmp.Or(cmp.Compare(load.counts[getNode(a)], load.counts[getNode(b)]), cmp.Compare(a, b))
		})
		if load.counts[getNode(id)] <= load.counts[load.findLeastLoaded()]+1 {
			break
		}
		addMove(id)
		remaining = slices.DeleteFunc(remaining, func(other placement.PartitionID) bool { return other == id })
	}
	slices.Sort(step.Partitions)
	return describeStep(step, "drain and stop %s on %s", formatList("node", step.getNodes(p.current)))
}

// beginMove moves replicas at one site. A site whose replicas are out already comes first, since
// moving those adds redundancy.
func (p *planner) beginMove() *Step {
	var selected *Step
	for site := range p.getSites().All() {
		step := p.selectMoves(site, StateActive)
		if step != nil && slices.ContainsFunc(step.getNodes(p.current), func(name string) bool { return !p.isReachable(name) }) {
			return p.stopReplicas(step)
		}
		selected = cmp.Or(selected, step)
	}
	if selected == nil {
		return nil
	}
	return p.stopReplicas(selected)
}

func (p *planner) stopReplicas(step *Step) *Step {
	for _, id := range step.Partitions {
		partition := p.next.FindPartition(id)
		partition.State, partition.MovingSite = StateStopped, step.Site
		partition.OldNode = cmp.Or(partition.OldNode, partition.Nodes[step.Site])
	}
	return step
}

// PlanContinuation returns the step that advances the moving replicas on their present nodes, even if target removes those, or
// nil if none moves.
func (m *Membership) PlanContinuation(target *Target) *Step {
	p := &planner{current: m, next: m.newSuccessor(), target: target, isRestartDeferred: true}
	step := p.continueMove()
	if step != nil {
		step.Next = p.next
	}
	return step
}

// continueMove advances the replicas that are moving, which are all at one site.
func (p *planner) continueMove() *Step {
	moving := p.current.GetPartitionIDs(StateStopped, StateFenced, StateJoining)
	if len(moving) == 0 {
		return nil
	}
	step := &Step{Site: p.current.FindPartition(moving[0]).MovingSite}
	if restart := p.selectMoves(step.Site, StateJoining); restart != nil && !p.isRestartDeferred {
		return p.stopReplicas(restart)
	}
	if step.Partitions = p.changeState(StateStopped, StateFenced); len(step.Partitions) > 0 {
		for _, id := range step.Partitions {
			p.next.FindPartition(id).MinimumVersion = p.current.Version
		}
		return describeStep(step, "fence %s against %s", formatList("node", step.getNodes(p.current)))
	}
	if step.Partitions = p.current.GetPartitionIDs(StateFenced); len(step.Partitions) > 0 {
		for _, id := range step.Partitions {
			partition := p.next.FindPartition(id)
			partition.Nodes[step.Site] = p.countReplicas(step.Site).findLeastLoaded()
			partition.State = StateJoining
		}
		step.Action, step.RequiredNodes = ActionConfirmFence, step.getNodes(p.next)
		return describeStep(step, "start %s on %s", formatList("node", step.RequiredNodes))
	}
	step.Action, step.Partitions = ActionAwaitReplicas, p.changeState(StateJoining, StateActive)
	for _, id := range step.Partitions {
		p.next.FindPartition(id).OldNode = ""
	}
	return describeStep(step, "catch up %s on %s, then delete the old files", formatList("node", step.getNodes(p.current)))
}

// getNodes returns the distinct nodes of the step's replicas in m.
func (step *Step) getNodes(m *Membership) []string {
	var names []string
	for _, id := range step.Partitions {
		if name := m.FindPartition(id).Nodes[step.Site]; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
