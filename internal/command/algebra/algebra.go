// Package algebra computes unions, intersections and differences for the commands of sets and sorted sets.
package algebra

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Member is a member of a result. Name is a copy.
type Member struct {
	Name  []byte
	Score float64
}

// Operand is a sorted set, or a set whose members have the score 1.
type Operand struct {
	Weight    float64
	set       *collection.Set
	sortedSet *collection.SortedSet
}

func (o Operand) getCount() int {
	if o.set != nil {
		return o.set.GetCount()
	}
	return o.sortedSet.GetCount()
}

// findScore looks up a member that an iteration of visited has produced with visitedScore.
func (o Operand) findScore(member []byte, visited Operand, visitedScore float64) (score float64, isFound bool, err error) {
	switch {
	case o.set == visited.set && o.sortedSet == visited.sortedSet:
		return visitedScore, true, nil
	case o.set != nil:
		isFound, err = o.set.HasMember(member)
		return 1, isFound, err
	}
	return o.sortedSet.GetScore(member)
}

func (o Operand) visitMembers(visit func(member []byte, score float64) bool) error {
	if o.set != nil {
		return o.set.VisitMembers(func(member []byte) bool { return visit(member, 1) })
	}
	return o.sortedSet.VisitRange(collection.Range{End: o.getCount()}, collection.FromFirst, visit)
}

// Aggregate selects how the weighted scores of a member are combined.
type Aggregate int

// The values of the option AGGREGATE. AggregateCount adds the weights.
const (
	AggregateSum Aggregate = iota
	AggregateMin
	AggregateMax
	AggregateCount
)

func (a Aggregate) applyWeight(score, weight float64) float64 {
	if a == AggregateCount {
		return weight
	}
	return float64(score * weight) // The conversion prevents a fused multiply-add, whose result depends on the processor.
}

func (a Aggregate) combineScores(total, score float64) float64 {
	switch {
	case a == AggregateSum || a == AggregateCount:
		return replaceNaN(total + score)
	case a == AggregateMin && score < total, a == AggregateMax && score > total:
		return score
	}
	return total
}

func replaceNaN(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

// Query has the inputs of one Operator.
type Query struct {
	Operands  []Operand
	Aggregate Aggregate
	tx        registry.Transaction
	// err is the error that has stopped an iteration.
	err error
}

// Operator is a Compute method of Query. The order of its result depends only on the operands' members.
type Operator func(*Query) ([]Member, error)

// OpenQuery opens the operands at keys, each with the weight 1.
func OpenQuery(tx registry.Transaction, keys [][]byte, allowsSortedSets bool) (query *Query, err error) {
	query = &Query{tx: tx, Operands: make([]Operand, len(keys))}
	for index := 0; err == nil && index < len(keys); index++ {
		operand, key := &query.Operands[index], keys[index]
		if operand.Weight = 1; allowsSortedSets && tx.LoadKey(key).GetType() == rowformat.TypeSortedSet {
			operand.sortedSet, err = tx.OpenSortedSet(key)
		} else {
			operand.set, err = tx.OpenSet(key)
		}
	}
	return query, err
}

// sortOperands puts the smallest operand first. Redis adds scores in that order.
func (q *Query) sortOperands() {
	slices.SortStableFunc(q.Operands, func(a, b Operand) int { return cmp.Compare(a.getCount(), b.getCount()) })
}

func (q *Query) chargeLookup(member []byte) (isWithinLimit bool) {
	q.err = q.tx.ChargeBytes(registry.LookupCostBytes + len(member))
	return q.err == nil
}

// ComputeUnion returns the members of any operand.
func (q *Query) ComputeUnion() (members []Member, err error) {
	q.sortOperands()
	indexesByName := map[string]int{}
	for _, operand := range q.Operands {
		err = operand.visitMembers(func(member []byte, score float64) bool {
			score = replaceNaN(q.Aggregate.applyWeight(score, operand.Weight))
			if index, isPresent := indexesByName[string(member)]; isPresent {
				members[index].Score = q.Aggregate.combineScores(members[index].Score, score)
			} else {
				indexesByName[string(member)] = len(members)
				members = append(members, Member{bytes.Clone(member), score})
			}
			return q.chargeLookup(member)
		})
		if err = cmp.Or(err, q.err); err != nil {
			return nil, err
		}
	}
	return members, nil
}

// ComputeIntersection returns the members of all operands.
func (q *Query) ComputeIntersection() ([]Member, error) {
	q.sortOperands()
	return q.filterFirstOperand(true, math.MaxInt)
}

// ComputeDifference returns the members that only the first operand has.
func (q *Query) ComputeDifference() ([]Member, error) {
	return q.filterFirstOperand(false, math.MaxInt)
}

// filterFirstOperand returns up to limit members whose presence in each other operand equals mustBePresent.
func (q *Query) filterFirstOperand(mustBePresent bool, limit int) (members []Member, err error) {
	first := q.Operands[0]
	err = first.visitMembers(func(member []byte, firstScore float64) bool {
		total := replaceNaN(q.Aggregate.applyWeight(firstScore, first.Weight))
		for _, operand := range q.Operands[1:] {
			score, isFound, err := operand.findScore(member, first, firstScore)
			if q.err = err; err != nil || !q.chargeLookup(member) || isFound != mustBePresent {
				return q.err == nil
			}
			if isFound {
				total = q.Aggregate.combineScores(total, q.Aggregate.applyWeight(score, operand.Weight))
			}
		}
		members = append(members, Member{bytes.Clone(member), total})
		return q.chargeLookup(member) && len(members) < limit
	})
	return members, cmp.Or(err, q.err)
}

var errNegativeLimit = registry.Refuse(errors.New("ERR LIMIT can't be negative"))

// NewCardinalityCommand returns the function of SINTERCARD or ZINTERCARD, whose options are "[LIMIT limit]".
func NewCardinalityCommand(allowsSortedSets bool) func(tx registry.Transaction, _, keys, options [][]byte) error {
	return func(tx registry.Transaction, _, keys, options [][]byte) error {
		limit, limitErr := parseLimit(options)
		if limitErr != nil && !allowsSortedSets { // Only ZINTERCARD checks the types first.
			return limitErr
		}
		query, err := OpenQuery(tx, keys, allowsSortedSets)
		if err = cmp.Or(err, limitErr); err != nil {
			return err
		}
		query.sortOperands()
		members, err := query.filterFirstOperand(true, cmp.Or(limit, math.MaxInt))
		tx.GetReply().WriteInteger(int64(len(members)))
		return err
	}
}

func parseLimit(options [][]byte) (limit int, err error) {
	for ; err == nil && len(options) > 0; options = options[2:] {
		if len(options) < 2 || !registry.IsKeyword(options[0], "limit") {
			return 0, registry.ErrBadOption
		}
		limit, err = registry.ParseAtLeast(options[1], 0, errNegativeLimit)
	}
	return limit, err
}

// StoreMembers replaces the key destination, of any type, by a collection of members, and replies with their number.
func StoreMembers[C any](tx registry.Transaction, destination []byte, members []Member,
	open func(registry.Transaction, []byte) (C, error), add func(target C, member []byte, score float64) (bool, error),
) error {
	if err := registry.ChargeMembers(tx, len(members), registry.UpdateCostBytes); err != nil {
		return err
	}
	if err := tx.LoadKey(destination).CheckCounterValue(nil); err != nil && len(members) > 0 {
		return err
	}
	tx.LoadKey(destination).RemoveValue()
	target, err := open(tx, destination)
	for index := 0; err == nil && index < len(members); index++ {
		_, err = add(target, members[index].Name, members[index].Score)
	}
	if err != nil {
		return err
	}
	if len(members) == 0 {
		tx.LoadKey(destination).ReportRemoval()
	}
	tx.GetReply().WriteInteger(int64(len(members)))
	return registry.SaveIfModified(tx, destination, len(members) > 0)
}
