package syntax

import (
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// Error is a syntax error.
type Error struct {
	Line    int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%d: %s", e.Line, e.Message) }

// RecoverError must be deferred. It stores a panic of type *Error in err. Any other panic continues.
func RecoverError(err *error) {
	switch failure := recover().(type) {
	case nil:
	case *Error:
		*err = failure
	default:
		panic(failure)
	}
}

// The kind of a keyword or an operator is its text. These are the other kinds.
const (
	kindName   = "<name>"
	kindNumber = "<number>"
	kindString = "<string>"
	kindEOF    = "<eof>"
)

type token struct {
	kind  string
	text  string // as an error message quotes it
	value any    // of a number or a string
	line  int    // on which the token ends
}

type lexer struct {
	source string
	offset int
	line   int
}

func (l *lexer) raiseError(message, near string) {
	if near, _, _ = strings.Cut(near, "\x00"); near != "" {
		message += " near '" + near + "'"
	}
	panic(&Error{Line: l.line, Message: message})
}

// peekByte returns the byte at distance from the offset, or 0 beyond the end.
func (l *lexer) peekByte(distance int) byte {
	if l.offset+distance < len(l.source) {
		return l.source[l.offset+distance]
	}
	return 0
}

func (l *lexer) isAtEnd() bool { return l.offset >= len(l.source) }

func isNewline(character byte) bool  { return character == '\n' || character == '\r' }
func isDigit(character byte) bool    { return character-'0' < 10 }
func isNameByte(character byte) bool { return character == '_' || number.GetDigitValue(character) < 36 }

// skipNewline consumes LF, CR, CR LF or LF CR.
func (l *lexer) skipNewline() {
	if isNewline(l.peekByte(1)) && l.peekByte(1) != l.peekByte(0) {
		l.offset++
	}
	l.offset++
	l.line++
}

func (l *lexer) skipWhitespaceAndComments() {
	for {
		switch character := l.peekByte(0); {
		case isNewline(character):
			l.skipNewline()
		case strings.IndexByte(number.Whitespace, character) >= 0:
			l.offset++
		case character == '-' && l.peekByte(1) == '-':
			l.offset += 2
			l.skipComment()
		default:
			return
		}
	}
}

func (l *lexer) skipComment() {
	if level, ok := l.matchLongBracket('['); ok {
		l.scanLongString(level, "comment")
		return
	}
	for !l.isAtEnd() && !isNewline(l.peekByte(0)) {
		l.offset++
	}
}

func (l *lexer) scanToken() token {
	l.skipWhitespaceAndComments()
	start := l.offset
	switch character := l.peekByte(0); {
	case l.isAtEnd():
		return token{kind: kindEOF, text: kindEOF, line: l.line}
	case isDigit(character) || character == '.' && isDigit(l.peekByte(1)):
		return l.scanNumber()
	case isNameByte(character):
		return l.scanName()
	case character == '"' || character == '\'':
		value, quote := l.scanQuotedString(), l.source[start:start+1]
		return token{kind: kindString, text: quote + value + quote, value: value, line: l.line}
	}
	level, ok := l.matchLongBracket('[')
	if ok {
		value := l.scanLongString(level, "string")
		text := l.source[start:start+level+2] + value + l.source[l.offset-level-2:l.offset]
		return token{kind: kindString, text: text, value: value, line: l.line}
	}
	if level > 0 {
		l.raiseError("invalid long string delimiter", l.source[start:start+level+1])
	}
	return l.scanOperator()
}

func (l *lexer) scanOperator() token {
	rest := l.source[l.offset:]
	kind := rest[:1]
	for _, operator := range [...]string{"...", "..", "==", "~=", "<=", ">="} {
		if rest[0] == operator[0] && strings.HasPrefix(rest, operator) {
			kind = operator
			break
		}
	}
	l.offset += len(kind)
	if rest[0] != 0 && rest[0] < ' ' || rest[0] == 0x7f {
		return token{kind: kind, text: fmt.Sprintf("char(%d)", rest[0]), line: l.line}
	}
	return token{kind: kind, text: kind, line: l.line}
}

func (l *lexer) scanName() token {
	start := l.offset
	for isNameByte(l.peekByte(0)) {
		l.offset++
	}
	text := l.source[start:l.offset]
	switch text {
	case "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in", "local", "nil", "not",
		"or", "repeat", "return", "then", "true", "until", "while":
		return token{kind: text, text: text, line: l.line}
	}
	return token{kind: kindName, text: text, line: l.line}
}

func (l *lexer) scanNumber() token {
	start := l.offset
	for isDigit(l.peekByte(0)) || l.peekByte(0) == '.' {
		l.offset++
	}
	if l.peekByte(0)|0x20 == 'e' && (l.peekByte(1) == '+' || l.peekByte(1) == '-') {
		l.offset += 2
	}
	for isNameByte(l.peekByte(0)) {
		l.offset++
	}
	text := l.source[start:l.offset]
	value, ok := number.ParseText(text)
	if !ok {
		l.raiseError("malformed number", text)
	}
	return token{kind: kindNumber, text: text, value: value, line: l.line}
}

// matchLongBracket reports whether the input continues with bracket, level equals signs, and bracket again.
func (l *lexer) matchLongBracket(bracket byte) (level int, ok bool) {
	if l.peekByte(0) != bracket {
		return 0, false
	}
	for l.peekByte(level+1) == '=' {
		level++
	}
	return level, l.peekByte(level+1) == bracket
}

func (l *lexer) scanLongString(level int, description string) string {
	l.offset += level + 2
	if isNewline(l.peekByte(0)) {
		l.skipNewline()
	}
	var value []byte
	for {
		if closingLevel, ok := l.matchLongBracket(']'); ok && closingLevel == level {
			l.offset += level + 2
			return string(value)
		}
		switch character := l.peekByte(0); {
		case l.isAtEnd():
			l.raiseError("unfinished long "+description, kindEOF)
		case isNewline(character):
			l.skipNewline()
			value = append(value, '\n')
		default:
			l.offset++
			value = append(value, character)
		}
	}
}

func (l *lexer) scanQuotedString() string {
	quote := l.peekByte(0)
	l.offset++
	text := append(make([]byte, 0, 64), quote)
	for {
		character := l.peekByte(0)
		if l.isAtEnd() {
			l.raiseError("unfinished string", kindEOF)
		}
		l.offset++
		switch character {
		case quote:
			return string(text[1:])
		case '\n', '\r':
			l.raiseError("unfinished string", string(text))
		case '\\':
			text = l.appendEscape(text)
		default:
			text = append(text, character)
		}
	}
}

// appendEscape consumes the escape sequence after a backslash, and appends its value to text.
func (l *lexer) appendEscape(text []byte) []byte {
	character := l.peekByte(0)
	switch {
	case isNewline(character):
		l.skipNewline()
		return append(text, '\n')
	case isDigit(character):
		code := 0
		for end := l.offset + 3; l.offset < end && isDigit(l.peekByte(0)); l.offset++ {
			code = code*10 + int(l.peekByte(0)-'0')
		}
		if code > 255 {
			l.raiseError("escape sequence too large", string(text))
		}
		return append(text, byte(code))
	}
	l.offset++
	if index := strings.IndexByte("abfnrtv", character); index >= 0 {
		character = "\a\b\f\n\r\t\v"[index]
	}
	return append(text, character)
}
