// Package list has the commands of lists.
package list

import (
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var (
	openList   = registry.Transaction.OpenList
	listEnds   = registry.EndNames{First: "left", Last: "right"}
	pushEvents = registry.EndNames{First: "lpush", Last: "rpush"}
	popEvents  = registry.EndNames{First: "lpop", Last: "rpop"}

	errIndexOutOfRange = errors.New("ERR index out of range")
)

// Family registers the commands.
var Family = registry.Family{Commands: []*registry.Spec{
	registry.NewSpec("lpush", -3, "write denyoom fast", registry.OneKey, push{direction: collection.FromFirst}.runPush),
	registry.NewSpec("rpush", -3, "write denyoom fast", registry.OneKey, push{direction: collection.FromLast}.runPush),
	registry.NewSpec("lpushx", -3, "write denyoom fast", registry.OneKey, push{direction: collection.FromFirst, needsKey: true}.runPush),
	registry.NewSpec("rpushx", -3, "write denyoom fast", registry.OneKey, push{direction: collection.FromLast, needsKey: true}.runPush),
	registry.NewSpec("lset", 4, "write denyoom", registry.OneKey, runSet),
	registry.NewSpec("ltrim", 4, "write", registry.OneKey, runTrim),
	registry.NewSpec("linsert", 5, "write denyoom", registry.OneKey, runInsert),
	registry.NewSpec("lrem", 4, "write", registry.OneKey, runRemove),
	registry.NewSpec("llen", 2, "readonly fast", registry.OneKey, registry.NewCountCommand(openList)),
	registry.NewSpec("lindex", 3, "readonly", registry.OneKey, runIndex).MarkValueReply(),
	registry.NewSpec("lrange", 4, "readonly", registry.OneKey, runRange).MarkValueReply(),
	registry.NewSpec("lpos", -3, "readonly", registry.OneKey, runPosition),
	registry.NewSpec("lpop", -2, "write fast", registry.OneKey, newPopCommand("lpop", collection.FromFirst)).MarkValueReply(),
	registry.NewSpec("rpop", -2, "write fast", registry.OneKey, newPopCommand("rpop", collection.FromLast)).MarkValueReply(),
	registry.NewSpec("lmove", 5, "write denyoom", registry.TwoKeys, runMove).MarkValueReply(),
	registry.NewSpec("rpoplpush", 3, "write denyoom", registry.TwoKeys, runPopPush).MarkValueReply(),
	registry.NewMultiPopKeys(1).NewSpec("lmpop", -4, "write", runMultiPop).MarkValueReply(),

	blockingPop.AttachTo(registry.NewSpec("blpop", -3, "write blocking", registry.KeysBeforeTimeout, newBlockingPopCommand(collection.FromFirst))),
	blockingPop.AttachTo(registry.NewSpec("brpop", -3, "write blocking", registry.KeysBeforeTimeout, newBlockingPopCommand(collection.FromLast))),
	blockingMove.AttachTo(registry.NewSpec("blmove", 6, "write denyoom blocking", registry.TwoKeys, runBlockingMove)),
	blockingMove.AttachTo(registry.NewSpec("brpoplpush", 4, "write denyoom blocking", registry.TwoKeys, runBlockingPopPush)),
	registry.NewBlockingMultiPop("blmpop", rowformat.TypeList, listEnds, runMultiPop),
}}

type push struct {
	direction collection.Direction
	needsKey  bool
}

func (p push) runPush(tx registry.Transaction, arguments [][]byte) error {
	list, err := tx.OpenList(arguments[1])
	if err != nil {
		return err
	}
	if !p.needsKey || list.GetCount() > 0 {
		for _, element := range arguments[2:] {
			if err := list.PushElement(p.direction, element); err != nil {
				return err
			}
		}
	}
	tx.GetReply().WriteInteger(int64(list.GetCount()))
	tx.NameEvent(pushEvents.SelectName(p.direction))
	return registry.SaveIfModified(tx, arguments[1], list.GetCount() > 0)
}

// parseIndex returns the index from the left for an argument that may count from the right.
func parseIndex(list *collection.List, argument []byte) (index int, isInRange bool, err error) {
	value, err := registry.ParseInteger(argument)
	if index = int(value); index < 0 {
		index += list.GetCount()
	}
	return index, err == nil && index >= 0 && index < list.GetCount(), err
}

// runIndex runs LINDEX key index.
func runIndex(tx registry.Transaction, arguments [][]byte) error {
	list, err := tx.OpenList(arguments[1])
	if err != nil {
		return err
	}
	var element []byte
	index, isInRange, err := parseIndex(list, arguments[2])
	if isInRange {
		element, err = list.GetElement(index)
	} else if list.GetCount() == 0 {
		err = nil // Redis does not parse the index for an absent key.
	}
	tx.GetReply().WriteOptionalBulk(element, isInRange)
	return err
}

// runSet runs LSET key index element.
func runSet(tx registry.Transaction, arguments [][]byte) error {
	list, err := tx.OpenList(arguments[1])
	if err != nil {
		return err
	}
	index, isInRange, err := parseIndex(list, arguments[2])
	switch {
	case list.GetCount() == 0:
		return registry.ErrNoSuchKey
	case err != nil:
		return err
	case !isInRange:
		return errIndexOutOfRange
	}
	if err := list.SetElement(index, arguments[3]); err != nil {
		return err
	}
	tx.GetReply().WriteConstant(resp.OK)
	return tx.SaveCollection(arguments[1])
}

// openRange resolves the arguments "key start stop".
func openRange(tx registry.Transaction, arguments [][]byte) (list *collection.List, indexes collection.Range, err error) {
	requested, err := registry.ParseIndexRange(arguments[2], arguments[3])
	if err == nil {
		list, err = tx.OpenList(arguments[1])
	}
	if err != nil {
		return nil, indexes, err
	}
	return list, requested.ResolveIndexes(list.GetCount()), nil
}

func runRange(tx registry.Transaction, arguments [][]byte) error {
	list, indexes, err := openRange(tx, arguments)
	if err != nil {
		return err
	}
	tx.GetReply().WriteArrayHeader(indexes.GetCount())
	return list.VisitRange(indexes, collection.FromFirst, tx.GetReply().WriteMember)
}

// runTrim runs LTRIM key start stop. As in Redis, it invalidates a WATCH even if it removes nothing.
func runTrim(tx registry.Transaction, arguments [][]byte) error {
	list, indexes, err := openRange(tx, arguments)
	if tx.GetReply().WriteConstant(resp.OK); err != nil || list.GetCount() == 0 {
		return err
	}
	if err := list.TrimToRange(indexes); err != nil {
		return err
	}
	return tx.SaveCollection(arguments[1])
}
