package clients

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// expectResult fails the test unless the command succeeded with a value that prints as expected.
func expectResult[Value any](t *testing.T, command interface{ Result() (Value, error) }, expected string) {
	t.Helper()
	if value, err := command.Result(); err != nil || fmt.Sprint(value) != expected {
		t.Fatalf("%v: expected %s", command, expected)
	}
}

func newPlainClient(t *testing.T, options *redis.Options) *redis.Client {
	client := redis.NewClient(options)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func newClusterClient(t *testing.T, address string) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func testGoRedis(t *testing.T, address, remoteAddress string) {
	remote := newPlainClient(t, &redis.Options{Addr: remoteAddress})
	for name, client := range map[string]redis.UniversalClient{
		"plain":   newPlainClient(t, &redis.Options{Addr: address}),
		"resp2":   newPlainClient(t, &redis.Options{Addr: address, Protocol: 2}),
		"cluster": newClusterClient(t, address),
	} {
		t.Run(name+"/commands", func(t *testing.T) { testCommands(t, client, remote) })
		t.Run(name+"/pipeline", func(t *testing.T) { testPipeline(t, client) })
		t.Run(name+"/transaction", func(t *testing.T) { testTransaction(t, client) })
		t.Run(name+"/watch", func(t *testing.T) { testWatch(t, client, remote) })
		t.Run(name+"/check without MULTI", func(t *testing.T) { testCheckWithoutMulti(t, client) })
	}
	t.Run("topology", func(t *testing.T) {
		shards, err := remote.ClusterShards(t.Context()).Result()
		if err != nil || len(shards) != 1 || len(shards[0].Nodes) != 2 ||
			!slices.ContainsFunc(shards[0].Nodes, func(node redis.Node) bool { return node.ID == remote.ClusterMyID(t.Context()).Val() }) {
			t.Fatalf("CLUSTER SHARDS gave %+v with error %v, expected the site of %s", shards, err, remoteAddress)
		}
		shown := shards[0].Nodes[0]
		expectResult(t, newPlainClient(t, &redis.Options{Addr: fmt.Sprint(shown.IP, ":", shown.Port)}).ClusterMyID(t.Context()), shown.ID)
		if commands, err := remote.Command(t.Context()).Result(); err != nil || !commands["get"].ReadOnly {
			t.Errorf("COMMAND gave %v with error %v, expected a read-only GET", commands, err)
		}
	})
}

func testCommands(t *testing.T, client, remote redis.UniversalClient) {
	ctx, key := t.Context(), t.Name()
	if err := client.Get(ctx, key).Err(); !errors.Is(err, redis.Nil) {
		t.Fatalf("GET of a missing key gave error %v, expected redis.Nil", err)
	}
	expectResult(t, client.SetNX(ctx, key, "first", time.Hour), "true")
	expectResult(t, remote.SetNX(ctx, key, "second", time.Hour), "false")
	expectResult(t, remote.Get(ctx, key), "first")
	expectResult(t, client.MGet(ctx, key+"0", key, key+"1", key+"2"), "[<nil> first <nil> <nil>]")
	expectResult(t, client.Persist(ctx, key), "true")
	expectResult(t, client.Del(ctx, key), "1")
	expectResult(t, remote.Exists(ctx, key), "0")
}

func testPipeline(t *testing.T, client redis.UniversalClient) {
	const keyCount, roundCount = 100, 10
	pipeline := client.Pipeline()
	var increments []*redis.IntCmd
	var reads []*redis.StringCmd
	for index := range keyCount * roundCount {
		key := fmt.Sprint(t.Name(), index%keyCount)
		increments, reads = append(increments, pipeline.Incr(t.Context(), key)), append(reads, pipeline.Get(t.Context(), key))
	}
	if _, err := pipeline.Exec(t.Context()); err != nil {
		t.Fatal(err)
	}
	for index := range increments {
		expectResult(t, increments[index], strconv.Itoa(index/keyCount+1))
		expectResult(t, reads[index], strconv.Itoa(index/keyCount+1))
	}
}

func testTransaction(t *testing.T, client redis.UniversalClient) {
	ctx, stock := t.Context(), "{"+t.Name()+"}stock"
	expectResult(t, client.Set(ctx, stock, 3, 0), "OK")
	decrementStock := func(pipeline redis.Pipeliner) error {
		pipeline.Do(ctx, "CHECK", stock, "GE", 2)
		pipeline.DecrBy(ctx, stock, 2)
		return nil
	}
	if _, err := client.TxPipelined(ctx, decrementStock); err != nil {
		t.Fatal(err)
	}
	if _, err := client.TxPipelined(ctx, decrementStock); !redis.HasErrorPrefix(err, "CHECKFAILED") {
		t.Fatalf("the second transaction gave error %v, expected CHECKFAILED", err)
	}
	expectResult(t, client.Get(ctx, stock), "1")
}

// testCheckWithoutMulti leaves client with a connection that refuses writes.
func testCheckWithoutMulti(t *testing.T, client redis.UniversalClient) {
	ctx, seat := t.Context(), t.Name()
	expectResult(t, client.Set(ctx, seat, "sold", 0), "OK")
	pipeline := client.Pipeline()
	pipeline.Do(ctx, "CHECK", seat, "ABSENT")
	hold := pipeline.Set(ctx, seat, "held", 0)
	if _, err := pipeline.Exec(ctx); err == nil || !redis.HasErrorPrefix(hold.Err(), "write refused") {
		t.Errorf("%v: expected a refusal", hold)
	}
	expectResult(t, client.Get(ctx, seat), "sold")
}

// testWatch increments a counter by read-modify-write from two sites at once.
func testWatch(t *testing.T, clients ...redis.UniversalClient) {
	const incrementCount = 5
	ctx, key := t.Context(), t.Name()
	expectResult(t, clients[0].Set(ctx, key, 0, 0), "OK")
	incrementCounter := func(transaction *redis.Tx) error {
		value, err := transaction.Get(ctx, key).Int()
		if err == nil {
			_, err = transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, key, value+1, 0).Err() })
		}
		return err
	}
	var group errgroup.Group
	for _, client := range clients {
		group.Go(func() error {
			for committedCount := 0; committedCount < incrementCount; {
				if err := client.Watch(ctx, incrementCounter, key); err == nil {
					committedCount++
				} else if !errors.Is(err, redis.TxFailedErr) {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	expectResult(t, clients[0].Get(ctx, key), strconv.Itoa(len(clients)*incrementCount))
}
