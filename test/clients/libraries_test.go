package clients

import (
	"reflect"
	"testing"

	"github.com/alexedwards/scs/goredisstore"
	"github.com/alexedwards/scs/v2"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestScriptLibraries(t *testing.T) {
	address, remoteAddress := startCluster(t)
	remote := newPlainClient(t, &redis.Options{Addr: remoteAddress})
	for name, client := range map[string]redis.UniversalClient{
		"RESP2":   newPlainClient(t, &redis.Options{Addr: address, Protocol: 2}),
		"cluster": newClusterClient(t, address),
	} {
		t.Run("redsync-"+name, func(t *testing.T) { testRedsync(t, client, remote) })
		t.Run("redis_rate-"+name, func(t *testing.T) { testRedisRate(t, client, remote) })
		t.Run("EVALSHA-"+name, func(t *testing.T) { testEvalSHA(t, client) })
	}
	t.Run("RESP3", func(t *testing.T) {
		for range 2 { // The second reply is the token's.
			reply, err := remote.Eval(t.Context(), "redis.call('TOKEN', KEYS[1], 't') return {map={a={double=1.5}}}", []string{"typed"}).Result()
			if expected := (map[any]any{"a": 1.5}); !reflect.DeepEqual(reply, expected) {
				t.Errorf("reply %v with the error %v, expected %v", reply, err, expected)
			}
		}
	})
	t.Run("order of undeclared keys", func(t *testing.T) { testUndeclaredKeyOrder(t, remote) })
	runNodeClients(t, "libraries.js", address)
	runPythonClients(t, "scripts", address)
	for _, module := range []string{"limits", "flask_session"} {
		t.Run(module, func(t *testing.T) {
			skipWithoutPythonModule(t, module)
			runProgram(t, "", "python3", "python/libraries.py", module, address)
		})
	}
	t.Run("asynq", func(t *testing.T) { testAsynq(t, address, remoteAddress) })
	t.Run("scs", func(t *testing.T) { testSessionManager(t, newPlainClient(t, &redis.Options{Addr: address}), remote) })
}

// The transactions of rq cover keys of both partitions.
func TestRQ(t *testing.T) {
	skipWithoutPythonModule(t, "rq")
	t.Parallel()
	runProgram(t, "", "python3", "python/libraries.py", "rq", startShardedCluster(t).ClientAddress)
}

func testSessionManager(t *testing.T, clients ...*redis.Client) {
	var token string
	for visitCount := range 3 {
		manager := scs.New()
		manager.Store = goredisstore.New(clients[visitCount%len(clients)])
		session, err := manager.Load(t.Context(), token)
		testutil.RequireNoError(t, err)
		if actual := manager.GetInt(session, "visits"); actual != visitCount {
			t.Fatalf("the session has %d visits, expected %d", actual, visitCount)
		}
		manager.Put(session, "visits", visitCount+1)
		token, _, err = manager.Commit(session)
		testutil.RequireNoError(t, err)
	}
}

// The keys a and b are on different nodes, so one pipeline is forwarded. Each source is new, so its first attempt has no effect.
func testUndeclaredKeyOrder(t *testing.T, client *redis.Client) {
	for _, tag := range []string{"{a}", "{b}"} {
		ctx, key, pipeline := t.Context(), tag+"order", client.Pipeline()
		pipeline.Set(ctx, key, "1", 0)
		before := pipeline.EvalRO(ctx, "return redis.call('GET', '"+key+"')", []string{tag + "reader"})
		pipeline.Eval(ctx, "return redis.call('APPEND', '"+key+"', 2)", []string{tag + "writer"})
		pipeline.Append(ctx, key, "3")
		after := pipeline.Get(ctx, key)
		if _, err := pipeline.Exec(ctx); before.Val() != "1" || after.Val() != "123" {
			t.Errorf("%s has the values %v and %q with the error %v, expected 1 and 123", key, before.Val(), after.Val(), err)
		}
	}
}

func testRedsync(t *testing.T, client, remote redis.UniversalClient) {
	first, second := redsync.New(goredis.NewPool(client)).NewMutex(t.Name()), redsync.New(goredis.NewPool(remote)).NewMutex(t.Name())
	testutil.RequireNoError(t, first.Lock())
	if second.TryLock() == nil {
		t.Fatal("two sites hold the lock")
	}
	for _, operation := range []func() (bool, error){first.Extend, first.Unlock} {
		if ok, err := operation(); !ok {
			t.Fatalf("the owner cannot extend or release the lock: %v", err)
		}
	}
	testutil.RequireNoError(t, second.TryLock())
}

func testRedisRate(t *testing.T, clients ...redis.UniversalClient) {
	for index, expected := range []int{1, 1, 1, 0, 0} {
		result, err := redis_rate.NewLimiter(clients[index%len(clients)]).Allow(t.Context(), t.Name(), redis_rate.PerHour(3))
		testutil.RequireNoError(t, err)
		if result.Allowed != expected {
			t.Fatalf("request %d: Allowed is %d, expected %d", index, result.Allowed, expected)
		}
	}
}

func testEvalSHA(t *testing.T, client redis.UniversalClient) {
	ctx, keys, script := t.Context(), []string{t.Name()}, redis.NewScript("return redis.call('INCR', KEYS[1])")
	testutil.RequireNoError(t, script.Run(ctx, client, keys).Err())
	testutil.RequireNoError(t, client.ScriptFlush(ctx).Err())
	if err := script.EvalSha(ctx, client, keys).Err(); !redis.HasErrorPrefix(err, "NOSCRIPT") {
		t.Fatalf("error %v after SCRIPT FLUSH, expected NOSCRIPT", err)
	}
	testutil.RequireNoError(t, script.Load(ctx, client).Err())
	for _, pipeline := range []redis.Pipeliner{client.Pipeline(), client.TxPipeline()} {
		script.EvalSha(ctx, pipeline, keys)
		_, err := pipeline.Exec(ctx)
		testutil.RequireNoError(t, err)
	}
	reply, err := client.FCall(ctx, "onetrip_exec", keys, 4, "EVALSHA", script.Hash(), 1, 1).Result()
	if !reflect.DeepEqual(reply, []any{int64(4)}) {
		t.Fatalf("reply %v with the error %v, expected [4]", reply, err)
	}
}
