package command

import (
	"bytes"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// maxScriptMatchSteps bounds the steps of registry.MatchPatternWithin in all scripts of one program.
// Results depend on it, so it is part of the log's format.
const maxScriptMatchSteps = 32_000_000

var errScriptMatchSteps = registry.NewLimitError("script", maxScriptMatchSteps, "steps to match keys outside KEYS against the user's key_patterns")

// scriptKeyMatcher matches each key of a program's scripts against the user's patterns at most once.
type scriptKeyMatcher struct {
	// sortedKeys is KEYS of the running script, which the client's node has checked.
	sortedKeys     [][]byte
	results        map[string]bool
	remainingSteps int
}

func newScriptKeyMatcher(isLimited bool) *scriptKeyMatcher {
	m := &scriptKeyMatcher{results: map[string]bool{}, remainingSteps: math.MaxInt}
	if isLimited {
		m.remainingSteps = maxScriptMatchSteps
	}
	return m
}

// isExhausted reports whether a result of matchKey was false for lack of steps. m may be nil.
func (m *scriptKeyMatcher) isExhausted() bool { return m != nil && m.remainingSteps < 0 }

func (m *scriptKeyMatcher) matchKey(patterns [][]byte, key []byte) bool {
	if _, isListed := slices.BinarySearchFunc(m.sortedKeys, key, bytes.Compare); isListed {
		return true
	}
	isMatch, isKnown := m.results[string(key)]
	if !isKnown && !m.isExhausted() {
		isMatch = slices.ContainsFunc(patterns, func(pattern []byte) bool { return registry.MatchPatternWithin(pattern, key, &m.remainingSteps) })
		m.results[string(key)] = isMatch
	}
	return isMatch
}

// setPermissions gives the host a copy of permissions, which may be nil, for a run with h.sortedKeys.
func (h *scriptHost) setPermissions(permissions *KeyPermissions, totals *scriptTotals, isVersionTwo bool) {
	if h.permissions = (KeyPermissions{}); !permissions.isRestricted() {
		return
	}
	if totals.matcher == nil {
		totals.matcher = newScriptKeyMatcher(isVersionTwo)
	}
	h.permissions, totals.matcher.sortedKeys = *permissions, h.sortedKeys
	h.permissions.matcher, h.permissions.ignoresChannels = totals.matcher, !isVersionTwo
}
