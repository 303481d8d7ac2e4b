package sortedset

import (
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var scoreEnds = registry.EndNames{First: "min", Last: "max"}

// popMembers removes count members of the sorted set at key, and passes them to write.
func popMembers(tx registry.Transaction, key []byte, set *collection.SortedSet, direction collection.Direction, count int, write func([]byte, float64) bool) error {
	if err := set.PopMembers(direction, count, write); err != nil {
		return err
	}
	tx.NameEvent(registry.EndNames{First: "zpopmin", Last: "zpopmax"}.SelectName(direction))
	return registry.SaveIfModified(tx, key, count > 0)
}

// newPopCommand returns the function of ZPOPMIN or ZPOPMAX key [count].
func newPopCommand(direction collection.Direction) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		count, err := registry.ParsePopCount(arguments[2:])
		if err != nil {
			return err
		}
		set, err := tx.OpenSortedSet(arguments[1])
		if err != nil {
			return err
		}
		if count = min(count, set.GetCount()); len(arguments) > 2 {
			tx.GetReply().WritePairsHeader(count)
		} else {
			tx.GetReply().WriteArrayHeader(2 * count)
		}
		return popMembers(tx, arguments[1], set, direction, count, newMemberWriter(tx.GetReply(), true))
	}
}

// runMultiPop runs ZMPOP numkeys key [key ...] MIN|MAX [COUNT count].
func runMultiPop(tx registry.Transaction, _, keys, options [][]byte) error {
	direction, count, err := scoreEnds.ParseMultiPop(options)
	if err != nil {
		return err
	}
	set, index, err := registry.OpenFirstNonEmpty(tx, openSortedSet, keys)
	if err != nil || index < 0 {
		return err
	}
	reply := tx.GetReply()
	reply.WriteArrayHeader(2)
	reply.WriteBulk(keys[index])
	reply.WriteArrayHeader(min(count, set.GetCount()))
	writeMember := newMemberWriter(reply, true)
	return popMembers(tx, keys[index], set, direction, count, func(member []byte, score float64) bool {
		reply.WriteArrayHeader(2)
		return writeMember(member, score)
	})
}

var blockingPop = registry.Blocking{Type: rowformat.TypeSortedSet}

// newBlockingPopCommand returns the function of BZPOPMIN or BZPOPMAX key [key ...] timeout.
func newBlockingPopCommand(direction collection.Direction) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		set, key, err := registry.StartBlockingPop(tx, openSortedSet, arguments, 3)
		if set == nil {
			return err
		}
		return popMembers(tx, key, set, direction, 1, newMemberWriter(tx.GetReply(), true))
	}
}
