package stream

import (
	"github.com/vurelia/onetrip/internal/command/collection"
)

// readCounter derives the values that XINFO calls entries-read and lag. They count deleted entries too, so they are
// unknown while a deletion hides how many entries were added before an ID.
type readCounter struct {
	collection.StreamHeader
	firstID    streamID
	entryCount int64
}

func (c *call) newReadCounter() readCounter {
	return readCounter{c.stream.GetHeader(), c.stream.GetID(0), int64(c.stream.GetCount())}
}

func (r *readCounter) hasDeletionFrom(id streamID) bool {
	return r.entryCount > 0 && !r.MaxDeletedID.IsZero() && !r.MaxDeletedID.IsBefore(id)
}

// countAddedThrough returns the number of entries that were added up to id, or collection.Unknown.
func (r *readCounter) countAddedThrough(id streamID) int64 {
	switch {
	case r.AddedCount == 0, r.entryCount == 0 && !r.LastID.IsBefore(id):
		return r.AddedCount
	case !id.IsZero() && id.IsBefore(r.MaxDeletedID), r.LastID.IsBefore(id):
	case id == r.LastID:
		return r.AddedCount
	case r.hasDeletionFrom(r.firstID):
	case id.IsBefore(r.firstID):
		return r.AddedCount - r.entryCount
	case id == r.firstID:
		return r.AddedCount - r.entryCount + 1
	}
	return collection.Unknown
}

// countAfterDelivery returns the ReadCount of group once it has read id, its next entry.
func (r *readCounter) countAfterDelivery(group *collection.Group, id streamID) int64 {
	if group.ReadCount == collection.Unknown || group.LastID.IsBefore(r.firstID) || r.hasDeletionFrom(group.LastID) {
		return r.countAddedThrough(id)
	}
	return incrementCount(group.ReadCount)
}

func (r *readCounter) computeLag(group *collection.Group) (lag int64, isKnown bool) {
	if r.entryCount == 0 || group.LastID.IsBefore(r.firstID) && !r.hasDeletionFrom(r.firstID) {
		return r.entryCount, true
	}
	readCount := group.ReadCount
	if readCount == collection.Unknown || r.hasDeletionFrom(group.LastID) {
		readCount = r.countAddedThrough(group.LastID)
	}
	return r.AddedCount - readCount, readCount != collection.Unknown
}
