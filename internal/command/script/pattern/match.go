package pattern

import "strings"

// The numbers of bytes that cost one step when tested one at a time, and when compared in bulk.
const (
	testedBytesPerStep   = 4
	comparedBytesPerStep = 32
)

// Capture is the range of the subject that a pair of parentheses matched.
type Capture struct {
	Start, End   int
	IsPosition   bool // the capture is "()"
	IsUnfinished bool // the pattern has no closing parenthesis for it
}

// Matcher holds a compiled pattern and the state of a match.
type Matcher struct {
	// Captures describes the last successful match.
	Captures []Capture

	meter   Meter
	items   []item
	defect  string   // the message of the itemMalformed
	choices []choice // at most one for each item
}

// choice is a quantified item that can still match another length. Patterns have no alternation, so backtracking
// passes through every later capture again, and need not restore captures.
type choice struct {
	itemIndex  int
	start, end int // the range that the item currently matches
}

// FindMatch returns the first match that starts at offset or, unless isAnchored, after it. end is -1 if there is none.
func (m *Matcher) FindMatch(subject string, offset int, isAnchored bool) (start, end int) {
	for start = offset; start <= len(subject); start++ {
		if end = m.matchAt(subject, start); end >= 0 || isAnchored {
			return start, end
		}
	}
	return start, -1
}

func (m *Matcher) matchAt(subject string, offset int) int {
	m.choices = m.choices[:0]
	for index := 0; index < len(m.items); index++ {
		m.meter.ChargeSteps(1)
		if offset = m.matchItem(index, subject, offset); offset < 0 {
			if index, offset = m.retryChoice(subject); offset < 0 {
				return -1
			}
		}
	}
	return offset
}

// retryChoice advances the latest choice that has an alternative. end is -1 if there is none.
func (m *Matcher) retryChoice(subject string) (itemIndex, end int) {
	for ; len(m.choices) > 0; m.choices = m.choices[:len(m.choices)-1] {
		latest := &m.choices[len(m.choices)-1]
		switch quantified := &m.items[latest.itemIndex]; {
		case quantified.kind == itemLazy && quantified.matchesByte(subject, latest.end):
			latest.end++
		case quantified.kind != itemLazy && latest.end > latest.start:
			latest.end--
		default:
			continue
		}
		return latest.itemIndex, latest.end
	}
	return 0, -1
}

func (i *item) matchesByte(subject string, offset int) bool {
	return offset < len(subject) && i.set.containsByte(subject[offset])
}

// matchItem returns the end of the preferred match of an item at offset, or -1.
func (m *Matcher) matchItem(index int, subject string, offset int) int {
	current, end, isMatch := &m.items[index], offset, true
	switch current.kind {
	case itemSingle:
		end, isMatch = offset+1, current.matchesByte(subject, offset)
	case itemOptional, itemGreedy:
		for current.matchesByte(subject, end) && (end == offset || current.kind == itemGreedy) {
			end++
		}
		m.meter.ChargeSteps((end - offset) / testedBytesPerStep)
		fallthrough
	case itemLazy:
		m.choices = append(m.choices, choice{index, offset, end})
	case itemOpenCapture:
		m.Captures[current.operand].Start = offset
	case itemCloseCapture:
		m.Captures[current.operand].End = offset
	case itemBackReference:
		capture := m.Captures[current.operand]
		text := subject[capture.Start:capture.End]
		m.meter.ChargeSteps(len(text) / comparedBytesPerStep)
		end, isMatch = offset+len(text), !capture.IsPosition && strings.HasPrefix(subject[offset:], text)
	case itemBalanced:
		end, isMatch = matchBalanced(subject, offset, current.operand, current.closing)
		m.meter.ChargeSteps((end - offset) / testedBytesPerStep)
	case itemFrontier:
		isMatch = !current.set.containsByte(getByteOrZero(subject, offset-1)) && current.set.containsByte(getByteOrZero(subject, offset))
	case itemEnd:
		isMatch = offset == len(subject)
	case itemMalformed:
		m.meter.RaiseErrorf("%s", m.defect)
	}
	if !isMatch {
		return -1
	}
	return end
}

func getByteOrZero(subject string, offset int) byte {
	if offset < 0 || offset >= len(subject) {
		return 0
	}
	return subject[offset]
}

// matchBalanced returns the offset up to which it read subject, and whether that ends a balanced range.
func matchBalanced(subject string, offset int, opening, closing byte) (end int, isMatch bool) {
	if offset == len(subject) || subject[offset] != opening {
		return offset, false
	}
	depth := 1
	for end = offset + 1; end < len(subject) && depth > 0; end++ {
		switch subject[end] {
		case closing:
			depth--
		case opening:
			depth++
		}
	}
	return end, depth == 0
}

// FindLiteral returns the index of the first occurrence of literal in subject, or -1.
// Unlike strings.Index, it charges for each candidate, since the worst case of both is quadratic.
func FindLiteral(meter Meter, subject, literal string) int {
	if literal == "" {
		return 0
	}
	for start, end := 0, len(subject)-len(literal)+1; start < end; start++ {
		distance := strings.IndexByte(subject[start:end], literal[0])
		if distance < 0 {
			meter.ChargeSteps((end - start) / comparedBytesPerStep)
			break
		}
		meter.ChargeSteps(1 + (distance+len(literal))/comparedBytesPerStep)
		if start += distance; strings.HasPrefix(subject[start:], literal) {
			return start
		}
	}
	return -1
}
