package sortedset

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/algebra"
	"github.com/vurelia/onetrip/internal/command/registry"
)

var (
	errWeight = registry.Refuse(errors.New("ERR weight value is not a float"))

	aggregateNames = []string{algebra.AggregateSum: "sum", algebra.AggregateMin: "min", algebra.AggregateMax: "max", algebra.AggregateCount: "count"}
)

// combination describes ZUNION, ZINTER, ZDIFF or one of their STORE forms.
type combination struct {
	operator             algebra.Operator
	hasWeights, isStored bool
}

func newOperandKeys(name string) registry.CountedKeys {
	return registry.CountedKeys{
		CountIndex: 1, NotInteger: registry.ErrNotInteger, TooMany: registry.ErrSyntax,
		TooFew: fmt.Errorf("ERR at least 1 input key is needed for '%s' command", name),
	}
}

func (c combination) newSpec(name string) *registry.Spec {
	keys := newOperandKeys(name)
	if !c.isStored {
		return keys.NewSpec(name, -3, "readonly", c.runCombination)
	}
	keys.CountIndex, keys.HasDestination = 2, true
	return keys.NewSpec(name, -4, "write denyoom", c.runCombination)
}

// parseOptions parses [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX|COUNT] [WITHSCORES] into query.
func (c combination) parseOptions(tx registry.Transaction, query *algebra.Query, options [][]byte) (hasScores bool, err error) {
	for ; len(options) > 0; options = options[1:] {
		switch {
		case c.hasWeights && len(options) > len(query.Operands) && registry.IsKeyword(options[0], "weights"):
			for index := range query.Operands {
				weight, err := registry.ParseChargedDouble(tx, options[1], errWeight)
				if err != nil {
					return false, err
				}
				query.Operands[index].Weight, options = weight, options[1:]
			}
		case c.hasWeights && len(options) > 1 && registry.IsKeyword(options[0], "aggregate"):
			index := registry.FindKeyword(options[1], aggregateNames)
			if index < 0 {
				return false, registry.ErrBadOption
			}
			query.Aggregate, options = algebra.Aggregate(index), options[1:]
		case !c.isStored && registry.IsKeyword(options[0], "withscores"):
			hasScores = true
		default:
			return false, registry.ErrBadOption
		}
	}
	return hasScores, nil
}

func (c combination) runCombination(tx registry.Transaction, arguments, keys, options [][]byte) error {
	query, err := algebra.OpenQuery(tx, keys, true)
	if err != nil {
		return err
	}
	hasScores, err := c.parseOptions(tx, query, options)
	if err != nil {
		return err
	}
	members, err := c.operator(query)
	if err != nil {
		return err
	}
	slices.SortFunc(members, func(a, b algebra.Member) int {
		return cmp.Or(cmp.Compare(a.Score, b.Score), bytes.Compare(a.Name, b.Name))
	})
	if c.isStored {
		return storeMembers(tx, arguments[1], members)
	}
	writeMembersHeader(tx.GetReply(), len(members), hasScores)
	writeMember := newMemberWriter(tx.GetReply(), hasScores)
	for _, member := range members {
		writeMember(member.Name, member.Score)
	}
	return nil
}
