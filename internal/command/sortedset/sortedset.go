// Package sortedset has the commands of sorted sets.
package sortedset

import (
	"github.com/vurelia/onetrip/internal/command/algebra"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var openSortedSet = registry.Transaction.OpenSortedSet

// Family registers the commands.
var Family = registry.Family{Commands: []*registry.Spec{
	registry.NewSpec("zadd", -4, "write denyoom fast", registry.OneKey, addition{}.runAdd),
	registry.NewSpec("zincrby", 4, "write denyoom fast", registry.OneKey, addition{isIncrement: true}.runAdd),
	registry.NewSpec("zrem", -3, "write fast", registry.OneKey, registry.NewUpdateCommand(openSortedSet, (*collection.SortedSet).RemoveMember)),
	registry.NewSpec("zcard", 2, "readonly fast", registry.OneKey, registry.NewCountCommand(openSortedSet)),
	registry.NewSpec("zscore", 3, "readonly fast", registry.OneKey, runScore),
	registry.NewSpec("zmscore", -3, "readonly fast", registry.OneKey, runMultiScore),
	registry.NewSpec("zrank", -3, "readonly fast", registry.OneKey, newRankCommand("zrank", collection.FromFirst)),
	registry.NewSpec("zrevrank", -3, "readonly fast", registry.OneKey, newRankCommand("zrevrank", collection.FromLast)),
	registry.NewSpec("zrandmember", -2, "readonly", registry.OneKey, runRandomMember).MarkRandomReply(),
	registry.NewSpec("zscan", -3, "readonly", registry.OneKey, runScan).MarkValueReply(),

	registry.NewSpec("zrange", -4, "readonly", registry.OneKey, rangeQuery{isGeneric: true}.runRange).MarkValueReply(),
	registry.NewSpec("zrangestore", -5, "write denyoom", registry.TwoKeys, rangeQuery{isGeneric: true, isStored: true}.runStore),
	registry.NewSpec("zrevrange", -4, "readonly", registry.OneKey, rangeQuery{direction: collection.FromLast}.runRange).MarkValueReply(),
	registry.NewSpec("zrangebyscore", -4, "readonly", registry.OneKey, rangeQuery{kind: byScore}.runRange).MarkValueReply(),
	registry.NewSpec("zrevrangebyscore", -4, "readonly", registry.OneKey, rangeQuery{kind: byScore, direction: collection.FromLast}.runRange).MarkValueReply(),
	registry.NewSpec("zrangebylex", -4, "readonly", registry.OneKey, rangeQuery{kind: byMember}.runRange).MarkValueReply(),
	registry.NewSpec("zrevrangebylex", -4, "readonly", registry.OneKey, rangeQuery{kind: byMember, direction: collection.FromLast}.runRange).MarkValueReply(),
	registry.NewSpec("zcount", 4, "readonly fast", registry.OneKey, byScore.runCount),
	registry.NewSpec("zlexcount", 4, "readonly fast", registry.OneKey, byMember.runCount),
	registry.NewSpec("zremrangebyrank", 4, "write", registry.OneKey, byRank.runRemove),
	registry.NewSpec("zremrangebyscore", 4, "write", registry.OneKey, byScore.runRemove),
	registry.NewSpec("zremrangebylex", 4, "write", registry.OneKey, byMember.runRemove),

	registry.NewSpec("zpopmin", -2, "write fast", registry.OneKey, newPopCommand(collection.FromFirst)).MarkValueReply(),
	registry.NewSpec("zpopmax", -2, "write fast", registry.OneKey, newPopCommand(collection.FromLast)).MarkValueReply(),
	registry.NewMultiPopKeys(1).NewSpec("zmpop", -4, "write", runMultiPop).MarkValueReply(),
	blockingPop.AttachTo(registry.NewSpec("bzpopmin", -3, "write blocking fast", registry.KeysBeforeTimeout, newBlockingPopCommand(collection.FromFirst))),
	blockingPop.AttachTo(registry.NewSpec("bzpopmax", -3, "write blocking fast", registry.KeysBeforeTimeout, newBlockingPopCommand(collection.FromLast))),
	registry.NewBlockingMultiPop("bzmpop", rowformat.TypeSortedSet, scoreEnds, runMultiPop),

	combination{operator: (*algebra.Query).ComputeUnion, hasWeights: true}.newSpec("zunion").MarkValueReply(),
	combination{operator: (*algebra.Query).ComputeIntersection, hasWeights: true}.newSpec("zinter").MarkValueReply(),
	combination{operator: (*algebra.Query).ComputeDifference}.newSpec("zdiff").MarkValueReply(),
	combination{operator: (*algebra.Query).ComputeUnion, hasWeights: true, isStored: true}.newSpec("zunionstore"),
	combination{operator: (*algebra.Query).ComputeIntersection, hasWeights: true, isStored: true}.newSpec("zinterstore"),
	combination{operator: (*algebra.Query).ComputeDifference, isStored: true}.newSpec("zdiffstore"),
	newOperandKeys("zintercard").NewSpec("zintercard", -3, "readonly", algebra.NewCardinalityCommand(true)),
}}

// newMemberWriter returns a visitor that writes each member to reply, and its score if hasScores.
func newMemberWriter(reply *registry.Reply, hasScores bool) func(member []byte, score float64) bool {
	return func(member []byte, score float64) bool {
		if reply.WriteBulk(member); hasScores {
			reply.WriteDouble(score)
		}
		return !reply.IsOversized()
	}
}

func writeMembersHeader(reply *registry.Reply, memberCount int, hasScores bool) {
	if hasScores {
		reply.WritePairsHeader(memberCount)
	} else {
		reply.WriteArrayHeader(memberCount)
	}
}

func writeOptionalScore(reply *registry.Reply, score float64, isFound bool) {
	if isFound {
		reply.WriteDouble(score)
	} else {
		reply.WriteConstant(resp.Null)
	}
}

// runScore runs ZSCORE key member, and writes one score for each further member.
func runScore(tx registry.Transaction, arguments [][]byte) error {
	set, err := tx.OpenSortedSet(arguments[1])
	if err != nil {
		return err
	}
	for _, member := range arguments[2:] {
		score, isFound, err := set.GetScore(member)
		if err != nil {
			return err
		}
		writeOptionalScore(tx.GetReply(), score, isFound)
	}
	return nil
}

func runMultiScore(tx registry.Transaction, arguments [][]byte) error {
	tx.GetReply().WriteArrayHeader(len(arguments) - 2)
	return runScore(tx, arguments)
}

// newRankCommand returns the function of ZRANK or ZREVRANK key member [WITHSCORE].
func newRankCommand(name string, direction collection.Direction) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		hasScore := len(arguments) == 4
		if len(arguments) > 4 {
			return registry.Refuse(registry.NewArityError(name))
		} else if hasScore && !registry.IsKeyword(arguments[3], "withscore") {
			return registry.ErrBadOption
		}
		set, err := tx.OpenSortedSet(arguments[1])
		if err != nil {
			return err
		}
		rank, isFound, err := set.GetRank(arguments[2])
		if direction == collection.FromLast {
			rank = set.GetCount() - 1 - rank
		}
		switch reply := tx.GetReply(); {
		case err != nil:
		case isFound && hasScore:
			reply.WriteArrayHeader(2)
			reply.WriteInteger(int64(rank))
			return runScore(tx, arguments[:3])
		case isFound:
			reply.WriteInteger(int64(rank))
		case hasScore:
			reply.WriteConstant(resp.NullArray)
		default:
			reply.WriteConstant(resp.Null)
		}
		return err
	}
}

// runRandomMember runs ZRANDMEMBER key [count [WITHSCORES]].
func runRandomMember(tx registry.Transaction, arguments [][]byte) error {
	sample, hasScores, err := registry.ParseSample(arguments[2:], "withscores")
	if err != nil {
		return err
	}
	set, err := tx.OpenSortedSet(arguments[1])
	if err == nil {
		err = registry.StartSample(tx, &sample, set.GetCount(), len(arguments)-2)
	}
	if err != nil {
		return err
	}
	return set.VisitSample(sample, newMemberWriter(tx.GetReply(), hasScores))
}

func runScan(tx registry.Transaction, arguments [][]byte) error {
	set, scan, err := registry.StartMemberScan(tx, openSortedSet, arguments)
	if err != nil {
		return err
	}
	return scan.WriteReply(set.ScanMembers(scan.Cursor, scan.Count, func(member []byte, score float64) {
		if scan.AddMember(member) {
			scan.AddValue(resp.AppendDoubleText(nil, score))
		}
	}))
}
