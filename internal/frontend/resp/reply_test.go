package resp

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAppendEncodesReplies(t *testing.T) {
	for expected, actual := range map[string][]byte{
		"-ERR a  +OK\r\n":        AppendError(nil, "ERR a\r\n+OK"),
		"+a b\r\n":               AppendSimpleString(nil, "a\nb"),
		":-7\r\n":                AppendInteger(nil, -7),
		"$0\r\n\r\n":             AppendBulk(nil, []byte(nil)),
		"$-1\r\n":                AppendNull(nil),
		"*4\r\n%2\r\n":           RESP3.AppendMapHeader(RESP2.AppendMapHeader(nil, 2), 2),
		"*2\r\n~2\r\n":           RESP3.AppendSetHeader(RESP2.AppendSetHeader(nil, 2), 2),
		"$1\r\na\r\n":            RESP2.AppendVerbatim(nil, "a"),
		"=5\r\ntxt:a\r\n":        RESP3.AppendVerbatim(nil, "a"),
		"*-1\r\n":                RESP2.AppendReply(nil, []byte(NullArray)),
		"*2\r\n_\r\n_\r\n":       RESP3.AppendReply(nil, []byte("*2\r\n"+Null+NullArray)),
		"$5\r\n$-1\r\n\r\n_\r\n": RESP3.AppendReply(nil, AppendNull(AppendBulk(nil, Null))),
	} {
		if string(actual) != expected {
			t.Errorf("encoded %q, expected %q", actual, expected)
		}
	}
}

func TestReplyReaderDecodesFragmentedReplies(t *testing.T) {
	reader := NewReplyReader(iotest.OneByteReader(strings.NewReader("%1\r\n+key\r\n*3\r\n:-5\r\n$-1\r\n$2\r\n\r\n\r\n-ERR x\r\n")))
	for _, expected := range []Value{
		{Type: TypeMap, Elements: []Value{
			{Type: TypeSimpleString, Text: []byte("key")},
			{Type: TypeArray, Elements: []Value{{Type: TypeInteger, Integer: -5}, {Type: TypeNull}, {Type: TypeBulk, Text: []byte("\r\n")}}},
		}},
		{Type: TypeError, Text: []byte("ERR x")},
	} {
		if actual, err := reader.ReadValue(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("read %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestParseReplyRejectsMalformedInput(t *testing.T) {
	for _, input := range []string{"\n", "+a\n", "?\r\n", ":x\r\n", "$-2\r\n", "$1\r\nabc", strings.Repeat("*1\r\n", 100) + OK} {
		if _, err := ParseReply([]byte(input)); err == nil || errors.Is(err, ErrIncomplete) {
			t.Errorf("input %.20q gives error %v, expected a syntax error", input, err)
		}
	}
}

func FuzzParseReply(f *testing.F) {
	for _, seed := range []string{OK, "*2\r\n$-1\r\n*1\r\n:5\r\n", "%1\r\n=5\r\ntxt:a\r\n_\r\n", "*2000000000\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reply, _, splitErr := SplitReply(data)
		streamed, _ := NewReplyReader(iotest.OneByteReader(bytes.NewReader(data))).ReadEncoded()
		if !bytes.Equal(reply, streamed) {
			t.Fatalf("SplitReply gives %q, ReadEncoded gives %q", reply, streamed)
		}
		expected, err := ParseReply(data)
		if err != nil {
			return
		}
		actual, err := ParseReply(RESP3.AppendReply(nil, reply))
		if splitErr != nil || err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("RESP3 form decodes as %+v (errors %v, %v), expected %+v", actual, splitErr, err, expected)
		}
	})
}
