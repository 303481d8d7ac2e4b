package clients

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPhpredisReportsFailedCheckAndKeepsLaterReplies(t *testing.T) {
	address, _ := startCluster(t)
	host, port, err := net.SplitHostPort(address)
	testutil.RequireNoError(t, err)
	for _, class := range []string{"Redis", "RedisCluster"} {
		for _, method := range []string{"MULTI", "FCALL"} {
			t.Run(class+"/"+method, func(t *testing.T) {
				var result struct {
					HasFailed    bool    `json:"hasFailed"`
					LastError    string  `json:"lastError"`
					Seconds      float64 `json:"seconds"`
					LaterReplies []any   `json:"laterReplies"`
				}
				output := runProgram(t, "", "php", "php/failed_check.php", class, method, host, port)
				testutil.RequireNoError(t, json.Unmarshal([]byte(output), &result))
				if !result.HasFailed || !strings.Contains(result.LastError, "CHECKFAILED 0") || result.Seconds > 2 ||
					fmt.Sprint(result.LaterReplies) != "[true false first]" {
					t.Errorf("the result is %s, expected a failure with CHECKFAILED within 2 s, and then the replies true, false and first", output)
				}
			})
		}
	}
}
