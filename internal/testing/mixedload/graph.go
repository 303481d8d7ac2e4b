package mixedload

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// graph has an edge from each operation to those that must follow it.
type graph struct{ vertices []*vertex }

// vertex takes effect between start and end. Its label is nil if it is a point in time.
type vertex struct {
	label      any
	start, end time.Duration
	edges      []edge
}

type edge struct {
	source, target *vertex
	reason         string
}

func (g *graph) addVertex(label any, start, end time.Duration) *vertex {
	g.vertices = append(g.vertices, &vertex{label: label, start: start, end: end})
	return g.vertices[len(g.vertices)-1]
}

// addEdge does nothing if source or target is nil.
func addEdge(source, target *vertex, reason string) {
	if source != nil && target != nil {
		source.edges = append(source.edges, edge{source, target, reason})
	}
}

// addRealTimeEdges connects each vertex to those that start after its end. A chain of points in time keeps the number of edges linear.
func (g *graph) addRealTimeEdges() {
	const reason = "real time"
	sorted := slices.SortedFunc(slices.Values(g.vertices), func(a, b *vertex) int { return cmp.Compare(a.end, b.end) })
	points := []*vertex{nil}
	for index, v := range sorted {
		points = append(points, g.addVertex(nil, v.end, v.end))
		addEdge(v, points[index+1], reason)
		addEdge(points[index], points[index+1], reason)
	}
	for _, v := range sorted {
		endedCount, _ := slices.BinarySearchFunc(sorted, v.start, func(other *vertex, start time.Duration) int { return cmp.Compare(other.end, start) })
		addEdge(points[endedCount], v, reason)
	}
}

// checkAcyclic returns an error that describes a short cycle, if there is one.
func (g *graph) checkAcyclic() error {
	isFinished := map[*vertex]bool{} // false for the vertices of the current path
	var findCycleVertex func(v *vertex) *vertex
	findCycleVertex = func(v *vertex) *vertex {
		if finished, isVisited := isFinished[v]; isVisited {
			if finished {
				return nil
			}
			return v
		}
		isFinished[v] = false
		for _, e := range v.edges {
			if found := findCycleVertex(e.target); found != nil {
				return found
			}
		}
		isFinished[v] = true
		return nil
	}
	for _, v := range g.vertices {
		if found := findCycleVertex(v); found != nil {
			return describeCycle(found)
		}
	}
	return nil
}

// describeCycle reports the shortest cycle through any vertex of the shortest one through start.
func describeCycle(start *vertex) error {
	cycle := findShortestCycle(start)
	for _, e := range cycle {
		if other := findShortestCycle(e.source); len(other) < len(cycle) {
			cycle = other
		}
	}
	text := ""
	for _, e := range cycle {
		if e.source.label != nil {
			text += fmt.Sprintf("\n%v\n  precedes the next by %s", e.source.label, e.reason)
		}
	}
	return fmt.Errorf("no serial order exists, because of this cycle:%s", text)
}

// findShortestCycle returns the edges of a cycle through start, which must be on one.
func findShortestCycle(start *vertex) (cycle []edge) {
	incoming := map[*vertex]edge{}
	for queue := []*vertex{start}; incoming[start].source == nil; queue = queue[1:] {
		for _, e := range queue[0].edges {
			if incoming[e.target].source == nil {
				incoming[e.target], queue = e, append(queue, e.target)
			}
		}
	}
	for v := start; len(cycle) == 0 || v != start; v = incoming[v].source {
		cycle = append(cycle, incoming[v])
	}
	slices.Reverse(cycle)
	return cycle
}
