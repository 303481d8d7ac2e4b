package progress

import (
	"io"
	"strings"
	"testing"
)

func TestLastLineIsFullOnlyAfterSuccess(t *testing.T) {
	for expected, err := range map[string]error{"copy [====================] 5 of 5 keys": nil, "copy [==========          ] 5 of 10 keys": io.EOF} {
		var output strings.Builder
		bar := StartBar(&output, "copy", 10, "keys")
		bar.AddSkipped(2)
		bar.AddDone(3)
		if bar.Finish(err); !strings.Contains(output.String(), expected) {
			t.Errorf("the output is %q, expected %q", output.String(), expected)
		}
	}
}
