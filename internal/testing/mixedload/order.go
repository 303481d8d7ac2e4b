package mixedload

import (
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// OrderRules selects the constraints that CheckOrder adds to strict serializability.
type OrderRules struct {
	// HasConnectionOrder orders the operations of one connection that share a key.
	HasConnectionOrder bool
	// HasUnknownOrder makes a write that got -UNKNOWN precede all that is sent after that reply, if it takes effect.
	HasUnknownOrder bool
}

// objectHistory has the accesses of one object, by version.
type objectHistory struct {
	object      *object
	writers     map[int]*vertex
	readers     map[int][]*vertex
	lastVersion int
	// indeterminateWrites may have written the versions that have no writer.
	indeterminateWrites []*operation
}

// CheckOrder checks that one serial order explains every version that a reply has, and respects real time and rules.
// A write that was refused, aborted or sent twice with its token would show as a version without a writer.
func (h *History) CheckOrder(rules OrderRules) error {
	var g graph
	var objects []*objectHistory
	histories, vertices := map[*object]*objectHistory{}, map[*operation]*vertex{}
	for _, o := range h.operations {
		result := o.getOutcome()
		if result.isCommitted() {
			start, end := o.getInterval(rules)
			vertices[o] = g.addVertex(o, start, end)
		}
		for _, a := range o.accesses {
			if histories[a.object] == nil {
				histories[a.object] = &objectHistory{object: a.object, writers: map[int]*vertex{}, readers: map[int][]*vertex{}}
				objects = append(objects, histories[a.object])
			}
			if err := histories[a.object].addAccess(o, a, result, vertices[o]); err != nil {
				return fmt.Errorf("%w: %v", err, o)
			}
		}
	}
	for _, history := range objects {
		if err := history.addMissingWriters(&g, rules); err != nil {
			return err
		}
		history.addVersionEdges()
	}
	if rules.HasConnectionOrder {
		h.addConnectionEdges(vertices)
	}
	g.addRealTimeEdges()
	return g.checkAcyclic()
}

// getInterval returns the times between which o took effect, if it did.
func (o *operation) getInterval(rules OrderRules) (start, end time.Duration) {
	start = unboundedTime
	for _, a := range o.listUnrefusedAttempts() {
		if start, end = min(start, a.start), max(end, a.end); a.reply == nil || a.isIndeterminate() && !rules.HasUnknownOrder {
			end = unboundedTime
		}
	}
	for _, a := range slices.Concat(o.attempts, o.resolutions) {
		if a.isFinal() {
			end = min(end, a.end)
		}
	}
	return start, end
}

func (o *operation) getVersion(reply resp.Value, a access) (int, error) {
	if !o.hasArrayReply {
		return a.object.parseVersion(reply)
	}
	if a.resultIndex >= len(reply.Elements) {
		return 0, fmt.Errorf("the reply has no element %d", a.resultIndex)
	}
	return a.object.parseVersion(reply.Elements[a.resultIndex])
}

func (h *objectHistory) addAccess(o *operation, a access, result outcome, v *vertex) error {
	if result.isIndeterminate && a.isWrite {
		h.indeterminateWrites = append(h.indeterminateWrites, o)
	}
	if !result.isCommitted() {
		return nil
	}
	version, err := o.getVersion(*result.reply, a)
	h.lastVersion = max(h.lastVersion, version)
	switch {
	case err != nil:
		return err
	case !a.isWrite:
		h.readers[version] = append(h.readers[version], v)
	case version == 0:
		return fmt.Errorf("a write of %v has version 0", h.object)
	case h.writers[version] != nil:
		return fmt.Errorf("version %d of %v has two writers: %v and", version, h.object, h.writers[version].label)
	default:
		h.writers[version] = v
	}
	return nil
}

// addMissingWriters adds a vertex for each version that only an indeterminate write can have written. The nth such version follows
// n distinct writes, so it is after the nth earliest start among them. The same holds for their ends, counted from the last.
func (h *objectHistory) addMissingWriters(g *graph, rules OrderRules) error {
	var starts, ends []time.Duration
	for _, o := range h.indeterminateWrites {
		start, end := o.getInterval(rules)
		starts, ends = append(starts, start), append(ends, end)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	missingCount := h.lastVersion - len(h.writers)
	if missingCount > len(starts) {
		return fmt.Errorf("%d of the %d versions of %v have no writer, but only %d writes have no final reply", missingCount, h.lastVersion, h.object, len(starts))
	}
	ends = ends[len(ends)-missingCount:]
	for version := 1; version <= h.lastVersion; version++ {
		if h.writers[version] == nil {
			h.writers[version] = g.addVertex(fmt.Sprintf("version %d of %v, by a write without a final reply between %v and %v", version, h.object, starts[0], ends[0]), starts[0], ends[0])
			starts, ends = starts[1:], ends[1:]
		}
	}
	return nil
}

func (h *objectHistory) addVersionEdges() {
	reason := "the versions of " + h.object.String()
	for version := range h.lastVersion + 1 {
		addEdge(h.writers[version], h.writers[version+1], reason)
		for _, reader := range h.readers[version] {
			addEdge(h.writers[version], reader, reason)
			addEdge(reader, h.writers[version+1], reason)
		}
	}
}

// addConnectionEdges omits an operation that may have taken effect through a duplicate on another connection.
func (h *History) addConnectionEdges(vertices map[*operation]*vertex) {
	type connectionKey struct {
		connectionID int
		key          string
	}
	previous := map[connectionKey]*vertex{}
	for _, a := range h.attempts {
		v := vertices[a.operation]
		if v == nil || a.isRefused() || len(a.operation.listUnrefusedAttempts()) > 1 {
			continue
		}
		for _, key := range a.operation.keys {
			if earlier := previous[connectionKey{a.connectionID, key}]; earlier != v {
				addEdge(earlier, v, "the order on their connection")
			}
			previous[connectionKey{a.connectionID, key}] = v
		}
	}
}
