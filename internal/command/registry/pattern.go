package registry

import "math"

// MatchPattern reports whether text matches a Redis glob pattern, in O(len(pattern) * len(text)).
// It differs from path.Match: it compares bytes, '*' matches '/', and no pattern is malformed.
func MatchPattern(pattern, text []byte) bool {
	return MatchPatternWithin(pattern, text, new(math.MaxInt))
}

// MatchPatternWithin is MatchPattern, but subtracts about one step for each byte of pattern that it compares from
// remainingSteps, and returns false once that is negative. The count is part of the log's format.
func MatchPatternWithin(pattern, text []byte, remainingSteps *int) bool {
	// On a mismatch, the last '*' consumes one more byte, and matching resumes after it.
	var patternAfterStar, textAfterStar []byte
	hasStar := false
	for len(text) > 0 {
		if *remainingSteps--; *remainingSteps < 0 {
			return false
		}
		if len(pattern) > 0 && pattern[0] == '*' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true
			}
			patternAfterStar, textAfterStar, hasStar = pattern, text, true
		} else if rest, isMatch := matchElement(pattern, text[0], remainingSteps); isMatch {
			pattern, text = rest, text[1:]
		} else if hasStar {
			textAfterStar = textAfterStar[1:]
			pattern, text = patternAfterStar, textAfterStar
		} else {
			return false
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern, *remainingSteps = pattern[1:], *remainingSteps-1
	}
	return len(pattern) == 0
}

// matchElement matches character against the first element of pattern, and returns the others.
func matchElement(pattern []byte, character byte, remainingSteps *int) (rest []byte, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		rest, isMatch = matchClass(pattern[1:], character)
		*remainingSteps -= len(pattern) - len(rest)
		return rest, isMatch
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	}
	return pattern[1:], pattern[0] == character
}

// matchClass matches character against a class that starts after '[' and ends at ']' or with pattern.
func matchClass(pattern []byte, character byte) (rest []byte, isMatch bool) {
	isNegated := len(pattern) > 0 && pattern[0] == '^'
	if isNegated {
		pattern = pattern[1:]
	}
	for len(pattern) > 0 && pattern[0] != ']' {
		first, last, length := pattern[0], pattern[0], 1
		if first == '\\' && len(pattern) > 1 {
			first, last, length = pattern[1], pattern[1], 2
		} else if len(pattern) > 2 && pattern[1] == '-' {
			last, length = pattern[2], 3
		}
		isMatch = isMatch || min(first, last) <= character && character <= max(first, last)
		pattern = pattern[length:]
	}
	return pattern[min(1, len(pattern)):], isMatch != isNegated
}
