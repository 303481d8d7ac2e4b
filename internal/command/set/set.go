// Package set has the commands of sets.
package set

import (
	"errors"

	"github.com/vurelia/onetrip/internal/command/algebra"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

var openSet = registry.Transaction.OpenSet

var cardinalityKeys = registry.CountedKeys{
	CountIndex: 1, NotInteger: registry.ErrKeyCount, TooFew: registry.ErrKeyCount,
	TooMany: errors.New("ERR Number of keys can't be greater than number of args"),
}

// Family registers the commands.
var Family = registry.Family{Commands: []*registry.Spec{
	registry.NewSpec("sadd", -3, "write denyoom fast", registry.OneKey, registry.NewUpdateCommand(openSet, (*collection.Set).AddMember)),
	registry.NewSpec("srem", -3, "write fast", registry.OneKey, registry.NewUpdateCommand(openSet, (*collection.Set).RemoveMember)),
	registry.NewSpec("smove", 4, "write fast", registry.TwoKeys, runMove),
	registry.NewSpec("spop", -2, "write fast", registry.OneKey, runPop).MarkValueReply(),
	registry.NewSpec("scard", 2, "readonly fast", registry.OneKey, registry.NewCountCommand(openSet)),
	registry.NewSpec("sismember", 3, "readonly fast", registry.OneKey, runIsMember),
	registry.NewSpec("smismember", -3, "readonly fast", registry.OneKey, runMultiIsMember),
	registry.NewSpec("smembers", 2, "readonly", registry.OneKey, runMembers).MarkValueReply(),
	registry.NewSpec("srandmember", -2, "readonly", registry.OneKey, runRandomMember).MarkRandomReply(),
	registry.NewSpec("sscan", -3, "readonly", registry.OneKey, runScan).MarkValueReply(),
	registry.NewSpec("sunion", -2, "readonly", registry.AllKeys, newAlgebraCommand((*algebra.Query).ComputeUnion)).MarkValueReply(),
	registry.NewSpec("sinter", -2, "readonly", registry.AllKeys, newAlgebraCommand((*algebra.Query).ComputeIntersection)).MarkValueReply(),
	registry.NewSpec("sdiff", -2, "readonly", registry.AllKeys, newAlgebraCommand((*algebra.Query).ComputeDifference)).MarkValueReply(),
	registry.NewSpec("sunionstore", -3, "write denyoom", registry.AllKeys, newStoreCommand((*algebra.Query).ComputeUnion)),
	registry.NewSpec("sinterstore", -3, "write denyoom", registry.AllKeys, newStoreCommand((*algebra.Query).ComputeIntersection)),
	registry.NewSpec("sdiffstore", -3, "write denyoom", registry.AllKeys, newStoreCommand((*algebra.Query).ComputeDifference)),
	cardinalityKeys.NewSpec("sintercard", -3, "readonly", algebra.NewCardinalityCommand(false)),
}}

// runMove runs SMOVE source destination member.
func runMove(tx registry.Transaction, arguments [][]byte) error {
	source, err := tx.OpenSet(arguments[1])
	if err != nil || source.GetCount() == 0 {
		tx.GetReply().WriteInteger(0)
		return err
	}
	destination, err := tx.OpenSet(arguments[2])
	if err != nil {
		return err
	}
	if source == destination {
		return runIsMember(tx, arguments[1:])
	}
	isRemoved, err := source.RemoveMember(arguments[3])
	if tx.GetReply().WriteBoolean(isRemoved); err != nil || !isRemoved {
		return err
	}
	isAdded, err := destination.AddMember(arguments[3])
	if err == nil {
		tx.NameEvent("srem")
		err = registry.SaveIfModified(tx, arguments[1], true)
	}
	if err != nil {
		return err
	}
	tx.NameEvent("sadd")
	return registry.SaveIfModified(tx, arguments[2], isAdded)
}

// runPop runs SPOP key [count].
func runPop(tx registry.Transaction, arguments [][]byte) error {
	count, err := registry.ParsePopCount(arguments[2:])
	if err != nil {
		return err
	}
	set, err := tx.OpenSet(arguments[1])
	if err != nil {
		return err
	}
	reply := tx.GetReply()
	if count = min(count, set.GetCount()); len(arguments) > 2 {
		reply.WriteSetHeader(count)
	} else if count == 0 {
		reply.WriteConstant(resp.Null)
	}
	if err := registry.ChargeMembers(tx, count, registry.UpdateCostBytes); err != nil {
		return err
	}
	if err := set.PopMembers(tx.GetRandomSeed(), count, reply.WriteMember); err != nil {
		return err
	}
	return registry.SaveIfModified(tx, arguments[1], count > 0)
}

// runIsMember runs SISMEMBER key member, and writes one integer for each further member.
func runIsMember(tx registry.Transaction, arguments [][]byte) error {
	set, err := tx.OpenSet(arguments[1])
	for index := 2; err == nil && index < len(arguments); index++ {
		var isFound bool
		isFound, err = set.HasMember(arguments[index])
		tx.GetReply().WriteBoolean(isFound)
	}
	return err
}

func runMultiIsMember(tx registry.Transaction, arguments [][]byte) error {
	tx.GetReply().WriteArrayHeader(len(arguments) - 2)
	return runIsMember(tx, arguments)
}

func runMembers(tx registry.Transaction, arguments [][]byte) error {
	set, err := tx.OpenSet(arguments[1])
	if err != nil {
		return err
	}
	tx.GetReply().WriteSetHeader(set.GetCount())
	return set.VisitMembers(tx.GetReply().WriteMember)
}

// runRandomMember runs SRANDMEMBER key [count].
func runRandomMember(tx registry.Transaction, arguments [][]byte) error {
	if len(arguments) > 3 {
		return registry.ErrBadOption
	}
	sample, _, err := registry.ParseSample(arguments[2:], "")
	if err != nil {
		return err
	}
	set, err := tx.OpenSet(arguments[1])
	if err == nil {
		err = registry.StartSample(tx, &sample, set.GetCount(), len(arguments)-2)
	}
	if err != nil {
		return err
	}
	return set.VisitSample(sample, tx.GetReply().WriteMember)
}

func runScan(tx registry.Transaction, arguments [][]byte) error {
	set, scan, err := registry.StartMemberScan(tx, openSet, arguments)
	if err != nil {
		return err
	}
	return scan.WriteReply(set.ScanMembers(scan.Cursor, scan.Count, func(member []byte) { scan.AddMember(member) }))
}

func computeMembers(tx registry.Transaction, operator algebra.Operator, keys [][]byte) ([]algebra.Member, error) {
	query, err := algebra.OpenQuery(tx, keys, false)
	if err != nil {
		return nil, err
	}
	return operator(query)
}

func newAlgebraCommand(operator algebra.Operator) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		members, err := computeMembers(tx, operator, arguments[1:])
		if err != nil {
			return err
		}
		tx.GetReply().WriteSetHeader(len(members))
		for _, member := range members {
			tx.GetReply().WriteBulk(member.Name)
		}
		return nil
	}
}

func newStoreCommand(operator algebra.Operator) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		members, err := computeMembers(tx, operator, arguments[2:])
		if err != nil {
			return err
		}
		return algebra.StoreMembers(tx, arguments[1], members, openSet, func(set *collection.Set, member []byte, _ float64) (bool, error) {
			return set.AddMember(member)
		})
	}
}
