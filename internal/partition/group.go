package partition

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const maxGroupLength = 32

// operationGroup holds admitted operations, so that the cache misses of their dry runs overlap.
type operationGroup struct {
	admitted      []submission
	writePayloads [][]byte
	readKeys      []order.KeyHash // the first of each read
}

// addToGroup ends the group at a write whose dry run is likely to raise its cost, so that admission sees that at once.
func (p *Partition) addToGroup(admitted *submission) {
	g, operation := &p.group, &admitted.operation
	cacheline.PrefetchSlice(operation.Keys)
	cacheline.PrefetchSlice(operation.Claims)
	g.admitted = append(g.admitted, *admitted)
	isCostly := false
	if admitted.needsDryRun() {
		cacheline.PrefetchSlice(operation.Payload)
		g.writePayloads = append(g.writePayloads, operation.Payload)
		isCostly = p.mayTouchLongValues(operation)
	}
	if isCostly || len(g.admitted) == maxGroupLength {
		p.startGroup()
	}
}

func (p *Partition) mayTouchLongValues(write *command.Operation) bool {
	lengths := p.options.Machine.GetLengthTable()
	return write.ReturnsValues || !lengths.IsEmpty() && slices.ContainsFunc(write.Keys, func(key order.KeyHash) bool { return lengths.GetLength(key) > 0 })
}

func (p *Partition) startGroup() {
	g := &p.group
	for index := range g.admitted {
		admitted := &g.admitted[index].operation
		if p.replica.PrefetchSubmission(g.admitted[index].getSessionID(), admitted.Keys); admitted.Kind == command.KindRead {
			g.readKeys = append(g.readKeys, admitted.Keys[:min(len(admitted.Keys), 1)]...)
		}
	}
	if len(g.readKeys) > 1 {
		p.options.Machine.PrefetchFingerprints(g.readKeys)
	}
	if len(g.writePayloads) > 0 {
		p.getDryRunner().PrefetchMemory(g.writePayloads)
	}
	for index := range g.admitted {
		p.startOperation(&g.admitted[index])
	}
	clear(g.admitted)
	clear(g.writePayloads)
	g.admitted, g.writePayloads, g.readKeys = g.admitted[:0], g.writePayloads[:0], g.readKeys[:0]
}
