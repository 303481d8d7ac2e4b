package backup

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// buildStreamCommands returns commands that store a stream with more entries and pending entries than redisMemberCount, and an empty one.
func buildStreamCommands(prefix string) [][]any {
	key := prefix + "stream"
	return [][]any{
		{"DEL", key, key + "empty"}, // runCommands may repeat the batch.
		{"EVAL", "for index = 1, 1500 do redis.call('xadd', KEYS[1], index, 'z', index, 'a', '', 'z', 2) end return 1", 1, key},
		{"XADD", key, "*", "\xff", make([]byte, 5000)}, {"XGROUP", "CREATE", key, "mail", 0}, {"XGROUP", "CREATE", key, "\xff", "$"},
		{"XREADGROUP", "GROUP", "mail", "ana", "COUNT", 700, "STREAMS", key, ">"}, {"XCLAIM", key, "mail", "\xfe", 0, 5, 7, "IDLE", 60_000},
		{"XGROUP", "CREATECONSUMER", key, "mail", "new"}, {"XDEL", key, 7}, {"XTRIM", key, "MINID", 3}, {"XADD", key + "empty", "MAXLEN", 0, 9, "a", 1},
	}
}

var storageInfoField = regexp.MustCompile(`(radix-tree|idmp)-\w+[: ]\d+`)

// describeStreams returns all state of the streams of buildStreamCommands.
func describeStreams(t *testing.T, client *redis.Client, prefix string) (descriptions []string) {
	options := *client.Options()
	options.Protocol = 2
	client = redis.NewClient(&options)
	defer func() { _ = client.Close() }()
	for _, name := range []string{"stream", "streamempty"} {
		reply := readReply(t, client, "XINFO", "STREAM", prefix+name, "FULL", "COUNT", 0).Val()
		descriptions = append(descriptions, storageInfoField.ReplaceAllString(fmt.Sprint(name, reply), ""))
	}
	return descriptions
}

func checkStreamImport(t *testing.T, c *testCluster) {
	server := startRedis(t, prepareRedis(t))
	for _, command := range buildStreamCommands("{e}") {
		server.runCommand(command...)
	}
	for range maxLineBytes/1_000_000 + 1 {
		server.runCommand("XADD", "{e}long", "*", "a", strings.Repeat("v", 1_000_000))
	}
	expected := describeStreams(t, server.Client, "{e}")
	_, err := importRedis(t.Context(), c.getOptions(0), server.Options().Addr, io.Discard)
	testutil.RequireNoError(t, err)
	requireEqualLines(t, describeStreams(t, c.connectClient(), "{e}"), expected)

	exported := c.exportLines("{e}")
	c.runCommands([]any{"DEL", "{e}stream", "{e}streamempty"})
	c.runExecutable(0, "import", "--speed", "8", "--input", writeInput(t, strings.Join(exported, "")))
	requireEqualLines(t, describeStreams(t, c.connectClient(), "{e}"), expected)
	c.expectReply("1", "XACK", "{e}stream", "mail", 5)

	server.runCommand("DEL", "{e}long", "{e}streamempty")
	server.runCommand("RENAME", "{e}stream", "{e}released")
	server.runCommand("XNACK", "{e}released", "mail", "FAIL", "IDS", 1, 600)
	_, err = importRedis(t.Context(), c.getOptions(0), server.Options().Addr, io.Discard)
	testutil.RequireNoError(t, err)
	c.expectReply("[0-0 [600-0] [1-0 2-0 7-0]]", "XAUTOCLAIM", "{e}released", "mail", "bob", 86_400_000, 0, "JUSTID")
}

var invalidStreamFields = map[string]string{
	`"last_id":"1"`: "milliseconds-sequence",
	`"length":1`:    `"/stream/length" is invalid`,
	`"entries":[{"id":"1-0","fields":["a",1]}]`:                                                              "expected a string",
	`"entries":[{"id":"1-0","fields":["a","b"]}]`:                                                            "at most the stream's last ID 0-0",
	`"entries":[{"id":"1-0"},{"id":"1-0"}]`:                                                                  "the same ID",
	`"last_id":"1-0","entries":[{"id":"1-0","fields":["a"]}]`:                                                "a value for each",
	`"last_id":"1-0","entries":[{"id":"1-0","fields":["a","b"]}]`:                                            "count of added entries is 0",
	`"groups":[{"name":"g"},{"name":"g"}]`:                                                                   "the same name",
	`"groups":[{"consumers":[{"name":"a","pending":[{"id":"1-0"}]},{"name":"b","pending":[{"id":"1-0"}]}]}]`: "repeats a consumer or a pending ID",
}

func parseStreamLine(fields string) (rowformat.Key, error) {
	return parseLine([]byte(`{"key":"a","type":"stream","stream":{` + fields + "}}"))
}

func TestInvalidStreamLineNamesItsCause(t *testing.T) {
	for fields, expected := range invalidStreamFields {
		_, err := parseStreamLine(fields)
		testutil.RequireError(t, err, expected)
	}
}

func FuzzStreamLine(f *testing.F) {
	for fields := range invalidStreamFields {
		f.Add(fields)
	}
	f.Add(`"last_id":"9-300","entries_added":3,"entries":[{"id":"9-256","fields":["",{"base64":"/w=="}]},{"id":"9-2","fields":["a","b"]}],` +
		`"groups":[{"name":"g","last_id":"9-2","entries_read":-1,"consumers":[{"name":"b","seen_at_ms":0},{"name":"a","seen_at_ms":0,"pending":` +
		`[{"id":"9-2","delivered_at_ms":0,"delivery_count":2},{"id":"1-0","delivered_at_ms":0,"delivery_count":0}]}]},{"name":"","last_id":"0-0"}]`)
	f.Fuzz(func(t *testing.T, fields string) {
		_, _ = collection.MemberList(fields).DecodeStream() // It must not panic.
		key, err := parseStreamLine(fields)
		if err != nil {
			return
		}
		expected, pages := fmt.Sprint(key), collection.PageMap{}
		descriptor, err := collection.MemberList(key.Value).BuildPages(key.Type, pages, btree.Generation{})
		testutil.RequireNoError(t, err)
		key.Value, err = collection.ListMembers(key.Type, pages, descriptor)
		testutil.RequireNoError(t, err)
		if parsed, err := parseLine(appendLine(nil, key)); err != nil || fmt.Sprint(parsed) != expected {
			t.Fatalf("the import and export of %s gave %v, %v", expected, parsed, err)
		}
	})
}

// convertNumbers gives decoded JSON the integer type of go-redis.
func convertNumbers(value any) any {
	switch typed := value.(type) {
	case float64:
		return int64(typed)
	case []any:
		return convertSlice(typed, convertNumbers)
	}
	return value
}

// The input is a RESP2 reply, written as JSON. The seed lacks the fields that Redis 7 added.
func FuzzRedisStreamInfo(f *testing.F) {
	f.Add([]byte(`["length",1,"last-generated-id","1-0","entries",[["1-0",["a","b"]]],"groups",[["name","g","last-delivered-id","1-0",` +
		`"pel-count",1,"pending",[["1-0","c",5,1]],"consumers",[["name","c","seen-time",5]]]]]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var reply any
		var decoder streamDecoder
		_ = json.Unmarshal(text, &reply) // A partial value is an input too.
		if content := decoder.decodeInfo(convertNumbers(reply)); decoder.err == nil && content.NormalizeContent() == nil {
			_, err := content.EncodeMembers().BuildPages(rowformat.TypeStream, collection.PageMap{}, btree.Generation{})
			testutil.RequireNoError(t, err)
		}
	})
}
