package replica

// ReadWatch detects the changes of keys from before their read is submitted, which is part of a read of several partitions.
type ReadWatch struct{ request request }

// StartReadWatch watches the Keys of read. It returns nil if one of them has a pending write.
func (r *Replica) StartReadWatch(read Request) *ReadWatch {
	w := &ReadWatch{request{Request: read}}
	for _, key := range r.listAwaitedKeys(&w.request) {
		if r.scheduler.CountPendingWrites(key) > 0 && !r.leases.isHeld {
			return nil
		}
	}
	r.reads.watches.lastNumber++
	r.reads.watches.startWatch(&w.request)
	return w
}

// EndReadWatch reports whether a key of w may have changed since its start. Request.Done may call it.
func (r *Replica) EndReadWatch(w *ReadWatch) (hasChanged bool) {
	hasChanged = r.reads.watches.hasChanged(&w.request) || r.hasChangedSlot(&w.request)
	r.reads.watches.endWatch(&w.request)
	return hasChanged
}
