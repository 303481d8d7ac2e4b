package resp

import (
	"strings"
	"testing"
)

func TestTypedReplyConvertsToEachProtocol(t *testing.T) {
	expandLines := strings.NewReplacer(" ", "\r\n", "@", "\xff").Replace
	for _, test := range []struct{ typed, version2, version3 string }{
		{"@d$3 1.5 ", "$3 1.5 ", ",1.5 "},
		{"@m*4 $1 a $-1 $1 b @s*1 :7 ", "*4 $1 a $-1 $1 b *1 :7 ", "%2 $1 a _ $1 b ~1 :7 "},
		{"*3 @p*4 $1 a @d$1 1 $1 b @d$1 2 :8 $-1 ", "*3 *4 $1 a $1 1 $1 b $1 2 :8 $-1 ", "*3 *2 *2 $1 a ,1 *2 $1 b ,2 :8 _ "},
		{"*2 @b:1 @b:0 ", "*2 :1 :0 ", "*2 #t #f "},
		{"*2 @n$2 12 @v$1 a ", "*2 $2 12 $1 a ", "*2 (12 =5 txt:a "},
		{"*2 @p*0 :1 ", "*2 *0 :1 ", "*2 *0 :1 "},
		{"$4 @m*0 ", "$4 @m*0 ", "$4 @m*0 "},
		{"-ERR@m*0 ", "-ERR@m*0 ", "-ERR@m*0 "},
	} {
		typed := []byte(expandLines(test.typed))
		for protocol, expected := range map[Protocol]string{RESP2: test.version2, RESP3: test.version3} {
			if actual := string(protocol.AppendReply(nil, typed)); actual != expandLines(expected) {
				t.Errorf("%q in RESP%d is %q, expected %q", test.typed, protocol, actual, expected)
			}
		}
		if _, rest, err := SplitReply(typed); err != nil || len(rest) > 0 {
			t.Errorf("SplitReply(%q) left %q with error %v, expected neither", test.typed, rest, err)
		}
	}
}
