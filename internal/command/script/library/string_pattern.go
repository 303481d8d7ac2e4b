package library

import (
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/pattern"
)

const (
	// iteratorMemory is the nominal size of a gmatch iterator with its Matcher.
	iteratorMemory = 1024
	// maxRetainedPatternLength bounds the memory that a Matcher keeps between runs.
	maxRetainedPatternLength = 256
)

// patternSearch implements the functions that take a pattern. It keeps one Matcher to avoid allocations.
type patternSearch struct {
	idle          *pattern.Matcher
	hasLargeItems bool
}

func (s *patternSearch) releaseMemory() {
	if s.hasLargeItems {
		*s = patternSearch{}
	}
}

// acquireMatcher returns a Matcher for text. The caller may return it by assigning s.idle.
func (s *patternSearch) acquireMatcher(m *lua.Machine, text string) *pattern.Matcher {
	matcher := s.idle
	if matcher == nil {
		matcher = &pattern.Matcher{}
	}
	s.idle, s.hasLargeItems = nil, s.hasLargeItems || len(text) > maxRetainedPatternLength
	matcher.CompilePattern(m, text)
	return matcher
}

func (s *patternSearch) findPattern(m *lua.Machine, arguments lua.Arguments) {
	subject, text := m.RequireString(arguments, 0), m.RequireString(arguments, 1)
	m.ChargeSteps(len(text) / transformedBytesPerStep)
	if !arguments.GetValue(3).IsTrue() && strings.ContainsAny(lua.TruncateAtZero(text), "^$*+?.([%-") {
		s.pushFirstMatch(m, arguments, true)
		return
	}
	offset := getSearchOffset(m, arguments, subject)
	if distance := pattern.FindLiteral(m, subject[offset:], text); distance >= 0 {
		m.PushValues(lua.MakeInteger(offset+distance+1), lua.MakeInteger(offset+distance+len(text)))
	} else {
		m.PushValue(lua.Nil)
	}
}

func (s *patternSearch) matchPattern(m *lua.Machine, arguments lua.Arguments) {
	s.pushFirstMatch(m, arguments, false)
}

func getSearchOffset(m *lua.Machine, arguments lua.Arguments, subject string) int {
	return min(max(resolvePosition(lua.GetOptional(m.RequireInteger, arguments, 2, 1), subject)-1, 0), len(subject))
}

func (s *patternSearch) pushFirstMatch(m *lua.Machine, arguments lua.Arguments, includesRange bool) {
	subject := m.RequireString(arguments, 0)
	text, isAnchored := strings.CutPrefix(m.RequireCString(arguments, 1), "^")
	found := match{matcher: s.acquireMatcher(m, text), subject: subject}
	switch {
	case !found.findNext(getSearchOffset(m, arguments, subject), isAnchored):
		m.PushValue(lua.Nil)
	case includesRange:
		m.PushValues(lua.MakeInteger(found.start+1), lua.MakeInteger(found.end))
		found.pushCaptures(m, 0)
	default:
		found.pushCaptures(m, 1)
	}
	s.idle = found.matcher
}

// match is the latest match of a pattern in subject.
type match struct {
	matcher    *pattern.Matcher
	subject    string
	start, end int
}

func (f *match) findNext(offset int, isAnchored bool) bool {
	f.start, f.end = f.matcher.FindMatch(f.subject, offset, isAnchored)
	return f.end >= 0
}

// getNextOffset returns the offset at which the search for the following match starts.
func (f *match) getNextOffset() int { return max(f.end, f.start+1) }

// getCapture returns the capture at index. The whole match is capture 0 of a pattern without captures.
func (f *match) getCapture(m *lua.Machine, index int) lua.Value {
	if index >= len(f.matcher.Captures) {
		if index > 0 {
			m.RaiseErrorf("invalid capture index")
		}
		return lua.MakeString(f.subject[f.start:f.end])
	}
	capture := f.matcher.Captures[index]
	if capture.IsUnfinished {
		m.RaiseErrorf("unfinished capture")
	}
	if capture.IsPosition {
		return lua.MakeInteger(capture.Start + 1)
	}
	return lua.MakeString(f.subject[capture.Start:capture.End])
}

func (f *match) pushCaptures(m *lua.Machine, minCount int) {
	for index := range max(len(f.matcher.Captures), minCount) {
		m.PushValue(f.getCapture(m, index))
	}
}

func (s *patternSearch) iterateMatches(m *lua.Machine, arguments lua.Arguments) {
	m.ChargeMemory(iteratorMemory)
	found := match{subject: m.RequireString(arguments, 0), matcher: s.acquireMatcher(m, m.RequireCString(arguments, 1))}
	offset := 0
	m.PushValue(m.NewNative(func(m *lua.Machine, _ lua.Arguments) {
		if found.findNext(offset, false) {
			offset = found.getNextOffset()
			found.pushCaptures(m, 1)
		}
	}))
}

func (s *patternSearch) replaceMatches(m *lua.Machine, arguments lua.Arguments) {
	subject := m.RequireString(arguments, 0)
	text, isAnchored := strings.CutPrefix(m.RequireCString(arguments, 1), "^")
	maxCount := lua.GetOptional(m.RequireInt32, arguments, 3, len(subject)+1)
	if isAnchored {
		maxCount = min(maxCount, 1)
	}
	replacement := arguments.GetValue(2)
	template, isTemplate := m.CoerceString(replacement)
	m.CheckArgument(isTemplate || replacement.AsTable() != nil || replacement.GetKind() == lua.KindFunction, 2, "string/function/table expected")

	found, result := match{matcher: s.acquireMatcher(m, text), subject: subject}, m.NewBuilder()
	count, copiedLength := 0, 0
	for offset := 0; count < maxCount && found.findNext(offset, isAnchored); count++ {
		result.AppendString(subject[copiedLength:found.start])
		if isTemplate {
			found.expandTemplate(m, result, template)
		} else {
			result.AppendString(found.computeReplacement(m, replacement))
		}
		offset, copiedLength = found.getNextOffset(), found.end
	}
	result.AppendString(subject[copiedLength:])
	m.PushValues(result.FinishString(), lua.MakeInteger(count))
	s.idle = found.matcher
}

func (f *match) expandTemplate(m *lua.Machine, result lua.Builder, template string) {
	for {
		literal, rest, hasEscape := strings.Cut(template, "%")
		result.AppendString(literal)
		switch {
		case !hasEscape:
			return
		case rest == "":
			result.AppendBytes(0) // Lua 5.1 reads the terminator of the template
			return
		case rest[0] == '0':
			result.AppendString(f.subject[f.start:f.end])
		case isDigit(rest[0]):
			text, _ := m.CoerceString(f.getCapture(m, int(rest[0]-'1')))
			result.AppendString(text)
		default:
			result.AppendString(rest[:1])
		}
		template = rest[1:]
	}
}

func isDigit(character byte) bool { return character-'0' < 10 }

// computeReplacement looks the match up in a table, or passes it to a function.
func (f *match) computeReplacement(m *lua.Machine, replacement lua.Value) string {
	var value lua.Value
	if replacement.AsTable() != nil {
		value = m.GetIndexed(replacement, f.getCapture(m, 0))
	} else {
		captures := make([]lua.Value, 0, 4)
		for index := range max(len(f.matcher.Captures), 1) {
			captures = append(captures, f.getCapture(m, index))
		}
		value = m.CallFunction(replacement, captures...)
	}
	if !value.IsTrue() {
		return f.subject[f.start:f.end]
	}
	text, ok := m.CoerceString(value)
	if !ok {
		m.RaiseErrorf("invalid replacement value (a %s)", value.GetKind())
	}
	return text
}
