package sortedset

import (
	"bytes"
	"errors"

	"github.com/vurelia/onetrip/internal/command/algebra"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

var (
	errLimitByRank    = registry.Refuse(errors.New("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX"))
	errScoresByMember = registry.Refuse(errors.New("ERR syntax error, WITHSCORES not supported in combination with BYLEX"))
)

// rangeQuery has the options of ZRANGE, or those that the name of an older command implies.
type rangeQuery struct {
	kind      boundKind
	direction collection.Direction
	// isGeneric allows the options BYSCORE, BYLEX and REV.
	isGeneric, isStored, hasScores bool
	// A negative limit means none.
	offset, limit int64
}

func (q *rangeQuery) parseOptions(options [][]byte) (err error) {
	for q.limit = -1; err == nil && len(options) > 0; options = options[1:] {
		switch option := options[0]; {
		case !q.isStored && registry.IsKeyword(option, "withscores"):
			q.hasScores = true
		case len(options) > 2 && registry.IsKeyword(option, "limit"):
			if q.offset, err = registry.ParseInteger(options[1]); err == nil {
				q.limit, err = registry.ParseInteger(options[2])
			}
			options = options[2:]
		case q.isGeneric && q.direction == collection.FromFirst && registry.IsKeyword(option, "rev"):
			q.direction = collection.FromLast
		case q.isGeneric && q.kind == byRank && registry.IsKeyword(option, "byscore"):
			q.kind = byScore
		case q.isGeneric && q.kind == byRank && registry.IsKeyword(option, "bylex"):
			q.kind = byMember
		default:
			err = registry.ErrBadOption
		}
	}
	switch {
	case err != nil:
	case q.kind == byRank && q.limit != -1:
		err = errLimitByRank
	case q.kind == byMember && q.hasScores:
		err = errScoresByMember
	}
	return err
}

// selectRanks evaluates "key start stop [option ...]". The ranks count from the lowest score.
func (q *rangeQuery) selectRanks(tx registry.Transaction, words [][]byte) (set *collection.SortedSet, ranks collection.Range, err error) {
	if err := q.parseOptions(words[3:]); err != nil {
		return nil, ranks, err
	}
	minimum, maximum := words[1], words[2]
	if q.direction == collection.FromLast && q.kind != byRank {
		minimum, maximum = maximum, minimum
	}
	switch set, ranks, err = q.kind.openRange(tx, words[0], minimum, maximum); {
	case err != nil:
	case q.kind != byRank:
		ranks = q.applyLimit(ranks)
	case q.direction == collection.FromLast:
		ranks = collection.Range{Start: set.GetCount() - ranks.End, End: set.GetCount() - ranks.Start}
	}
	return set, ranks, err
}

func (q *rangeQuery) applyLimit(ranks collection.Range) collection.Range {
	offset := int(q.offset)
	if offset < 0 || offset >= ranks.GetCount() {
		return collection.Range{}
	}
	count := ranks.GetCount() - offset
	if q.limit >= 0 {
		count = min(count, int(q.limit))
	}
	if q.direction == collection.FromLast {
		return collection.Range{Start: ranks.End - offset - count, End: ranks.End - offset}
	}
	return collection.Range{Start: ranks.Start + offset, End: ranks.Start + offset + count}
}

// runRange runs ZRANGE key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES], or an older form.
func (q rangeQuery) runRange(tx registry.Transaction, arguments [][]byte) error {
	set, ranks, err := q.selectRanks(tx, arguments[1:])
	if err != nil {
		return err
	}
	writeMembersHeader(tx.GetReply(), ranks.GetCount(), q.hasScores)
	return set.VisitRange(ranks, q.direction, newMemberWriter(tx.GetReply(), q.hasScores))
}

// runStore runs ZRANGESTORE destination key start stop [option ...].
func (q rangeQuery) runStore(tx registry.Transaction, arguments [][]byte) error {
	set, ranks, err := q.selectRanks(tx, arguments[2:])
	if err == nil {
		err = registry.ChargeMembers(tx, ranks.GetCount(), registry.LookupCostBytes)
	}
	if err != nil {
		return err
	}
	members := make([]algebra.Member, 0, ranks.GetCount())
	err = set.VisitRange(ranks, collection.FromFirst, func(member []byte, score float64) bool {
		members = append(members, algebra.Member{Name: bytes.Clone(member), Score: score})
		return true
	})
	if err != nil {
		return err
	}
	return storeMembers(tx, arguments[1], members)
}

func storeMembers(tx registry.Transaction, destination []byte, members []algebra.Member) error {
	return algebra.StoreMembers(tx, destination, members, openSortedSet, (*collection.SortedSet).SetScore)
}
