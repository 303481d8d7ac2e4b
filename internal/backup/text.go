package backup

import (
	"bufio"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeText returns input as UTF-8, without a byte-order mark. Invalid text stays invalid, so that the JSON parser
// rejects its line.
func decodeText(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	var decoder transform.Transformer = transform.Nop
	switch mark, _ := buffered.Peek(2); string(mark) { // The next read repeats an error.
	case "\xff\xfe":
		decoder = utf16Decoder{byteOrder: binary.LittleEndian}
	case "\xfe\xff":
		decoder = utf16Decoder{byteOrder: binary.BigEndian}
	}
	return transform.NewReader(transform.NewReader(buffered, decoder), unicode.BOMOverride(transform.Nop))
}

// utf16Decoder converts a lone surrogate or a half code unit to a byte that is invalid in UTF-8. The decoder of
// golang.org/x/text substitutes U+FFFD, which is a valid character of a key.
type utf16Decoder struct {
	transform.NopResetter
	byteOrder binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(output, input []byte, isAtEnd bool) (outputSize, inputSize int, _ error) {
	for inputSize < len(input) {
		if len(output)-outputSize < utf8.UTFMax {
			return outputSize, inputSize, transform.ErrShortDst
		}
		if len(input)-inputSize < 4 && !isAtEnd {
			return outputSize, inputSize, transform.ErrShortSrc
		}
		extended, size := d.appendCharacter(output[:outputSize], input[inputSize:])
		outputSize, inputSize = len(extended), inputSize+size
	}
	return outputSize, inputSize, nil
}

// appendCharacter appends the first character of input to output, and also returns its size in input.
func (d utf16Decoder) appendCharacter(output, input []byte) (_ []byte, size int) {
	const invalidByte = 0xc0
	if len(input) < 2 {
		return append(output, invalidByte), 1
	}
	first := rune(d.byteOrder.Uint16(input))
	if !utf16.IsSurrogate(first) {
		return utf8.AppendRune(output, first), 2
	}
	if len(input) >= 4 {
		if pair := utf16.DecodeRune(first, rune(d.byteOrder.Uint16(input[2:]))); pair != utf8.RuneError {
			return utf8.AppendRune(output, pair), 4
		}
	}
	return append(output, invalidByte), 2
}
