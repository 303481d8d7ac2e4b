package clients

import (
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// With piped input, redis-cli sends the same requests as phpredis, and continues on a new connection after a disconnect.
func TestPipedRedisCLIRunsNoWriteWithoutItsCheck(t *testing.T) {
	const script = `{ printf %s "$1"; sleep 2; printf %s "$2"; } | redis-cli $3 -h "$4" -p "$5"; echo "exit status $?"`
	const hold = "MULTI\nCHECK KEY ABSENT\nSET KEY held\nEXEC\n"
	const stopped, completed = "exit status 1\n", "CHECKFAILED 0 KEY\n\nexit status 0\n"
	runProgram(t, "", "redis-cli", "--version") // skips the test without redis-cli
	address, _ := startCluster(t)
	host, port, err := net.SplitHostPort(address)
	testutil.RequireNoError(t, err)
	direct := newPlainClient(t, &redis.Options{Addr: address})
	for key, test := range map[string]struct{ option, firstInput, secondInput, expectedSuffix string }{
		"longer-hold":        {"", hold, "MULTI\nCHECK KEY ABSENT\nTOKEN KEY id\nSET KEY held\nEXEC\n", stopped},
		"write-before-check": {"", "MULTI\nCHECK KEY ABSENT\nEXEC\n", "MULTI\nSET KEY held\nSET KEY held\nCHECK KEY ABSENT\nEXEC\n", stopped},
		"lower-case-exec":    {"", strings.Replace(hold, "EXEC", "exec", 1), hold, completed},
		"resp3":              {"-3", hold, hold, completed},
	} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			expectResult(t, direct.Set(t.Context(), key, "sold", 0), "OK")
			insertKey := strings.NewReplacer("KEY", key).Replace
			output := runProgram(t, "", "sh", "-c", script, "sh", insertKey(test.firstInput), insertKey(test.secondInput), test.option, host, port)
			testutil.RequireNoError(t, checkValue(t, direct, key, "sold"))
			if expected := insertKey(test.expectedSuffix); !strings.HasSuffix(output, expected) {
				t.Errorf("the script printed %q, expected the suffix %q", output, expected)
			}
		})
	}
}
