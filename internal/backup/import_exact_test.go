package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestResumedImportKeepsCounterOfSeatThatAClientHolds(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	c.runCommands([]any{"MSET", "{s}stock", 1, "{s}seat", "free"})
	path := writeInput(t, `{"key":"{s}stock","value":"1"}`+"\n"+`{"key":"{s}seat","value":"free"}`+"\n")
	c.cancelBefore(recordedRequest.isChunk, func(ctx context.Context, options Options) error {
		_, err := importFileWithOptions(ctx, ImportOptions{Options: options, Overwrites: true, Rejections: io.Discard}, path)
		return err
	})
	c.runCommands([]any{"ONCE", "hold", "DECR", "{s}stock"}, []any{"SET", "{s}seat", "held", "EX", 3600}, []any{"ONEXPIRE", "{s}seat", "{s}stock", 1})
	requireContains(t, c.runExecutable(1, "import", "--input", path, "--overwrite"), "no key was imported", "which the source does not give it")
	c.expectReply("0", "GET", "{s}stock")
}

func TestImportReplacesHoldWhoseRefundIsCancelled(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	c.runCommands([]any{"SET", "{s}stock", 0}, []any{"SET", "{s}seat", "held", "EX", 3600}, []any{"ONEXPIRE", "{s}seat", "{s}stock", 1}, []any{"DEL", "{s}stock"})
	c.runExecutable(0, "import", "--overwrite", "--input", writeInput(t, `{"key":"{s}seat","value":"free"}`+"\n"))
	c.expectReply("free", "GET", "{s}seat")
}

func TestFieldDeadlinesAreCheckedWhateverInfoCallsThem(t *testing.T) {
	fields := []collection.Member{{Name: []byte("seat")}}
	check := func(server *testRedis, keyspace string) error {
		server.runCommand("HSET", "seats", "seat", "held")
		server.runCommand("HEXPIRE", "seats", 3600, "FIELDS", 1, "seat")
		s := &redisServer{Client: server.Client, info: map[string]map[string]string{"Keyspace": {"db0": keyspace}}}
		return s.checkFieldDeadlines(t.Context(), "seats", fields)
	}
	certificates := prepareRedis(t)
	server := startRedis(t, certificates)
	for _, keyspace := range []string{"keys=1,subexpiry=1", "keys=1,keys_with_volatile_items=1", "keys=1"} {
		testutil.RequireError(t, check(server, keyspace), errFieldDeadline.Error())
	}
	limited := startRedis(t, certificates, "--rename-command", "HPEXPIRETIME", "OTHER")
	testutil.RequireNoError(t, check(limited, "keys=1"))
	for _, keyspace := range []string{"keys=1,subexpiry=1", "keys=1,keys_with_volatile_items=10"} {
		testutil.RequireError(t, check(limited, keyspace), "lacks HPEXPIRETIME")
	}
}

// lifetimeHook answers FIELDTTL as Dragonfly does, for a server in which only the member "held" expires.
type lifetimeHook struct{}

func (lifetimeHook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (lifetimeHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (lifetimeHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		if commands[0].Name() != "fieldttl" {
			return next(ctx, commands)
		}
		for _, request := range commands {
			seconds := int64(-1)
			if string(request.Args()[2].([]byte)) == "held" {
				seconds = 600
			}
			request.(*redis.Cmd).SetVal(seconds)
		}
		return nil
	}
}

func TestExpiringMembersOfDragonflyAreRejected(t *testing.T) {
	server := startRedis(t, prepareRedis(t), "--rename-command", "HPEXPIRETIME", "OTHER")
	server.AddHook(lifetimeHook{})
	s := &redisServer{Client: server.Client}
	for _, member := range []string{"held", "sold"} {
		server.runCommand("SADD", "set:"+member, "free", member)
		server.runCommand("HSET", "hash:"+member, "free", 1, member, 2)
		for valueType, expected := range map[rowformat.ValueType]error{rowformat.TypeSet: errMemberDeadline, rowformat.TypeHash: errFieldDeadline} {
			if member == "sold" {
				expected = nil
			}
			name := fmt.Sprint(valueType, ":", member)
			if _, err := s.receiveMembers(t.Context(), valueType, name, requestMembers(t.Context(), s, valueType, name, 0)); !errors.Is(err, expected) {
				t.Errorf("reading %s returned %v, expected %v", name, err, expected)
			}
		}
	}
}

func TestStreamWithIdempotencyRecordsIsRejected(t *testing.T) {
	server := startRedis(t, prepareRedis(t))
	server.runCommand("XADD", "orders", "IDMP", "producer", "order-1", "*", "seat", 12)
	err := useRedisServer(t.Context(), *server.Options(), server.Options().Addr, func(s *redisServer) error {
		_, err := s.receiveStream(t.Context(), "orders", requestStreamInfo(t.Context(), s.Do, "orders", redisMemberCount))
		return err
	})
	testutil.RequireError(t, err, errUnreadableStream.Error()+": it has records of IDMP")
}

func TestAbsentFieldOfGroupIsUnknownOrRejected(t *testing.T) {
	parseGroup := func(fields string) (string, error) {
		key, err := parseStreamLine(`"last_id":"3-0","groups":[{"name":"g",` + fields + "}]")
		if err != nil {
			return "", err
		}
		return string(appendLine(nil, key)), nil
	}
	for _, count := range []string{"", `,"entries_read":null`} {
		line, err := parseGroup(`"last_id":"3-0","consumers":[{"name":"c","seen_at_ms":1}]` + count)
		testutil.RequireNoError(t, err)
		requireContains(t, line, `"entries_read":-1`, `"active_at_ms":-1`)
	}
	for fields, expected := range map[string]string{
		`"last_id":null`:   `the "last_id" of a group is absent or null`,
		`"entries_read":3`: `the "last_id" of a group is absent or null`,
		`"last_id":"3-0","consumers":[{"name":"c","seen_at_ms":1,"pending":[{"id":"1-0","delivery_count":1}]}]`: `"delivered_at_ms"`,
		`"last_id":"3-0","entries_read":"many"`: `"many" is not an integer`,
	} {
		_, err := parseGroup(fields)
		testutil.RequireError(t, err, expected)
	}
}
