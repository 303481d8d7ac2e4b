package sortedset

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

var (
	errScoreBound   = registry.Refuse(errors.New("ERR min or max is not a float"))
	errLexicalBound = registry.Refuse(errors.New("ERR min or max not valid string range item"))
)

// boundKind says what the two bounds of a range are.
type boundKind int

const (
	byRank boundKind = iota
	byScore
	byMember
)

// parseScoreBound accepts, like Redis, all that C's strtod consumes entirely, except NaN. An empty text is 0.
func parseScoreBound(tx registry.Transaction, argument []byte) (collection.ScoreBound, error) {
	text, isExclusive := bytes.CutPrefix(argument, []byte("("))
	score, length := number.ParsePrefix(string(text))
	err := registry.ChargeDouble(tx, text, score)
	if length < len(text) || math.IsNaN(score) {
		return collection.ScoreBound{}, errScoreBound
	}
	return collection.ScoreBound{Score: score, IsExclusive: isExclusive}, err
}

func parseLexicalBound(_ registry.Transaction, argument []byte) (collection.LexicalBound, error) {
	switch {
	case string(argument) == "-":
		return collection.LexicalBound{Infinity: -1}, nil
	case string(argument) == "+":
		return collection.LexicalBound{Infinity: 1}, nil
	case len(argument) > 0 && (argument[0] == '(' || argument[0] == '['):
		return collection.LexicalBound{Member: argument[1:], IsExclusive: argument[0] == '('}, nil
	}
	return collection.LexicalBound{}, errLexicalBound
}

// openBoundedRange is openRange for bounds of type B.
func openBoundedRange[B any](tx registry.Transaction, key, minimum, maximum []byte,
	parseBound func(registry.Transaction, []byte) (B, error), findRange func(*collection.SortedSet, B, B) (collection.Range, error),
) (set *collection.SortedSet, ranks collection.Range, err error) {
	lowerBound, lowerErr := parseBound(tx, minimum)
	upperBound, upperErr := parseBound(tx, maximum)
	if err = cmp.Or(lowerErr, upperErr); err == nil {
		set, err = tx.OpenSortedSet(key)
	}
	if err == nil {
		ranks, err = findRange(set, lowerBound, upperBound)
	}
	return set, ranks, err
}

// openRange opens the sorted set at key, and returns the ranks from minimum to maximum.
func (k boundKind) openRange(tx registry.Transaction, key, minimum, maximum []byte) (set *collection.SortedSet, ranks collection.Range, err error) {
	switch k {
	case byScore:
		return openBoundedRange(tx, key, minimum, maximum, parseScoreBound, (*collection.SortedSet).FindScoreRange)
	case byMember:
		if tx.GetClusterVersion() < 2 {
			return openBoundedRange(tx, key, minimum, maximum, parseLexicalBound, (*collection.SortedSet).FindLexicalRangeOfLowestScore)
		}
		return openBoundedRange(tx, key, minimum, maximum, parseLexicalBound, (*collection.SortedSet).FindLexicalRange)
	}
	requested, err := registry.ParseIndexRange(minimum, maximum)
	if err == nil {
		set, err = tx.OpenSortedSet(key)
	}
	if err == nil {
		ranks = requested.ResolveIndexes(set.GetCount())
	}
	return set, ranks, err
}

// runCount runs ZCOUNT or ZLEXCOUNT key min max.
func (k boundKind) runCount(tx registry.Transaction, arguments [][]byte) error {
	_, ranks, err := k.openRange(tx, arguments[1], arguments[2], arguments[3])
	tx.GetReply().WriteInteger(int64(ranks.GetCount()))
	return err
}

// runRemove runs ZREMRANGEBYRANK, ZREMRANGEBYSCORE or ZREMRANGEBYLEX key min max.
func (k boundKind) runRemove(tx registry.Transaction, arguments [][]byte) error {
	set, ranks, err := k.openRange(tx, arguments[1], arguments[2], arguments[3])
	if err == nil {
		if tx.GetClusterVersion() >= 2 {
			set.DeferLongMembers()
		}
		err = set.RemoveRange(ranks)
	}
	if err != nil {
		return err
	}
	tx.GetReply().WriteInteger(int64(ranks.GetCount()))
	return registry.SaveIfModified(tx, arguments[1], ranks.GetCount() > 0)
}
