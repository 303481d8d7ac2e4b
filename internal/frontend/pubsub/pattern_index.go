package pubsub

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
)

const (
	// maxPatternsPerPrefix is the number of patterns that take about as long to match as a search for infixes.
	maxPatternsPerPrefix = 4
	// maxInfixBytes bounds the distinct lengths of infixes, each of which costs a lookup for each byte of a channel.
	maxInfixBytes = 8
	// Matching a pattern may take stepsPerByte for each byte of it and of the channel. All patterns together may take
	// maxExcessSteps more for one message, which is about 1 ms.
	stepsPerByte   = 4
	maxExcessSteps = 1 << 18
)

// patternIndex stores each pattern under a literal that every matching channel contains: its prefix, or else its rarest infix.
type patternIndex struct{ prefixes, infixes *literalTable }

type literalTable struct {
	patterns map[string][]*topic
	// patternCounts counts the patterns by the length of their literal. lengths has its keys in ascending order.
	patternCounts map[int]int
	lengths       []int
}

func newLiteralTable() *literalTable {
	return &literalTable{patterns: map[string][]*topic{}, patternCounts: map[int]int{}}
}

func cutBeforeAny(pattern []byte, characters string) string {
	if index := bytes.IndexAny(pattern, characters); index >= 0 {
		return string(pattern[:index])
	}
	return string(pattern)
}

func getLiteralPrefix(pattern []byte) string { return cutBeforeAny(pattern, `*?[\`) }

// matchChannel subtracts from excessSteps what it takes beyond stepsPerByte. If that does not suffice, isKnown is false.
func (t *topic) matchChannel(channel []byte, excessSteps *int) (isMatch, isKnown bool) {
	rest, hasPrefix := bytes.CutPrefix(channel, t.name[:t.prefixLength])
	remainingSteps := *excessSteps + stepsPerByte*(len(t.name)+len(channel))
	isMatch = hasPrefix && registry.MatchPatternWithin(t.name[t.prefixLength:], rest, &remainingSteps)
	*excessSteps = max(min(*excessSteps, remainingSteps), 0)
	return isMatch, isMatch || remainingSteps >= 0
}

func (x patternIndex) addPattern(t *topic) {
	t.table, t.literal = x.prefixes, getLiteralPrefix(t.name)
	t.prefixLength = len(t.literal)
	if lowestCount := len(t.table.patterns[t.literal]); lowestCount >= maxPatternsPerPrefix {
		for run := range strings.FieldsFuncSeq(cutBeforeAny(t.name, `[\`), func(character rune) bool { return character == '*' || character == '?' }) {
			for length := min(len(run), maxInfixBytes); len(run) >= length; run = run[1:] {
				if count := len(x.infixes.patterns[run[:length]]); count < lowestCount {
					t.table, t.literal, lowestCount = x.infixes, run[:length], count
				}
			}
		}
	}
	t.table.setPatterns(t.literal, append(t.table.patterns[t.literal], t))
}

func (l *literalTable) removePattern(t *topic) {
	index := slices.Index(l.patterns[t.literal], t)
	l.setPatterns(t.literal, slices.Delete(l.patterns[t.literal], index, index+1))
}

func (l *literalTable) setPatterns(literal string, patterns []*topic) {
	if l.patternCounts[len(literal)] += len(patterns) - len(l.patterns[literal]); l.patternCounts[len(literal)] == 0 {
		delete(l.patternCounts, len(literal))
	}
	if l.patterns[literal] = patterns; len(patterns) == 0 {
		delete(l.patterns, literal)
	}
	if len(l.lengths) != len(l.patternCounts) {
		l.lengths = slices.Sorted(maps.Keys(l.patternCounts))
	}
}

// iterateCandidates yields each pattern whose literal is in channel, once.
func (x patternIndex) iterateCandidates(channel []byte) iter.Seq[*topic] {
	return func(yield func(*topic) bool) {
		_ = x.prefixes.visitCandidates(channel, 0, yield) && x.infixes.visitCandidates(channel, len(channel), yield)
	}
}

// visitCandidates visits the patterns whose literal first occurs in channel at or before maxOffset, until visit returns false.
func (l *literalTable) visitCandidates(channel []byte, maxOffset int, visit func(*topic) bool) bool {
	for _, length := range l.lengths {
		for offset := range min(maxOffset, len(channel)-length) + 1 {
			literal := channel[offset : offset+length]
			patterns := l.patterns[string(literal)]
			if patterns == nil || bytes.Index(channel, literal) < offset {
				continue
			}
			for _, t := range patterns {
				if !visit(t) {
					return false
				}
			}
		}
	}
	return true
}
