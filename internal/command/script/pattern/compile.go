// Package pattern implements the patterns of Lua 5.1's string library, without recursion and with all work metered.
package pattern

import "strings"

// Meter accounts for a Matcher's work, and receives its errors. RaiseErrorf must not return.
type Meter interface {
	ChargeSteps(count int)
	ChargeMemory(byteCount int)
	RaiseErrorf(format string, arguments ...any)
}

const (
	maxCaptureCount = 32
	// freeItemCount is the number of items of a pattern that are not charged as memory.
	freeItemCount = 16
	itemMemory    = 64
)

// byteSet has one bit for each byte value.
type byteSet [4]uint64

func (s *byteSet) containsByte(value byte) bool { return s[value>>6]>>(value&63)&1 != 0 }

func (s *byteSet) addRange(first, last byte) {
	for word := int(first >> 6); word <= int(last>>6); word++ {
		s[word] |= ^uint64(0) << max(int(first)-64*word, 0) & (^uint64(0) >> max(64*word+63-int(last), 0))
	}
}

func (s *byteSet) invertSet() {
	for word := range s {
		s[word] = ^s[word]
	}
}

// addEscape adds the bytes that "%" followed by letter matches.
func (s *byteSet) addEscape(letter byte) {
	for word := range s {
		s[word] |= escapeSets[letter][word]
	}
}

var escapeSets = buildEscapeSets()

func buildEscapeSets() (sets [256]byteSet) {
	for value := range sets {
		sets[value].addRange(byte(value), byte(value))
	}
	// Each class of the C locale, as pairs of inclusive bounds.
	for letter, bounds := range map[byte]string{
		'a': "azAZ", 'c': "\x00\x1f\x7f\x7f", 'd': "09", 'l': "az", 'p': "!/:@[`{~",
		's': "\t\r  ", 'u': "AZ", 'w': "azAZ09", 'x': "afAF09", 'z': "\x00\x00",
	} {
		var class byteSet
		for ; bounds != ""; bounds = bounds[2:] {
			class.addRange(bounds[0], bounds[1])
		}
		sets[letter] = class
		class.invertSet()
		sets[letter-'a'+'A'] = class
	}
	return sets
}

type itemKind uint8

const (
	itemSingle        itemKind = iota // one byte of set
	itemOptional                      // ?
	itemGreedy                        // *
	itemLazy                          // -
	itemOpenCapture                   // operand is the capture index
	itemCloseCapture                  // operand is the capture index
	itemBackReference                 // operand is the capture index
	itemBalanced                      // %b with operand and closing
	itemFrontier                      // %f with set
	itemEnd                           // $
	itemMalformed                     // Lua reports a malformed pattern only if a match reaches the defect
)

type item struct {
	set              byteSet
	kind             itemKind
	operand, closing byte
}

// CompilePattern sets the pattern, which excludes any "^" anchor. It reuses the Matcher's memory.
func (m *Matcher) CompilePattern(meter Meter, pattern string) {
	meter.ChargeSteps(4 + 2*len(pattern))
	m.meter, m.items, m.Captures = meter, m.items[:0], m.Captures[:0]
	for pattern != "" {
		pattern = m.compileItem(pattern)
	}
}

func (m *Matcher) appendItem(added item) {
	if len(m.items) >= freeItemCount {
		m.meter.ChargeMemory(itemMemory)
	}
	m.items = append(m.items, added)
}

// rejectPattern ends the pattern with an item that raises message. It returns the empty rest of the pattern.
func (m *Matcher) rejectPattern(message string) string {
	m.defect = message
	m.appendItem(item{kind: itemMalformed})
	return ""
}

// compileItem compiles the first item of pattern, and returns the rest.
func (m *Matcher) compileItem(pattern string) string {
	switch {
	case pattern[0] == '(':
		if len(m.Captures) == maxCaptureCount {
			return m.rejectPattern("too many captures")
		}
		m.appendItem(item{kind: itemOpenCapture, operand: byte(len(m.Captures))})
		m.Captures = append(m.Captures, Capture{IsPosition: strings.HasPrefix(pattern, "()"), IsUnfinished: true})
		return pattern[1:]
	case pattern[0] == ')':
		for index := len(m.Captures) - 1; index >= 0; index-- {
			if m.Captures[index].IsUnfinished {
				m.Captures[index].IsUnfinished = false
				m.appendItem(item{kind: itemCloseCapture, operand: byte(index)})
				return pattern[1:]
			}
		}
		return m.rejectPattern("invalid pattern capture")
	case pattern == "$":
		m.appendItem(item{kind: itemEnd})
		return ""
	case pattern == "%":
		return m.rejectPattern("malformed pattern (ends with '%')")
	case strings.HasPrefix(pattern, "%b"):
		if len(pattern) < 4 {
			return m.rejectPattern("unbalanced pattern")
		}
		m.appendItem(item{kind: itemBalanced, operand: pattern[2], closing: pattern[3]})
		return pattern[4:]
	case pattern[0] == '%' && pattern[1]-'0' < 10:
		index := pattern[1] - '1'
		if int(index) >= len(m.Captures) || m.Captures[index].IsUnfinished {
			return m.rejectPattern("invalid capture index")
		}
		m.appendItem(item{kind: itemBackReference, operand: index})
		return pattern[2:]
	}
	return m.compileSetItem(pattern)
}

// compileSetItem compiles a frontier, or a set with an optional quantifier.
func (m *Matcher) compileSetItem(pattern string) string {
	pattern, isFrontier := strings.CutPrefix(pattern, "%f")
	if isFrontier && !strings.HasPrefix(pattern, "[") {
		return m.rejectPattern("missing '[' after '%f' in pattern")
	}
	set, rest, ok := parseSet(pattern)
	kind := itemSingle
	switch {
	case !ok:
		return m.rejectPattern("malformed pattern (missing ']')")
	case isFrontier:
		kind = itemFrontier
	case rest == "":
	case rest[0] == '?':
		kind, rest = itemOptional, rest[1:]
	case rest[0] == '-':
		kind, rest = itemLazy, rest[1:]
	case rest[0] == '*':
		kind, rest = itemGreedy, rest[1:]
	case rest[0] == '+':
		m.appendItem(item{kind: itemSingle, set: set})
		kind, rest = itemGreedy, rest[1:]
	}
	m.appendItem(item{kind: kind, set: set})
	return rest
}

func parseSet(pattern string) (set byteSet, rest string, ok bool) {
	switch pattern[0] {
	case '[':
		return parseBracketSet(pattern[1:])
	case '%':
		set.addEscape(pattern[1])
		return set, pattern[2:], true
	case '.':
		set.invertSet()
	default:
		set.addRange(pattern[0], pattern[0])
	}
	return set, pattern[1:], true
}

// parseBracketSet parses the text after "[". The first member may be "]".
func parseBracketSet(pattern string) (set byteSet, rest string, ok bool) {
	pattern, isInverted := strings.CutPrefix(pattern, "^")
	end := 0
	for ; end < len(pattern) && (end == 0 || pattern[end] != ']'); end++ {
		if pattern[end] == '%' {
			end++
		}
	}
	if end >= len(pattern) {
		return set, "", false
	}
	for index := 0; index < end; index++ {
		switch member := pattern[index]; {
		case member == '%':
			index++
			set.addEscape(pattern[index])
		case index+2 < end && pattern[index+1] == '-':
			index += 2
			set.addRange(member, pattern[index])
		default:
			set.addRange(member, member)
		}
	}
	if isInverted {
		set.invertSet()
	}
	return set, pattern[end+1:], true
}
