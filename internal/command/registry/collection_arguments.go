package registry

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// What Collections.ChargeBytes counts for work that neither the arguments nor the loaded pages bound.
// Results depend on these values, so they are part of the log's format.
const (
	// LookupCostBytes is the charge for finding one member by name or rank.
	LookupCostBytes = 64
	// UpdateCostBytes is the charge for inserting or removing one member.
	UpdateCostBytes = 256
)

var (
	errNegativeCount = Refuse(errors.New("ERR value is out of range, must be positive"))
	errNotNegatable  = Refuse(fmt.Errorf("ERR value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64))
	errPairCount     = Refuse(errors.New("ERR value is out of range"))
	errPopCount      = Refuse(errors.New("ERR count should be greater than 0"))

	// ErrBadOption is ErrSyntax as a refusal, for Spec.Run.
	ErrBadOption = Refuse(ErrSyntax)
)

// ParseAtLeast returns failure unless argument is an integer of at least minimum.
func ParseAtLeast(argument []byte, minimum int, failure error) (int, error) {
	value, isInteger := integer.ParseCanonical(argument)
	if !isInteger || int(value) < minimum {
		return 0, failure
	}
	return int(value), nil
}

// ParseNegatable parses an integer whose negation does not overflow.
func ParseNegatable(argument []byte) (int, error) {
	value, err := ParseInteger(argument)
	if value == math.MinInt64 {
		return 0, errNotNegatable
	}
	return int(value), err
}

// ParsePopCount parses the optional count that follows the key of a pop. It defaults to 1.
func ParsePopCount(options [][]byte) (int, error) {
	switch len(options) {
	case 0:
		return 1, nil
	case 1:
		return ParseAtLeast(options[0], 0, errNegativeCount)
	}
	return 0, ErrBadOption
}

// FindKeyword returns the index of word among keywords, or -1.
func FindKeyword(word []byte, keywords []string) int {
	return slices.IndexFunc(keywords, func(keyword string) bool { return IsKeyword(word, keyword) })
}

// EndNames are the keywords or events, in lower case, for the two ends of a collection.
type EndNames struct{ First, Last string }

// SelectName returns the name of the end at which direction starts.
func (n EndNames) SelectName(direction collection.Direction) string {
	if direction == collection.FromLast {
		return n.Last
	}
	return n.First
}

// ParseDirection returns the direction that starts at the end that argument names.
func (n EndNames) ParseDirection(argument []byte) (collection.Direction, error) {
	switch {
	case IsKeyword(argument, n.First):
		return collection.FromFirst, nil
	case IsKeyword(argument, n.Last):
		return collection.FromLast, nil
	}
	return collection.FromFirst, ErrBadOption
}

// ParseMultiPop parses "end [COUNT count]", which follows the keys of LMPOP and ZMPOP.
func (n EndNames) ParseMultiPop(options [][]byte) (direction collection.Direction, count int, err error) {
	if len(options) == 0 {
		return direction, 0, ErrBadOption
	}
	if direction, err = n.ParseDirection(options[0]); err != nil || len(options) == 1 {
		return direction, 1, err
	}
	if len(options) < 3 || !IsKeyword(options[1], "count") {
		return direction, 0, ErrBadOption
	}
	if count, err = ParseAtLeast(options[2], 1, errPopCount); err == nil && len(options) > 3 {
		err = ErrBadOption
	}
	return direction, count, err
}

// NewMultiPopKeys describes the keys of LMPOP, ZMPOP and their blocking forms.
func NewMultiPopKeys(countIndex int) CountedKeys {
	return CountedKeys{CountIndex: countIndex, NotInteger: ErrKeyCount, TooFew: ErrKeyCount, TooMany: ErrSyntax}
}

// IndexRange is an inclusive range of indexes or ranks. A negative one counts from the end.
type IndexRange struct{ start, stop int64 }

// ParseIndexRange parses the arguments start and stop.
func ParseIndexRange(start, stop []byte) (indexes IndexRange, err error) {
	if indexes.start, err = ParseInteger(start); err == nil {
		indexes.stop, err = ParseInteger(stop)
	}
	return indexes, err
}

// ResolveIndexes returns the part of the range that is within a collection of memberCount members.
func (r IndexRange) ResolveIndexes(memberCount int) collection.Range {
	start, stop := int(r.start), int(r.stop)
	if start < 0 {
		start = max(start+memberCount, 0)
	}
	if stop < 0 {
		stop += memberCount
	}
	if stop = min(stop, memberCount-1); start > stop {
		return collection.Range{}
	}
	return collection.Range{Start: start, End: stop + 1}
}

// ParseSample parses "[count [pairKeyword]]", which follows the key of SRANDMEMBER, HRANDFIELD and ZRANDMEMBER.
func ParseSample(options [][]byte, pairKeyword string) (sample collection.Sample, hasPairs bool, err error) {
	if len(options) == 0 {
		return collection.Sample{Count: 1}, false, nil
	}
	count, err := ParseNegatable(options[0])
	sample, hasPairs = collection.Sample{Count: max(count, -count), AllowsRepeats: count < 0}, len(options) > 1
	switch {
	case err != nil:
	case len(options) > 2 || hasPairs && !IsKeyword(options[1], pairKeyword):
		err = ErrBadOption
	case hasPairs && sample.Count > math.MaxInt64/2:
		err = errPairCount
	}
	return sample, hasPairs, err
}
