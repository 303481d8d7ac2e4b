// Package resp encodes and decodes the Redis serialization protocol, versions 2 and 3.
package resp

import "strconv"

// Constant RESP2 replies.
const (
	OK        = "+OK\r\n"
	Null      = "$-1\r\n"
	NullArray = "*-1\r\n"
)

const lineEnd = "\r\n"

// AppendSimpleString appends a status reply. CR and LF in text become spaces.
func AppendSimpleString(buffer []byte, text string) []byte {
	return appendLine(buffer, TypeSimpleString, text)
}

// AppendError appends an error reply. text starts with the error code, such as "ERR". CR and LF in
// text become spaces, so quoted user input cannot start a second reply.
func AppendError(buffer []byte, text string) []byte {
	return appendLine(buffer, TypeError, text)
}

// AppendInteger appends an integer reply.
func AppendInteger(buffer []byte, value int64) []byte {
	return appendHeader(buffer, TypeInteger, value)
}

// AppendBulk appends a bulk string. A nil value is the empty string, not a null.
func AppendBulk[Text string | []byte](buffer []byte, value Text) []byte {
	buffer = appendHeader(buffer, TypeBulk, int64(len(value)))
	buffer = append(buffer, value...)
	return append(buffer, lineEnd...)
}

// AppendNull appends the RESP2 null bulk string.
func AppendNull(buffer []byte) []byte {
	return append(buffer, Null...)
}

// AppendArrayHeader starts an array. The caller appends elementCount replies after it.
func AppendArrayHeader(buffer []byte, elementCount int) []byte {
	return appendHeader(buffer, TypeArray, int64(elementCount))
}

// AppendRequest appends a command as an array of bulk strings.
func AppendRequest[Text string | []byte](buffer []byte, arguments ...Text) []byte {
	buffer = AppendArrayHeader(buffer, len(arguments))
	for _, argument := range arguments {
		buffer = AppendBulk(buffer, argument)
	}
	return buffer
}

func appendHeader(buffer []byte, replyType Type, value int64) []byte {
	buffer = append(buffer, byte(replyType))
	buffer = strconv.AppendInt(buffer, value, 10)
	return append(buffer, lineEnd...)
}

func appendLine(buffer []byte, replyType Type, text string) []byte {
	buffer = append(buffer, byte(replyType))
	for index := range len(text) {
		character := text[index]
		if character == '\r' || character == '\n' {
			character = ' '
		}
		buffer = append(buffer, character)
	}
	return append(buffer, lineEnd...)
}

// RefusalSuffix ends the message of -NOQUORUM and -OVERLOADED. Client libraries resend a command after a
// disconnect without telling the caller, so a refusal must not claim that the write has no effect.
const RefusalSuffix = "; this attempt was refused, but an earlier attempt of a resent write may have run: RESOLVE its token"
