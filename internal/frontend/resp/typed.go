package resp

import (
	"bytes"
	"math"
	"strconv"
)

// A typed reply is a RESP2 reply in which a value may follow an Annotation. It does not depend on a connection's
// protocol, so replicas can forward it and store it with a token. Protocol.AppendReply converts it for a client.

// annotationPrefix starts an annotation. It occurs in no UTF-8 text, so one search shows that most replies have none.
const annotationPrefix = 0xff

// annotationBytes is the length of annotationPrefix and an Annotation.
const annotationBytes = 2

// Annotation gives the RESP3 type of the next value. The numbers are part of the format of a token's row.
type Annotation byte

const (
	// AnnotationMap precedes an array that alternates keys and values.
	AnnotationMap Annotation = 'm'
	// AnnotationSet precedes an array.
	AnnotationSet Annotation = 's'
	// AnnotationPairs precedes an array of scalars that RESP3 groups into arrays of two, such as members and scores.
	AnnotationPairs Annotation = 'p'
	// AnnotationNestedMap precedes an array of arrays with AnnotationNestedPair, which RESP3 has as one map.
	AnnotationNestedMap Annotation = 'M'
	// AnnotationNestedPair precedes an array of a key and a value. RESP3 omits its header.
	AnnotationNestedPair Annotation = 'P'
	// AnnotationDouble precedes a bulk string from AppendDoubleText.
	AnnotationDouble Annotation = 'd'
	// AnnotationBoolean precedes the integer 0 or 1.
	AnnotationBoolean Annotation = 'b'
	// AnnotationBigNumber precedes a bulk string without CR or LF.
	AnnotationBigNumber Annotation = 'n'
	// AnnotationVerbatim precedes a bulk string of plain text.
	AnnotationVerbatim Annotation = 'v'
)

// AppendAnnotation appends the annotation of the value that the caller appends next.
func AppendAnnotation(buffer []byte, annotation Annotation) []byte {
	return append(buffer, annotationPrefix, byte(annotation))
}

// AppendReply appends typed replies in the protocol's encoding.
func (p Protocol) AppendReply(buffer, reply []byte) []byte {
	if p != RESP3 && bytes.IndexByte(reply, annotationPrefix) < 0 {
		return append(buffer, reply...)
	}
	// pairedCount is the number of scalars that remain of an array with AnnotationPairs.
	copiedLength, pairedCount := 0, 0
	for offset := 0; offset < len(reply); {
		current, err := parseToken(reply[offset:])
		if err != nil {
			break
		}
		end := offset + current.size
		if current.annotation != 0 || current.replyType == TypeNull || pairedCount > 0 {
			buffer = append(buffer, reply[copiedLength:offset]...)
			if pairedCount > 0 && pairedCount%2 == 0 {
				buffer = AppendArrayHeader(buffer, 2)
			}
			buffer, copiedLength = p.appendToken(buffer, &current, reply[offset:end]), end
			if pairedCount--; current.annotation == AnnotationPairs && p == RESP3 {
				pairedCount = current.elementCount
			}
		}
		offset = end
	}
	return append(buffer, reply[copiedLength:]...)
}

// appendToken converts current, whose bytes in a typed reply are encoded.
func (p Protocol) appendToken(buffer []byte, current *token, encoded []byte) []byte {
	switch {
	case p != RESP3:
	case current.replyType == TypeNull:
		return append(buffer, "_"+lineEnd...)
	case current.annotation == AnnotationMap:
		return p.AppendMapHeader(buffer, current.elementCount/2)
	case current.annotation == AnnotationNestedMap:
		return p.AppendMapHeader(buffer, current.elementCount)
	case current.annotation == AnnotationNestedPair:
		return buffer
	case current.annotation == AnnotationSet:
		return p.AppendSetHeader(buffer, current.elementCount)
	case current.annotation == AnnotationPairs:
		return AppendArrayHeader(buffer, current.elementCount/2)
	case current.annotation == AnnotationDouble:
		return append(append(append(buffer, byte(TypeDouble)), current.text...), lineEnd...)
	case current.annotation == AnnotationBoolean:
		return appendLine(buffer, '#', strconv.FormatBool(current.integer != 0)[:1])
	case current.annotation == AnnotationBigNumber:
		return appendLine(buffer, '(', string(current.text))
	case current.annotation == AnnotationVerbatim:
		return p.AppendVerbatim(buffer, string(current.text))
	}
	if current.annotation != 0 {
		encoded = encoded[annotationBytes:]
	}
	return append(buffer, encoded...)
}

// Token is a scalar or the header of an aggregate.
type Token struct {
	Type         Type
	Annotation   Annotation // 0 if there is none
	Text         []byte     // aliases the input
	Integer      int64
	ElementCount int
}

// CutToken decodes the first token of a typed reply, and returns the bytes after it. It does not allocate.
func CutToken(data []byte) (Token, []byte, error) {
	first, err := parseToken(data)
	if err != nil {
		return Token{}, data, err
	}
	return Token{first.replyType, first.annotation, first.text, first.integer, first.elementCount}, data[first.size:], nil
}

// parseAnnotatedToken is parseToken for data that starts with annotationPrefix and has a complete line.
func parseAnnotatedToken(data []byte) (token, error) {
	if data[annotationBytes] == annotationPrefix {
		return token{}, errRepeatedAnnotation
	}
	result, err := parseToken(data[annotationBytes:])
	result.annotation, result.size = Annotation(data[1]), result.size+annotationBytes
	return result, err
}

// AppendDoubleText appends the shortest decimal text that identifies value, in the notation that Redis selects.
func AppendDoubleText(buffer []byte, value float64) []byte {
	const maxPlainInteger, maxTrailingZeros, maxFractionDigits, maxPlainExponent = 1 << 62, 7, 6, 3
	switch {
	case math.IsNaN(value):
		return append(buffer, "nan"...)
	case math.IsInf(value, 1):
		return append(buffer, "inf"...)
	case math.IsInf(value, -1):
		return append(buffer, "-inf"...)
	case value != 0 && value == math.Trunc(value) && math.Abs(value) <= maxPlainInteger:
		return strconv.AppendInt(buffer, int64(value), 10)
	}
	mantissa, exponentText, _ := bytes.Cut(strconv.AppendFloat(make([]byte, 0, 32), value, 'e', -1, 64), []byte("e"))
	_, fraction, _ := bytes.Cut(mantissa, []byte("."))
	exponent, _ := strconv.Atoi(string(exponentText))
	lastDigitExponent, magnitude := exponent-len(fraction), max(exponent, -exponent)
	if -maxFractionDigits <= lastDigitExponent && lastDigitExponent <= maxTrailingZeros || magnitude <= maxPlainExponent {
		return strconv.AppendFloat(buffer, value, 'f', -1, 64)
	}
	return strconv.AppendInt(append(append(buffer, mantissa...), 'e', exponentText[0]), int64(magnitude), 10)
}
