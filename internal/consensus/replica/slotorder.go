package replica

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file orders a request with MayBecomeSlotWide against all requests of its session in its slot (rule 21).

type sessionSlot struct {
	session SessionID
	slotKey order.KeyHash
}

// slotGroup has the unfinished requests of a sessionSlot: the last one that may become slot-wide, and those after it.
type slotGroup struct {
	leader    *request
	followers []*request // in the order of submission
}

// slotOrder is the part of a requestTable for slots. groups is empty while leaderCount is zero.
type slotOrder struct {
	listSlots   func(payload []byte) []uint16
	leaderCount int // unfinished requests of sessions with MayBecomeSlotWide
	groups      map[sessionSlot]slotGroup
}

func compareNumbers(a, b *request) int { return cmp.Compare(a.number, b.number) }

// listSlotKeys returns the slot keys of the slots that contain the keys of q.
func (t *requestTable) listSlotKeys(q *request) []order.KeyHash {
	switch {
	case q.slotKeys != nil || len(q.Keys) == 0:
	case q.Claims.CountSlots() == 1:
		q.slotKeys = []order.KeyHash{order.GetSlotKey(q.Claims[0].First)}
	default:
		for _, slot := range t.slots.listSlots(q.Payload) {
			q.slotKeys = append(q.slotKeys, order.GetSlotKey(slot))
		}
	}
	return q.slotKeys
}

// linkSlotPredecessors must precede the insertion of q into sessions.
func (t *requestTable) linkSlotPredecessors(q *request) {
	if q.MayBecomeSlotWide {
		if t.slots.leaderCount++; t.slots.leaderCount == 1 {
			t.buildSlotGroups()
		}
	}
	for _, slotKey := range t.listSlotKeys(q) {
		group := t.slots.groups[sessionSlot{q.Session, slotKey}]
		if group.leader != nil {
			q.addPredecessor(group.leader)
		}
		if q.MayBecomeSlotWide {
			for _, follower := range group.followers {
				q.addPredecessor(follower)
			}
			group = slotGroup{leader: q}
		} else {
			group.followers = append(group.followers, q)
		}
		t.slots.groups[sessionSlot{q.Session, slotKey}] = group
	}
	q.hasSlotPredecessors = len(q.predecessors) > 0
}

// buildSlotGroups adds the latest request on each key. Every other unfinished request precedes one of those.
func (t *requestTable) buildSlotGroups() {
	t.slots.groups = map[sessionSlot]slotGroup{}
	for _, q := range slices.Compact(slices.SortedFunc(t.sessions.All(), compareNumbers)) {
		t.linkSlotPredecessors(q)
	}
}

func (s *slotOrder) removeRequest(q *request) {
	if q.MayBecomeSlotWide {
		if s.leaderCount--; s.leaderCount == 0 {
			s.groups = nil
		}
	}
	for _, slotKey := range q.slotKeys {
		id := sessionSlot{q.Session, slotKey}
		group := s.groups[id]
		switch index, isFollower := slices.BinarySearchFunc(group.followers, q, compareNumbers); {
		case group.leader == q:
			group.leader = nil
		case isFollower && index == 0:
			group.followers = group.followers[1:]
		case isFollower:
			group.followers = slices.Delete(group.followers, index, index+1)
		}
		if group.leader == nil && len(group.followers) == 0 {
			delete(s.groups, id)
		} else {
			s.groups[id] = group
		}
	}
}

// listAttemptKeys returns the keys of the next attempt of q. It must execute after each attempt that it names, so it
// shares a key with each. A predecessor in its slot may have none of its keys, and a guard omits some (rule G4).
func (q *request) listAttemptKeys() []order.KeyHash {
	keys, _ := q.getAttemptContent()
	for _, predecessor := range q.predecessors {
		mayLackKey := q.hasSlotPredecessors || q.Guard != nil || predecessor.Guard != nil
		if mayLackKey && !predecessor.isFinished && !order.HasCommonKey(predecessor.attempt.keys, keys) {
			keys = normalizeKeys(append(slices.Clip(keys), predecessor.attempt.keys[0]))
		}
	}
	return keys
}
