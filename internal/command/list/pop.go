package list

import (
	"bytes"
	"cmp"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// popElements moves count elements of the list at key to the reply.
func popElements(tx registry.Transaction, key []byte, list *collection.List, direction collection.Direction, count int) error {
	if err := list.PopElements(direction, count, tx.GetReply().WriteMember); err != nil {
		return err
	}
	tx.NameEvent(popEvents.SelectName(direction))
	return registry.SaveIfModified(tx, key, count > 0)
}

// newPopCommand returns the function of LPOP or RPOP key [count].
func newPopCommand(name string, direction collection.Direction) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		if len(arguments) > 3 {
			return registry.Refuse(registry.NewArityError(name))
		}
		count, err := registry.ParsePopCount(arguments[2:])
		if err != nil {
			return err
		}
		list, err := tx.OpenList(arguments[1])
		if err != nil {
			return err
		}
		count = min(count, list.GetCount())
		switch hasCount := len(arguments) == 3; {
		case hasCount && list.GetCount() == 0:
			tx.GetReply().WriteConstant(resp.NullArray)
		case hasCount:
			tx.GetReply().WriteArrayHeader(count)
		case count == 0:
			tx.GetReply().WriteConstant(resp.Null)
		}
		return popElements(tx, arguments[1], list, direction, count)
	}
}

// runMultiPop runs LMPOP numkeys key [key ...] LEFT|RIGHT [COUNT count].
func runMultiPop(tx registry.Transaction, _, keys, options [][]byte) error {
	direction, count, err := listEnds.ParseMultiPop(options)
	if err != nil {
		return err
	}
	list, index, err := registry.OpenFirstNonEmpty(tx, openList, keys)
	if err != nil || index < 0 {
		return err
	}
	reply := tx.GetReply()
	reply.WriteArrayHeader(2)
	reply.WriteBulk(keys[index])
	reply.WriteArrayHeader(min(count, list.GetCount()))
	return popElements(tx, keys[index], list, direction, count)
}

func parseMoveEnds(arguments [][]byte) (sourceEnd, destinationEnd collection.Direction, err error) {
	sourceEnd, sourceErr := listEnds.ParseDirection(arguments[3])
	destinationEnd, destinationErr := listEnds.ParseDirection(arguments[4])
	return sourceEnd, destinationEnd, cmp.Or(sourceErr, destinationErr)
}

// runMove runs LMOVE source destination LEFT|RIGHT LEFT|RIGHT.
func runMove(tx registry.Transaction, arguments [][]byte) error {
	sourceEnd, destinationEnd, err := parseMoveEnds(arguments)
	if err != nil {
		return err
	}
	return moveElement(tx, arguments[1], arguments[2], sourceEnd, destinationEnd)
}

// runPopPush runs RPOPLPUSH source destination.
func runPopPush(tx registry.Transaction, arguments [][]byte) error {
	return moveElement(tx, arguments[1], arguments[2], collection.FromLast, collection.FromFirst)
}

func moveElement(tx registry.Transaction, sourceKey, destinationKey []byte, sourceEnd, destinationEnd collection.Direction) error {
	source, err := tx.OpenList(sourceKey)
	if err != nil || source.GetCount() == 0 {
		tx.GetReply().WriteConstant(resp.Null)
		return err
	}
	destination, err := tx.OpenList(destinationKey)
	if err != nil {
		return err
	}
	var moved []byte
	err = source.PopElements(sourceEnd, 1, func(element []byte) bool {
		moved = bytes.Clone(element)
		return true
	})
	if err == nil {
		err = destination.PushElement(destinationEnd, moved)
	}
	if err != nil {
		return err
	}
	tx.GetReply().WriteBulk(moved)
	if source == destination { // It is saved once.
		tx.LoadKey(sourceKey).ReportEvent(feed.ClassList, pushEvents.SelectName(destinationEnd))
	}
	tx.NameEvent(popEvents.SelectName(sourceEnd))
	err = tx.SaveCollection(sourceKey)
	tx.NameEvent(pushEvents.SelectName(destinationEnd))
	return cmp.Or(err, tx.SaveCollection(destinationKey))
}
