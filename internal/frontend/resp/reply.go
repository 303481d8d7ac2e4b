package resp

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// Type is the first byte of a reply.
type Type byte

// The reply types that Onetrip sends. RESP2's null bulk string and null array decode as TypeNull.
const (
	TypeSimpleString Type = '+'
	TypeError        Type = '-'
	TypeInteger      Type = ':'
	TypeBulk         Type = '$'
	TypeArray        Type = '*'
	TypeNull         Type = '_'
	TypeMap          Type = '%'
	TypeSet          Type = '~'
	TypeVerbatim     Type = '='
	TypeDouble       Type = ','
)

// maxReplyDepth bounds the recursion of ParseReply.
const maxReplyDepth = 32

// ErrIncomplete reports that the input ends before the reply does.
var ErrIncomplete = errors.New("incomplete RESP reply")

var errRepeatedAnnotation = errors.New("RESP value has two annotations")

// Value is a decoded reply. Its byte slices alias the input.
type Value struct {
	Type     Type
	Text     []byte  // of a simple string, error, double, bulk string or verbatim string
	Integer  int64   // of an integer
	Elements []Value // of an array or set; a map's keys and values alternate
}

// token is a scalar reply or the header of an aggregate.
type token struct {
	replyType    Type
	annotation   Annotation
	text         []byte
	integer      int64
	elementCount int
	size         int // encoded bytes, without elements
}

// SplitReply returns the first encoded reply in data and the bytes after it. It does not allocate.
func SplitReply(data []byte) (reply, rest []byte, err error) {
	offset := 0
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		current, err := parseToken(data[offset:])
		if err != nil {
			return nil, data, err
		}
		offset += current.size
		remainingCount += current.elementCount
	}
	return data[:offset:offset], data[offset:], nil
}

// ParseArrayHeader returns the element count of the array that starts data, and the encoded
// elements, which SplitReply separates.
func ParseArrayHeader(data []byte) (elementCount int, elements []byte, err error) {
	header, err := parseToken(data)
	if err != nil {
		return 0, nil, err
	}
	if header.replyType != TypeArray {
		return 0, nil, fmt.Errorf("RESP reply has type %q, expected an array", byte(header.replyType))
	}
	return header.elementCount, data[header.size:], nil
}

// ParseReply decodes the first reply in data. It allocates only for aggregates.
func ParseReply(data []byte) (Value, error) {
	value, _, err := parseValue(data, 0)
	return value, err
}

func parseValue(data []byte, depth int) (Value, []byte, error) {
	if depth > maxReplyDepth {
		return Value{}, nil, fmt.Errorf("RESP reply is nested deeper than %d levels", maxReplyDepth)
	}
	current, err := parseToken(data)
	if err != nil {
		return Value{}, nil, err
	}
	data = data[current.size:]
	if current.elementCount > len(data) {
		return Value{}, nil, ErrIncomplete
	}
	value := Value{Type: current.replyType, Text: current.text, Integer: current.integer}
	if current.elementCount > 0 {
		value.Elements = make([]Value, current.elementCount)
	}
	for index := range value.Elements {
		if value.Elements[index], data, err = parseValue(data, depth+1); err != nil {
			return Value{}, nil, err
		}
	}
	return value, data, nil
}

func parseToken(data []byte) (token, error) {
	newlineIndex := bytes.IndexByte(data, '\n')
	if newlineIndex < 0 {
		return token{}, ErrIncomplete
	}
	if newlineIndex < 2 || data[newlineIndex-1] != '\r' {
		return token{}, fmt.Errorf("malformed RESP line %.40q", data[:newlineIndex+1])
	}
	result := token{replyType: Type(data[0]), size: newlineIndex + 1}
	line := data[1 : newlineIndex-1]
	var err error
	switch result.replyType {
	case TypeNull:
	case TypeSimpleString, TypeError, TypeDouble:
		result.text = line
	case TypeInteger:
		result.integer, err = strconv.ParseInt(string(line), 10, 64)
	case TypeBulk, TypeVerbatim, TypeArray, TypeSet, TypeMap:
		err = result.parseSized(line, data)
	case annotationPrefix:
		return parseAnnotatedToken(data)
	default:
		err = fmt.Errorf("unknown RESP type %q", data[0])
	}
	return result, err
}

// parseSized completes a token whose line holds a byte length or an element count.
func (t *token) parseSized(line, data []byte) error {
	length, ok := parseLength(line)
	switch {
	case !ok || length < -1:
		return fmt.Errorf("invalid RESP length %.40q", line)
	case length == -1:
		t.replyType = TypeNull
	case t.replyType == TypeMap:
		t.elementCount = 2 * length
	case t.replyType == TypeArray || t.replyType == TypeSet:
		t.elementCount = length
	default:
		end := t.size + length
		if len(data) < end+len(lineEnd) {
			return ErrIncomplete
		}
		if string(data[end:end+len(lineEnd)]) != lineEnd {
			return fmt.Errorf("RESP string of %d bytes does not end with CRLF", length)
		}
		t.text, t.size = data[t.size:end:end], end+len(lineEnd)
	}
	return nil
}

// parseLength parses a decimal integer whose magnitude is at most math.MaxInt32.
func parseLength(digits []byte) (length int, ok bool) {
	sign := 1
	if len(digits) > 0 && digits[0] == '-' {
		sign, digits = -1, digits[1:]
	}
	for _, digit := range digits {
		length = length*10 + int(digit-'0')
		if digit < '0' || digit > '9' || length > math.MaxInt32 {
			return 0, false
		}
	}
	return sign * length, len(digits) > 0
}
