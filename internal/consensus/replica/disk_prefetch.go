package replica

// A command whose rows are only on disk waits while the state machine reads them on another goroutine. A proposal waits
// only until a timeout, since it holds up others. A read waits until its own deadline, so it never blocks the loop.

func (x *executor) prefetchFromDisk(p *proposal) {
	if !x.isBatchRunning {
		p.prefetchTicket = x.machine.Prefetch(p.keys, p.getCommand())
	} else if x.machine.NeedsPrefetch(p.keys, p.getCommand()) {
		x.unprefetched, p.prefetchTicket = append(x.unprefetched, p), deferredTicket
	}
}

func (x *executor) prefetchRead(q *request) {
	if !x.isBatchRunning {
		q.prefetchTicket = x.machine.Prefetch(q.Keys, q.Payload)
	} else if x.machine.NeedsPrefetch(q.Keys, q.Payload) {
		x.unprefetchedReads, q.prefetchTicket = append(x.unprefetchedReads, q), deferredTicket
	}
}

// hasPrefetchedRead reports whether the rows of q are in memory. During a batch it knows only what resumePrefetches has found.
func (x *executor) hasPrefetchedRead(q *request) bool {
	if q.prefetchTicket != 0 && !x.isBatchRunning && x.machine.HasPrefetched(q.prefetchTicket, false) {
		q.prefetchTicket = 0
	}
	return q.prefetchTicket == 0
}

// resumePrefetches runs between two batches. It starts the deferred prefetches, and finds the waiting reads whose rows have arrived.
func (r *Replica) resumePrefetches() {
	x := &r.executor
	for _, p := range x.unprefetched {
		x.prefetchFromDisk(p)
	}
	for _, q := range x.unprefetchedReads {
		if q.prefetchTicket == deferredTicket { // Otherwise it has finished, and was reused.
			q.prefetchTicket = x.machine.Prefetch(nil, q.Payload)
		}
	}
	clear(x.unprefetched)
	clear(x.unprefetchedReads)
	x.unprefetched, x.unprefetchedReads = x.unprefetched[:0], x.unprefetchedReads[:0]
	for index := 0; r.reads.isAwaitingRows && index < len(r.reads.waiting); index++ {
		x.hasPrefetchedRead(r.reads.waiting[index].request)
	}
}
