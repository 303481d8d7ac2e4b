package promises

import (
	"slices"
	"time"
)

// vertex is an operation that took effect at one instant between start and end. Without a label, it is only an instant.
type vertex struct {
	label               any
	start, end          time.Duration
	successors          []*vertex
	isVisited, isOnPath bool
}

func (v *vertex) addSuccessor(successor *vertex) { v.successors = append(v.successors, successor) }

// precedenceGraph has a serial order that respects its edges and real time if and only if findCycle returns nil.
type precedenceGraph struct{ vertices []*vertex }

func (g *precedenceGraph) addVertex(label any, start, end time.Duration) *vertex {
	g.vertices = append(g.vertices, &vertex{label: label, start: start, end: end})
	return g.vertices[len(g.vertices)-1]
}

// addRealTimeOrder connects each vertex to all that start after its end, through a chain of instants.
func (g *precedenceGraph) addRealTimeOrder() {
	var ends []time.Duration
	for _, v := range g.vertices {
		ends = append(ends, v.end)
	}
	slices.Sort(ends)
	instants := make([]vertex, len(ends))
	for _, v := range g.vertices {
		index, _ := slices.BinarySearch(ends, v.end)
		v.addSuccessor(&instants[index])
		if index, _ = slices.BinarySearch(ends, v.start); index > 0 {
			instants[index-1].addSuccessor(v)
		}
	}
	for index := 1; index < len(instants); index++ {
		instants[index-1].addSuccessor(&instants[index])
	}
}

// findCycle returns the labels of one cycle, or nil. It may be called once.
func (g *precedenceGraph) findCycle() []any {
	g.addRealTimeOrder()
	for _, v := range g.vertices {
		if member := v.findCycleMember(); member != nil {
			return member.findShortestCycle()
		}
	}
	return nil
}

// findCycleMember searches depth-first from v.
func (v *vertex) findCycleMember() *vertex {
	if v.isOnPath {
		return v
	}
	if v.isVisited {
		return nil
	}
	v.isVisited, v.isOnPath = true, true
	for _, successor := range v.successors {
		if member := successor.findCycleMember(); member != nil {
			return member
		}
	}
	v.isOnPath = false
	return nil
}

// findShortestCycle searches breadth-first from v, which must be on a cycle.
func (v *vertex) findShortestCycle() (labels []any) {
	predecessors := map[*vertex]*vertex{}
	for queue := []*vertex{v}; predecessors[v] == nil; queue = queue[1:] {
		for _, successor := range queue[0].successors {
			if predecessors[successor] == nil {
				predecessors[successor], queue = queue[0], append(queue, successor)
			}
		}
	}
	for member := predecessors[v]; ; member = predecessors[member] {
		if member.label != nil {
			labels = slices.Insert(labels, 0, member.label)
		}
		if member == v {
			return labels
		}
	}
}
