package script

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var differentialSeeds = flag.Uint64("differential-seeds", 2000, "number of scripts of each generator to compare with Redis")

// redisHost forwards commands to a Redis server.
type redisHost struct {
	memoryHost
	t          *testing.T
	connection net.Conn
	reader     *bufio.Reader
}

func startRedisHost(t *testing.T) *redisHost {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("the reference for NaN signs and conversions out of range is Redis on linux/amd64")
	}
	connection := testutil.StartRedis(t)
	return &redisHost{t: t, connection: connection, reader: bufio.NewReader(connection)}
}

// sendCommand returns the raw reply. It reads up to the reply of a following ECHO, so it needs no RESP3 parser.
func (h *redisHost) sendCommand(arguments ...[]byte) []byte {
	const terminator = "$12\r\nend-of-reply\r\n"
	_, err := h.connection.Write(resp.AppendRequest(resp.AppendRequest(nil, arguments...), "ECHO", "end-of-reply"))
	testutil.RequireNoError(h.t, err)
	var reply []byte
	for !bytes.HasSuffix(reply, []byte(terminator)) {
		line, err := h.reader.ReadBytes('\n')
		if err != nil {
			h.t.Fatalf("no reply to %q: %v", arguments, err)
		}
		reply = append(reply, line...)
	}
	return reply[:len(reply)-len(terminator)]
}

// scorePattern matches the start of a numeric bulk string.
var scorePattern = regexp.MustCompile(`\$\d+\r\n\d`)

func (h *redisHost) CallCommand(arguments [][]byte) (reply []byte, err error) {
	annotations := map[string]resp.Annotation{
		"HGETALL": resp.AnnotationMap, "SMEMBERS": resp.AnnotationSet, "ZSCORE": resp.AnnotationDouble, "ZRANGE": resp.AnnotationPairs,
	}
	if annotation, exists := annotations[string(arguments[0])]; exists {
		reply = resp.AppendAnnotation(nil, annotation)
	}
	reply = append(reply, h.sendCommand(arguments...)...)
	if string(arguments[0]) == "ZRANGE" {
		reply = scorePattern.ReplaceAll(reply, append(resp.AppendAnnotation(nil, resp.AnnotationDouble), "$0"...))
	}
	return reply, nil
}

func (h *redisHost) resetServer(protocol resp.Protocol) {
	h.sendCommand([]byte("HELLO"), []byte(strconv.Itoa(int(protocol))))
	h.sendCommand([]byte("FLUSHDB"))
}

// compareReplies runs source in runner and in Redis, and reports whether the replies are the same bytes.
func (h *redisHost) compareReplies(runner *Runner, source string, invocation *Invocation, protocol resp.Protocol) bool {
	command := [][]byte{[]byte("EVAL"), []byte(source), []byte(strconv.Itoa(len(invocation.Keys)))}
	expected := h.sendCommand(slices.Concat(command, invocation.Keys, invocation.Arguments)...)
	actual := protocol.AppendReply(nil, []byte(runSource(runner, source, invocation)))
	if !bytes.Equal(actual, expected) {
		h.t.Errorf("RESP%d: %s\n  actual %q\nexpected %q", protocol, strings.TrimPrefix(source, showFunction), actual, expected)
	}
	return bytes.Equal(actual, expected)
}

func TestEdgeCasesMatchRedis(t *testing.T) {
	redis, runner := startRedisHost(t), NewRunner()
	for _, name := range compatibleCaseFiles {
		for _, source := range readCases(t, name) {
			for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
				if redis.resetServer(protocol); !redis.compareReplies(runner, source, newInvocation(), protocol) {
					break
				}
			}
		}
	}
}

func TestGeneratedScriptsMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, symbol := range compatibleGenerators {
		t.Run(symbol, func(t *testing.T) {
			redis, runner := startRedisHost(t), NewRunner()
			for seed, failureCount := uint64(0), 0; seed < *differentialSeeds && failureCount < 8; seed++ {
				if !redis.compareReplies(runner, generateSource(symbol, seed), newInvocation(), resp.RESP2) {
					failureCount++
				}
			}
		})
	}
}

// One server runs each script itself, and another executes the commands of the same script in a Runner.
func TestWorkloadsMatchRedis(t *testing.T) {
	reference, host, runner := startRedisHost(t), startRedisHost(t), NewRunner()
	for _, name := range []string{"hold", "lock", "rate_limit", "job_queue", "typed_replies"} {
		source := readTestFile(t, "workloads", name+".lua")
		for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
			reference.resetServer(protocol)
			host.resetServer(resp.RESP2)
			random, now := rand.New(rand.NewPCG(uint64(protocol), 0)), 1_800_000_000_000
			for range 100 {
				now += random.IntN(200)
				invocation := &Invocation{Limits: testLimits, Host: host}
				invocation.Arguments = bytes.Fields(fmt.Appendf(nil, "owner%d 600000 %d", random.IntN(2), now))
				for index := range 6 {
					invocation.Keys = append(invocation.Keys, fmt.Appendf(nil, "{event}:%d:%d", index, random.IntN(4)))
				}
				if !reference.compareReplies(runner, source, invocation, protocol) {
					break
				}
			}
		}
	}
}
