package list

import (
	"cmp"
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// This file has the commands that search for an element, in linear time.

var (
	pivotSides = registry.EndNames{First: "before", Last: "after"}

	errZeroRank = registry.Refuse(errors.New(
		"ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list"))
	errNegativeCount     = registry.Refuse(errors.New("ERR COUNT can't be negative"))
	errNegativeMaxLength = registry.Refuse(errors.New("ERR MAXLEN can't be negative"))
)

// search selects matches as the options of LPOS do. A count or maxLength of 0 means no limit.
type search struct {
	direction                      collection.Direction
	skippedCount, count, maxLength int
}

// findMatches returns indexes of element, in the order of the search.
func (s search) findMatches(list *collection.List, element []byte) (indexes []int, err error) {
	examined := collection.Range{End: min(cmp.Or(s.maxLength, list.GetCount()), list.GetCount())}
	if s.direction == collection.FromLast {
		examined = collection.Range{Start: list.GetCount() - examined.End, End: list.GetCount()}
	}
	err = list.VisitMatches(examined, s.direction, element, func(index int) bool {
		if s.skippedCount--; s.skippedCount < 0 {
			indexes = append(indexes, index)
		}
		return s.count == 0 || len(indexes) < s.count
	})
	return indexes, err
}

func parseSearch(options [][]byte) (parsed search, hasCount bool, err error) {
	for parsed.count = 1; err == nil && len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return parsed, false, registry.ErrBadOption
		case registry.IsKeyword(options[0], "rank"):
			var rank int
			if rank, err = registry.ParseNegatable(options[1]); err == nil && rank == 0 {
				err = errZeroRank
			}
			parsed.direction, parsed.skippedCount = rank < 0, max(rank, -rank)-1
		case registry.IsKeyword(options[0], "count"):
			hasCount = true
			parsed.count, err = registry.ParseAtLeast(options[1], 0, errNegativeCount)
		case registry.IsKeyword(options[0], "maxlen"):
			parsed.maxLength, err = registry.ParseAtLeast(options[1], 0, errNegativeMaxLength)
		default:
			err = registry.ErrBadOption
		}
	}
	return parsed, hasCount, err
}

// runPosition runs LPOS key element [RANK rank] [COUNT count] [MAXLEN length].
func runPosition(tx registry.Transaction, arguments [][]byte) error {
	parsed, hasCount, err := parseSearch(arguments[3:])
	if err != nil {
		return err
	}
	list, err := tx.OpenList(arguments[1])
	if err != nil {
		return err
	}
	indexes, err := parsed.findMatches(list, arguments[2])
	if err = cmp.Or(err, registry.ChargeMembers(tx, len(indexes), registry.LookupCostBytes)); err != nil {
		return err
	}
	if hasCount {
		tx.GetReply().WriteArrayHeader(len(indexes))
	} else if len(indexes) == 0 {
		tx.GetReply().WriteConstant(resp.Null)
	}
	for _, index := range indexes {
		tx.GetReply().WriteInteger(int64(index))
	}
	return nil
}

// runInsert runs LINSERT key BEFORE|AFTER pivot element.
func runInsert(tx registry.Transaction, arguments [][]byte) error {
	side, err := pivotSides.ParseDirection(arguments[2])
	if err != nil {
		return err
	}
	list, err := tx.OpenList(arguments[1])
	if err != nil || list.GetCount() == 0 {
		tx.GetReply().WriteInteger(0)
		return err
	}
	indexes, err := search{count: 1}.findMatches(list, arguments[3])
	if err != nil || len(indexes) == 0 {
		tx.GetReply().WriteInteger(-1)
		return err
	}
	if side == collection.FromLast {
		indexes[0]++
	}
	if err := list.InsertElement(indexes[0], arguments[4]); err != nil {
		return err
	}
	tx.GetReply().WriteInteger(int64(list.GetCount()))
	return tx.SaveCollection(arguments[1])
}

// runRemove runs LREM key count element.
func runRemove(tx registry.Transaction, arguments [][]byte) error {
	count, err := registry.ParseNegatable(arguments[2])
	if err != nil {
		return err
	}
	list, err := tx.OpenList(arguments[1])
	if err != nil {
		return err
	}
	indexes, err := search{direction: count < 0, count: max(count, -count)}.findMatches(list, arguments[3])
	if err = cmp.Or(err, registry.ChargeMembers(tx, len(indexes), registry.UpdateCostBytes)); err != nil {
		return err
	}
	slices.Sort(indexes)
	for _, index := range slices.Backward(indexes) {
		if err := list.RemoveRange(collection.Range{Start: index, End: index + 1}); err != nil {
			return err
		}
	}
	tx.GetReply().WriteInteger(int64(len(indexes)))
	return registry.SaveIfModified(tx, arguments[1], len(indexes) > 0)
}
