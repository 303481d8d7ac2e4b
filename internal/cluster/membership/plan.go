package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Action is what must succeed before a step's membership is proposed.
type Action uint8

// The actions. Each applies to the step's partitions.
const (
	ActionNone Action = iota
	// ActionDrain checks that enough other sites serve, and drains the replicas at the step's site.
	ActionDrain
	// ActionConfirmFence checks that a majority of the replicas' nodes have the current membership, and passes the
	// stopped replicas' logs to their next nodes.
	ActionConfirmFence
	// ActionAwaitReplicas waits until the replicas at the step's site serve.
	ActionAwaitReplicas
	// ActionBootstrap creates the partitions' first epochs, with no slots.
	ActionBootstrap
	// ActionRebalance moves the pinned slots to their partitions, and divides the others among the shared ones.
	ActionRebalance
	// ActionClose is ActionRebalance, after which it makes the partitions refuse slots permanently.
	ActionClose
)

// Step leads from one membership to the next.
type Step struct {
	Description string
	Action      Action
	Partitions  []placement.PartitionID
	Site        knowledge.Site
	// RequiredNodes must be reachable and have the current membership.
	RequiredNodes []string
	Next          *Membership
}

// planner builds one step.
type planner struct {
	current, next *Membership
	target        *Target
	isReachable   func(name string) bool
	// isRestartDeferred keeps a joining replica on a removed node.
	isRestartDeferred bool
}

// PlanStep returns the next step towards target, which has passed CheckTarget, or nil if m matches it.
// The step depends on no earlier one, so a change can be resumed, also with another target.
func (m *Membership) PlanStep(target *Target, isReachable func(name string) bool) *Step {
	p := &planner{current: m, next: m.newSuccessor(), target: target, isReachable: isReachable}
	for _, plan := range []func() *Step{
		p.addNodes, p.abandonBootstrap, p.continueMove, p.finishRetirement, p.beginRetirement,
		p.beginMove, p.finishBootstrap, p.beginBootstrap, p.rebalanceSlots, p.removeNodes,
	} {
		if step := plan(); step != nil {
			step.Next = p.next
			return step
		}
	}
	return nil
}

// PlanSteps returns all steps from m to target.
func (m *Membership) PlanSteps(target *Target, isReachable func(name string) bool) []*Step {
	var steps []*Step
	for step := m.PlanStep(target, isReachable); step != nil; step = step.Next.PlanStep(target, isReachable) {
		steps = append(steps, step)
	}
	return steps
}

// addNodes also applies new site names and addresses.
func (p *planner) addNodes() *Step {
	var changes, added, updated []string
	for site, name := range p.target.Sites {
		if previous := p.next.Sites[site]; previous != name {
			p.next.Sites[site], changes = name, append(changes, fmt.Sprintf("replace site %s with %s", previous, name))
		}
	}
	for _, node := range p.target.Nodes {
		node.JoinVersion = p.next.Version
		switch member := p.next.FindNode(node.Name); {
		case member == nil:
			p.next.Nodes, added = append(p.next.Nodes, node), append(added, node.Name)
		case member.IsLeaving:
			*member, added = node, append(added, node.Name)
		case member.Addresses != node.Addresses:
			if member.Addresses.Peer != node.Addresses.Peer { // It may be another machine.
				member.JoinVersion = node.JoinVersion
			}
			member.Addresses, updated = node.Addresses, append(updated, node.Name)
		}
	}
	if len(added) > 0 {
		changes = append(changes, "add "+formatList("node", added))
	}
	if len(updated) > 0 {
		changes = append(changes, "change the addresses of "+formatList("node", updated))
	}
	if len(changes) == 0 {
		return nil
	}
	return &Step{Description: strings.Join(changes, "; ")}
}

func (p *planner) removeNodes() *Step {
	var removed []string
	for index := range p.next.Nodes {
		if node := &p.next.Nodes[index]; !node.IsLeaving && p.isRemoved(node.Name) {
			node.IsLeaving, removed = true, append(removed, node.Name)
		}
	}
	if len(removed) == 0 {
		return nil
	}
	return &Step{Description: "remove " + formatList("node", removed)}
}

func (p *planner) beginBootstrap() *Step {
	step := &Step{}
	for len(p.next.Partitions) < p.target.PartitionCount {
		partition := Partition{ID: p.next.NextPartition, State: StateBootstrap}
		for site := range p.getSites().All() {
			partition.Nodes = append(partition.Nodes, p.countReplicas(site).findLeastLoaded())
		}
		p.next.Partitions, p.next.NextPartition = append(p.next.Partitions, partition), partition.ID+1
		step.Partitions, step.RequiredNodes = append(step.Partitions, partition.ID), append(step.RequiredNodes, partition.Nodes...)
	}
	return describeStep(step, "start the replicas of new %s")
}

func (p *planner) finishBootstrap() *Step {
	step := &Step{Action: ActionBootstrap, Partitions: p.changeState(StateBootstrap, StateActive)}
	p.next.IsBalanced = p.next.IsBalanced && len(step.Partitions) == 0
	return describeStep(step, "found %s")
}

// abandonBootstrap drops the new partitions that target has no use or no node for. They own no slot.
func (p *planner) abandonBootstrap() *Step {
	step := &Step{}
	for _, id := range slices.Backward(p.current.GetPartitionIDs(StateBootstrap)) {
		if len(p.next.Partitions) > p.target.PartitionCount || p.countRemovedNodes(id) > 0 {
			p.deletePartitions(id)
			step.Partitions = append(step.Partitions, id)
		}
	}
	return describeStep(step, "abandon the founding of %s")
}

// beginRetirement selects the partitions that would otherwise need the most moves, and among equals those with the fewest pins.
func (p *planner) beginRetirement() *Step {
	active := p.current.GetPartitionIDs(StateActive)
	slices.SortFunc(active, func(a, b placement.PartitionID) int {
		return cmp.Or(cmp.Compare(p.countRemovedNodes(a), p.countRemovedNodes(b)), cmp.Compare(p.current.countPins(b), p.current.countPins(a)), cmp.Compare(a, b))
	})
	step := &Step{Partitions: slices.Sorted(slices.Values(active[min(len(active), p.target.PartitionCount):]))}
	for _, id := range step.Partitions {
		p.next.FindPartition(id).State, p.next.IsBalanced = StateRetiring, false
	}
	return describeStep(step, "select %s for retirement")
}

func (p *planner) finishRetirement() *Step {
	step := &Step{Action: ActionClose, Partitions: p.current.GetPartitionIDs(StateRetiring)}
	p.deletePartitions(step.Partitions...)
	p.next.IsBalanced = p.next.IsBalanced || len(step.Partitions) > 0
	return describeStep(step, "hand over all slots of %s, then delete the replicas")
}

func (p *planner) rebalanceSlots() *Step {
	if p.current.IsBalanced {
		return nil
	}
	p.next.IsBalanced = true
	return &Step{Action: ActionRebalance, Description: fmt.Sprintf("divide the slots evenly among %d partitions", len(p.current.ListSharedPartitions()))}
}

func (p *planner) getSites() knowledge.SiteSet { return knowledge.NewFullSiteSet(len(p.target.Sites)) }

func (p *planner) isRemoved(name string) bool { return p.target.FindNode(name) == nil }

func (p *planner) countRemovedNodes(id placement.PartitionID) int {
	nodes := p.current.FindPartition(id).Nodes
	return len(nodes) - len(slices.DeleteFunc(slices.Clone(nodes), p.isRemoved))
}

func (p *planner) deletePartitions(ids ...placement.PartitionID) {
	p.next.Partitions = slices.DeleteFunc(p.next.Partitions, func(partition Partition) bool { return slices.Contains(ids, partition.ID) })
}

// changeState returns the partitions that it changed.
func (p *planner) changeState(from, to State) []placement.PartitionID {
	ids := p.current.GetPartitionIDs(from)
	for _, id := range ids {
		p.next.FindPartition(id).State = to
	}
	return ids
}

// describeStep returns nil if step has no partitions. Their list is the first argument of format.
func describeStep(step *Step, format string, arguments ...any) *Step {
	if len(step.Partitions) == 0 {
		return nil
	}
	step.Description = fmt.Sprintf(format, append([]any{formatList("partition", step.Partitions)}, arguments...)...)
	return step
}

// formatList returns text such as "node a" or "nodes a, b".
func formatList[T any](noun string, values []T) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = fmt.Sprint(value)
	}
	if len(values) > 1 {
		noun += "s"
	}
	return noun + " " + strings.Join(texts, ", ")
}
