package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const (
	inlineSeparators    = " \t\r\n\v\f"
	errUnbalancedQuotes = ProtocolError("unbalanced quotes in request")
)

// splitInline appends the arguments of an inline request, with the quoting rules of Redis. It
// removes quotes and escapes in place, so the arguments alias line.
func splitInline(arguments [][]byte, line []byte) ([][]byte, error) {
	for {
		if line = bytes.TrimLeft(line, inlineSeparators); len(line) == 0 {
			return arguments, nil
		}
		length := bytes.IndexAny(line, inlineSeparators+`"'`)
		if length < 0 {
			length = len(line)
		}
		argument := line[:length]
		if line = line[length:]; len(line) > 0 && !isInlineSeparator(line[0]) {
			var err error
			if argument, line, err = appendUnquoted(argument, line); err != nil {
				return arguments, err
			}
		}
		arguments = append(arguments, argument[:len(argument):len(argument)])
	}
}

func isInlineSeparator(character byte) bool {
	return strings.IndexByte(inlineSeparators, character) >= 0
}

// appendUnquoted appends the content of the quoted string that starts line.
func appendUnquoted(argument, line []byte) (extended, rest []byte, err error) {
	quote := line[0]
	for line = line[1:]; len(line) > 0; {
		if line[0] == quote {
			if len(line) > 1 && !isInlineSeparator(line[1]) {
				break
			}
			return argument, line[1:], nil
		}
		character, length := decodeQuotedCharacter(line, quote)
		argument, line = append(argument, character), line[length:]
	}
	return nil, nil, errUnbalancedQuotes
}

// decodeQuotedCharacter returns the first character of text and the length of its encoding.
func decodeQuotedCharacter(text []byte, quote byte) (character byte, length int) {
	if text[0] != '\\' || len(text) == 1 || quote == '\'' && text[1] != '\'' {
		return text[0], 1
	}
	if text[1] == 'x' && len(text) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
