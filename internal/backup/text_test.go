package backup

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestInvalidUTF16StaysInvalid(t *testing.T) {
	encode := func(text string) []uint16 { return utf16.Encode([]rune(text)) }
	validName := strings.Repeat("é\ufffd😀", 3000)
	for _, byteOrder := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		var input bytes.Buffer
		units := encode("\ufeff")
		for _, name := range [][]uint16{encode(validName), {0xd83d}, {0xde00}, {0xd83d, 0xd83d, 0xde00}, encode(validName)} {
			units = append(append(append(units, encode(`{"key":"`)...), name...), encode(`","value":""}`+"\n")...)
		}
		testutil.RequireNoError(t, binary.Write(&input, byteOrder, units))
		input.WriteByte(' ') // half a code unit
		text, err := io.ReadAll(decodeText(iotest.HalfReader(&input)))
		testutil.RequireNoError(t, err)
		lines := bytes.Split(text, []byte("\n"))
		for index, isValid := range []bool{true, false, false, false, true, false} {
			if key, err := parseLine(lines[index]); (err == nil) != isValid || isValid && string(key.Name) != validName {
				t.Errorf("%v: line %d has the key %.20q and the error %v; expected isValid %v", byteOrder, index+1, key.Name, err, isValid)
			}
		}
	}
}
