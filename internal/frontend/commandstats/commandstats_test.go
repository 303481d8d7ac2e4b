package commandstats

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestInfoSeparatesRejectedFromFailedCalls(t *testing.T) {
	var table Table
	table.GetCommand("unused")
	for _, code := range [][]byte{nil, []byte("CHECKFAILED"), []byte("OVERLOADED")} {
		table.GetCommand("exec").CountCall()
		table.GetCommand("exec").RecordReply(130*time.Millisecond, code, false)
	}
	const expected = "cmdstat_exec:calls=2,usec=260000,usec_per_call=130000.00,rejected_calls=1,failed_calls=1\n" +
		"latency_percentiles_usec_exec:p50=130000.000,p99=131960.000,p99.9=131996.000\n"
	if actual := table.FormatCalls() + table.FormatLatencies(); actual != expected {
		t.Errorf("INFO has\n%sexpected\n%s", actual, expected)
	}
}

func TestErrorCodesOfScriptsAreBounded(t *testing.T) {
	var table Table
	messages := []string{"", "ERR text", "lower case", "A:count=1 text", strings.Repeat("A", 33), "SOLD_OUT\r\n"}
	for index := range 26 * 26 {
		messages = append(messages, fmt.Sprintf("%c%c text", 'A'+index/26, 'A'+index%26))
	}
	for _, message := range append(messages, "NOQUORUM text") {
		table.CountError(ParseErrorCode([]byte(message)))
	}
	text := table.FormatErrors(true)
	for _, expected := range []string{"_ERR:count=5\n", "_SOLD_OUT:count=1\n", "_OTHER:count=550\n", "_NOQUORUM:count=1\n"} {
		if !strings.Contains(text, expected) {
			t.Errorf("INFO lacks %q:\n%s", expected, text)
		}
	}
}
