package router

// ForwardCounts counts the operations that started at this node and were sent to another, once for each attempt.
type ForwardCounts struct{ OwnSite, OtherSite uint64 }

func (f *ForwardCounts) countRequest(l *link, r *request) {
	switch {
	case r.requester.link != nil:
	case l.isRemote:
		f.OtherSite++
	default:
		f.OwnSite++
	}
}

// GetForwardCounts returns the counts since the start.
func (r *Router) GetForwardCounts() ForwardCounts {
	defer r.unlockCore()
	return r.lockCore().forwarded
}
