package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkOnceOrder sends up to pipelineCount pipelines of two ONCE writes on one key to the shard addresses, and returns
// an error if the first write takes effect last. A firstKeyPosition of 0 is the default of go-redis.
func checkOnceOrder(t *testing.T, newClient func(*testing.T, string) *redis.ClusterClient, pipelineCount int, firstKeyPosition int8) error {
	seed := startShardedCluster(t)
	client := newClient(t, seed.ShardAddress)
	plain := newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	for index := range pipelineCount {
		key := fmt.Sprint("seat", index)
		testutil.WaitUntil(t, "both writes of "+key+" succeed", func() bool {
			key += "'" // A failed attempt may have run one write.
			pipeline := client.Pipeline()
			tags := []string{"{a}", "{b}"} // slots 15495 and 3300, which have different masters
			for writeIndex, value := range []string{"held", "sold"} {
				write := redis.NewCmd(t.Context(), "ONCE", tags[(index+writeIndex)%2]+key, "SET", key, value)
				write.SetFirstKeyPos(firstKeyPosition)
				testutil.RequireNoError(t, pipeline.Process(t.Context(), write))
			}
			_, err := pipeline.Exec(t.Context())
			return err == nil
		})
		if err := checkValue(t, plain, key, "sold"); err != nil {
			return err
		}
	}
	return nil
}

func TestClusterPipelineKeepsOrderOfOnceWithKeyPosition(t *testing.T) {
	testutil.RequireNoError(t, checkOnceOrder(t, newUnnamedClusterClient, 20, 3))
}

func TestClusterPipelineKeepsOrderOfOnceWithDefaultSettings(t *testing.T) {
	testutil.RequireNoError(t, checkOnceOrder(t, newClusterClient, 100, 0))
}

// requireMisroutedWriteIsRefused pipelines two ONCE writes on one key. client routes each by its token, which is in the slot
// of the key for exactly one of them.
func requireMisroutedWriteIsRefused(t *testing.T, client *redis.ClusterClient, plain *redis.Client, pipelineIndex int) {
	t.Helper()
	tags, values, routedIndex := []string{"{a}", "{b}"}, []string{"held", "sold"}, pipelineIndex%2
	key, pipeline := fmt.Sprint(tags[routedIndex], "seat", pipelineIndex), client.Pipeline()
	for writeIndex, value := range values {
		pipeline.Do(t.Context(), "ONCE", tags[writeIndex]+key, "SET", key, value)
	}
	writes, _ := pipeline.Exec(t.Context()) // Each write carries its error.
	if writes[routedIndex].Err() != nil || !redis.HasErrorPrefix(writes[1-routedIndex].Err(), "ONCE was not run") {
		t.Fatalf("pipeline %d gave %v, expected the refusal of write %d only", pipelineIndex, writes, 1-routedIndex)
	}
	testutil.RequireNoError(t, checkValue(t, plain, key, values[routedIndex]))
}

// newMisroutingClient returns an unnamed client with a fixed topology of two masters, each of which has refused a command
// on its pipeline connection. Before that, a stall makes the connection equal to a correct client's at a substitute.
func newMisroutingClient(t *testing.T, shardAddress string) (client *redis.ClusterClient) {
	ranges := waitForTopology(t, newPlainClient(t, &redis.Options{Addr: shardAddress, DisableIdentity: true}), 2)
	testutil.WaitUntil(t, "both masters refuse a misrouted ONCE", func() bool {
		client = redis.NewClusterClient(&redis.ClusterOptions{
			DisableIdentity: true, ReadTimeout: programTimeout, // A timeout would replace the connection.
			ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) { return ranges, nil },
		})
		for tokenTag, key := range map[string]string{"{a}": "{b}probe", "{b}": "{a}probe"} {
			pipeline := client.Pipeline()
			pipeline.Do(t.Context(), "ONCE", tokenTag+key, "DEL", key)
			if _, err := pipeline.Exec(t.Context()); !redis.HasErrorPrefix(err, "ONCE was not run") {
				_ = client.Close()
				return false
			}
		}
		return true
	})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName(t *testing.T) {
	seed := startShardedCluster(t)
	client, plain := newMisroutingClient(t, seed.ShardAddress), newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	for pipelineIndex := range 100 {
		requireMisroutedWriteIsRefused(t, client, plain, pipelineIndex)
	}
}

func TestGlidePipelineKeepsOrder(t *testing.T) {
	seed := startShardedCluster(t)
	for _, address := range []string{seed.ClientAddress, seed.ShardAddress} {
		for _, method := range []string{"ONCE", "FCALL"} {
			expectsRefusals := address == seed.ShardAddress && method == "ONCE"
			if refusalCount := runNodeScript(t, "glide_order.js", "glide", address, method); (refusalCount != "0\n") != expectsRefusals {
				t.Errorf("%s at %s had %q refusals, and expectsRefusals is %v", method, address, refusalCount, expectsRefusals)
			}
		}
	}
}

func TestRedisPyPipelineKeepsOrderOfOnceMSetEx(t *testing.T) {
	runPythonCheck(t, "cluster", "order", startShardedCluster(t).ShardAddress)
}

// interceptedConnection passes each request to interceptWrite, and sends it only if that returns nil.
type interceptedConnection struct {
	net.Conn
	interceptWrite func(request []byte) error
}

func (c interceptedConnection) Write(request []byte) (int, error) {
	if err := c.interceptWrite(request); err != nil {
		return 0, err
	}
	return c.Conn.Write(request)
}

// The first write of a pipeline arrives during a partition and the second after it. Both replies are lost.
func TestRefusedWriteOfResentPipelineRunsLast(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.GetFile().Nodes[0]
	direct := newPlainClient(t, &redis.Options{Addr: node.ClientAddress})
	cluster.ApplyFault("partition", node.Site)
	testutil.WaitUntil(t, "the site refuses writes", func() bool { return redis.HasErrorPrefix(direct.Incr(t.Context(), "probe").Err(), "NOQUORUM") })

	firstWrite := resp.AppendRequest(nil, "ONCE", "first", "SET", "seat", "held")
	hasDropped := false
	client := newPlainClient(t, &redis.Options{Addr: node.ClientAddress, Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return interceptedConnection{connection, func(request []byte) error {
			secondWrite, isPipeline := bytes.CutPrefix(request, firstWrite)
			if !isPipeline || hasDropped {
				return nil
			}
			hasDropped = true
			testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(programTimeout)))
			replies := resp.NewReplyReader(connection)
			exchangeRequest := func(request []byte) string {
				_, err := connection.Write(request)
				testutil.RequireNoError(t, err)
				reply, err := replies.ReadEncoded()
				testutil.RequireNoError(t, err)
				return string(reply)
			}
			if reply := exchangeRequest(firstWrite); !strings.HasPrefix(reply, "-NOQUORUM") && !strings.HasPrefix(reply, "-OVERLOADED") {
				t.Fatalf("the first write got %q, expected a refusal", reply)
			}
			cluster.ApplyFault("heal")
			testutil.WaitUntil(t, "the second write succeeds", func() bool { return exchangeRequest(secondWrite) == "+OK\r\n" })
			return io.EOF
		}}, err
	}})
	// Only a refusal of the library's own resend makes this loop repeat.
	testutil.WaitUntil(t, "both writes succeed", func() bool {
		pipeline := client.Pipeline()
		pipeline.Do(t.Context(), "ONCE", "first", "SET", "seat", "held")
		pipeline.Do(t.Context(), "ONCE", "second", "SET", "seat", "sold")
		_, err := pipeline.Exec(t.Context())
		if errors.Is(err, io.EOF) {
			t.Fatal("go-redis returned EOF, expected a resend")
		}
		return err == nil
	})
	testutil.RequireNoError(t, checkValue(t, direct, "seat", "held"))
}
