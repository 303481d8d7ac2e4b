package pubsub

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// This file tells the replicas which key events the node's subscriptions can match.

// interestState describes an element of a session's filter.
type interestState struct {
	// revision is that of the filter which added it.
	revision uint64
	// isRequested is set by requireInterest, and cleared by releaseInterests.
	isRequested bool
}

// getInterest returns an interest that selects every key event whose channel the topic can match.
func getInterest(kind Kind, name []byte) feed.Interest {
	prefix := string(name)
	if kind == KindPattern {
		prefix = getLiteralPrefix(name)
	}
	key, isKeyspace := strings.CutPrefix(prefix, keyspacePrefix)
	event, isKeyEvent := strings.CutPrefix(prefix, keyEventPrefix)
	_, afterBrace, _ := strings.Cut(key, "{")
	switch isLiteral := len(prefix) == len(name); {
	case kind == KindShardChannel:
	case isKeyspace && (isLiteral || strings.Index(afterBrace, "}") > 0):
		return feed.Interest(slotmap.GetSlot([]byte(key)))
	case isKeyEvent && isLiteral && event != "":
		return feed.GetNameInterest(event)
	case !isLiteral && (isKeyspace || isKeyEvent || strings.HasPrefix(keyspacePrefix, prefix) || strings.HasPrefix(keyEventPrefix, prefix)):
		return feed.InterestAllKeys
	}
	return feed.InterestMessages
}

// requireInterest adds interest to the filter, and reports whether the node receives its events from every partition.
func (s *session) requireInterest(interest feed.Interest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, isPresent := s.interests[interest]
	if !isPresent {
		state.revision = s.reviseFilterLocked()
	}
	s.interests[interest] = interestState{state.revision, true}
	if interest == feed.InterestMessages {
		return s.owners.isComplete()
	}
	for id := range s.owners.tables {
		if s.appliedRevisions[id] < state.revision {
			return false
		}
	}
	return s.hasSetting
}

// releaseInterests removes the interests without a subscription, and without a request since the last call.
func (s *session) releaseInterests(subscriptionCounts map[feed.Interest]int) (remainingCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for interest, state := range s.interests {
		if s.interests[interest] = (interestState{state.revision, false}); !state.isRequested && subscriptionCounts[interest] == 0 {
			delete(s.interests, interest)
		}
	}
	s.reviseFilterLocked()
	return len(s.interests)
}

func (s *session) reviseFilterLocked() (revision uint64) {
	close(s.filterChanged)
	s.filterChanged = make(chan struct{})
	s.filterRevision++
	return s.filterRevision
}

func (s *session) buildFilter() (filter *feed.Filter, changed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	filter = &feed.Filter{Revision: s.filterRevision}
	for interest := range s.interests {
		filter.AddInterest(interest)
	}
	return filter, s.filterChanged
}

// sendFilters returns when target ends. It repeats an unchanged filter, since a connection between nodes has an idle timeout.
func (s *session) sendFilters(target *stream) {
	for target.ctx.Err() == nil {
		filter, changed := s.buildFilter()
		if err := binary.Write(target.output, binary.LittleEndian, filter); err != nil {
			target.cancel(err)
		}
		select {
		case <-target.ctx.Done():
		case <-changed:
		case <-time.After(stallTimeout):
		}
	}
}
