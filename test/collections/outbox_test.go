package collections_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The indexes of the command blocks in docs/streams.md.
const (
	stepCreate = iota
	stepHold
	stepRead
	stepAcknowledge
	stepReadPending
	stepClaim
	stepTrim
)

func checkOutbox(t *testing.T, clients []*redis.Client) {
	page, err := os.ReadFile("../../docs/streams.md")
	testutil.RequireNoError(t, err)
	blocks := regexp.MustCompile("(?s)```redis\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	buildStep := func(index int, replacements ...string) (arguments []any) {
		for word := range strings.FieldsSeq(strings.NewReplacer(replacements...).Replace(blocks[index][1])) {
			arguments = append(arguments, word)
		}
		return arguments
	}
	expectReply(t, clients[0], "OK", append([]any{"ONCE", "group"}, buildStep(stepCreate)...)...)
	reads := make(chan string, 1)
	go func() { reads <- runIdempotent(t, clients[2], "XREAD", "BLOCK", 0, "STREAMS", "{s7}:outbox", "$") }()
	waitForBlockedClients(t, clients[2], 1)

	hold := runIdempotent(t, clients[0], buildStep(stepHold)...)
	expectReply(t, clients[1], hold, buildStep(stepHold)...)
	expectReply(t, clients[1], "CHECKFAILED 0 {s7}:seat:12", buildStep(stepHold, "ID", "other")...)
	id := regexp.MustCompile(`\d+-\d+`).FindString(hold)
	entries := fmt.Sprintf("[[%s [seat 12 hold ID]]]", id)
	delivery := "map[{s7}:outbox:" + entries + "]"
	if actual := testutil.ReceiveValue(t, reads); actual != delivery {
		t.Fatalf("the blocked XREAD got %q, expected %q", actual, delivery)
	}
	expectReply(t, clients[1], delivery, buildStep(stepRead)...)
	expectReply(t, clients[2], delivery, buildStep(stepReadPending)...)
	expectReply(t, clients[0], "[0-0 [] []]", buildStep(stepClaim)...)
	expectReply(t, clients[0], "[0-0 "+entries+" []]", buildStep(stepClaim, "60000", "0")...)
	expectReply(t, clients[1], "0", buildStep(stepTrim)...)
	expectReply(t, clients[2], "1", buildStep(stepAcknowledge, "ENTRY", id)...)
	expectReply(t, clients[1], "1", buildStep(stepTrim)...)
}

func waitForBlockedClients(t *testing.T, client *redis.Client, count int) {
	testutil.WaitUntil(t, "all clients are blocked", func() bool {
		return strings.Contains(client.Info(t.Context(), "clients").Val(), fmt.Sprint("blocked_clients:", count))
	})
}
