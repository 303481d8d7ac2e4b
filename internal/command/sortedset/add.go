package sortedset

import (
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

var (
	errPresenceOptions   = registry.Refuse(errors.New("ERR XX and NX options at the same time are not compatible"))
	errComparisonOptions = registry.Refuse(errors.New("ERR GT, LT, and/or NX options at the same time are not compatible"))
	errIncrementPairs    = registry.Refuse(errors.New("ERR INCR option supports a single increment-element pair"))
	errScore             = registry.Refuse(registry.ErrNotFloat)
	errNaNScore          = errors.New("ERR resulting score is not a number (NaN)")
)

// addition has the options and the counts of one ZADD.
type addition struct {
	ifAbsent, ifPresent, ifGreater, ifLess bool
	countsUpdates, isIncrement             bool
	addedCount, updatedCount               int64
}

// parseOption reports whether word is an option.
func (a *addition) parseOption(word []byte) bool {
	var buffer [registry.MaxKeywordBytes]byte
	switch string(registry.LowerKeyword(&buffer, word)) {
	case "nx":
		a.ifAbsent = true
	case "xx":
		a.ifPresent = true
	case "gt":
		a.ifGreater = true
	case "lt":
		a.ifLess = true
	case "ch":
		a.countsUpdates = true
	case "incr":
		a.isIncrement = true
	default:
		return false
	}
	return true
}

// parseOptions returns the scores and members that follow the options in words.
func (a *addition) parseOptions(words [][]byte) (pairs [][]byte, err error) {
	for len(words) > 0 && a.parseOption(words[0]) {
		words = words[1:]
	}
	switch {
	case len(words) == 0 || len(words)%2 != 0:
		err = registry.ErrBadOption
	case a.ifAbsent && a.ifPresent:
		err = errPresenceOptions
	case a.ifAbsent && (a.ifGreater || a.ifLess) || a.ifGreater && a.ifLess:
		err = errComparisonOptions
	case a.isIncrement && len(words) > 2:
		err = errIncrementPairs
	}
	return words, err
}

// applyScore returns the member's new score, and whether the conditions held.
func (a *addition) applyScore(set *collection.SortedSet, member []byte, score float64) (newScore float64, isApplied bool, err error) {
	current, isFound, err := set.GetScore(member)
	if isFound && a.isIncrement {
		score += current
	}
	switch {
	case err != nil || isFound && a.ifAbsent || !isFound && a.ifPresent:
		return 0, false, err
	case math.IsNaN(score):
		return 0, false, errNaNScore
	case !isFound:
		a.addedCount++
	case a.ifGreater && score <= current || a.ifLess && score >= current:
		return 0, false, nil
	case score == current:
		return score, true, nil
	default:
		a.updatedCount++
	}
	_, err = set.SetScore(member, score)
	return score, true, err
}

// runAdd runs ZADD key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...], or ZINCRBY.
func (a addition) runAdd(tx registry.Transaction, arguments [][]byte) error {
	pairs, err := a.parseOptions(arguments[2:])
	if err != nil {
		return err
	}
	scores := make([]float64, 0, 8)
	for index := 0; index < len(pairs); index += 2 {
		score, err := registry.ParseChargedDouble(tx, pairs[index], errScore)
		if err != nil {
			return err
		}
		scores = append(scores, score)
	}
	set, err := tx.OpenSortedSet(arguments[1])
	newScore, isApplied := 0.0, false
	for index := 0; err == nil && index < len(scores); index++ {
		newScore, isApplied, err = a.applyScore(set, pairs[2*index+1], scores[index])
	}
	switch {
	case err != nil:
		return err
	case a.isIncrement:
		writeOptionalScore(tx.GetReply(), newScore, isApplied)
	case a.countsUpdates:
		tx.GetReply().WriteInteger(a.addedCount + a.updatedCount)
	default:
		tx.GetReply().WriteInteger(a.addedCount)
	}
	if a.isIncrement {
		tx.NameEvent("zincr")
	}
	return registry.SaveIfModified(tx, arguments[1], a.addedCount+a.updatedCount > 0)
}
