package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestClusterPipelineKeepsOrderOfOnceWithDefaultSettings(t *testing.T) {
	seed := startShardedCluster(t)
	client := newClusterClient(t, seed.ShardAddress)
	plain := newPlainClient(t, &redis.Options{Addr: seed.ClientAddress})
	for index := range 100 {
		key := fmt.Sprint("seat", index)
		testutil.WaitUntil(t, "both writes of "+key+" succeed", func() bool {
			key += "'" // A failed attempt may have run one write.
			pipeline := client.Pipeline()
			tags := []string{"{a}", "{b}"} // slots 15495 and 3300, which have different masters
			for writeIndex, value := range []string{"held", "sold"} {
				pipeline.Do(t.Context(), "ONCE", tags[(index+writeIndex)%2]+key, "SET", key, value)
			}
			_, err := pipeline.Exec(t.Context())
			return err == nil
		})
		testutil.RequireNoError(t, checkValue(t, plain, key, "sold"))
	}
}

// The client routes each ONCE by its token. Each round has new connections, which no node has refused anything.
func TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	seed := waitForShards(t, cluster)
	requireRefusals := func(tokenTags ...string) {
		t.Helper()
		pipeline := newUnnamedClusterClient(t, seed.ShardAddress).Pipeline()
		for index, tag := range tokenTags {
			pipeline.Do(t.Context(), "ONCE", tag+"token", "SET", "a", index)
		}
		writes, _ := pipeline.Exec(t.Context()) // Each write carries its error.
		for _, write := range writes {
			if !redis.HasErrorPrefix(write.Err(), "ONCE was not run") {
				t.Fatalf("the pipeline gave %v, expected only refusals", writes)
			}
		}
	}
	requireRefusals("{a}", "{b}")
	requireRefusals("{b}", "{a}")
	cluster.ApplyFault("pause", "site0/1") // the owner of the key a
	waitForTopology(t, newPlainClient(t, &redis.Options{Addr: seed.ShardAddress, DisableIdentity: true}), 1)
	requireRefusals("{b}")
}

func TestGlidePipelineKeepsOrder(t *testing.T) {
	seed := startShardedCluster(t)
	for _, address := range []string{seed.ClientAddress, seed.ShardAddress} {
		for _, method := range []string{"ONCE", "FCALL"} {
			if refusalCount := runNodeScript(t, "glide_order.js", "glide", address, method); refusalCount != "0\n" {
				t.Errorf("%s at %s had %q refusals, expected none", method, address, refusalCount)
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

func TestResentPipelineKeepsOrderAfterPartialRefusal(t *testing.T) {
	testutil.RequireNoError(t, checkResentPipeline(t, 0))
}

func TestPipelineResentAtAnotherNodeKeepsOrderAfterPartialRefusal(t *testing.T) {
	knownissue.ExpectFailure(t, func() error { return checkResentPipeline(t, 1) })
}

// checkResentPipeline sends a pipeline to node 0, whose first write arrives during a partition and the second after it. Both replies
// are lost, and go-redis resends it to the node with resendIndex. It returns an error if the first write overwrites the second.
func checkResentPipeline(t *testing.T, resendIndex int) error {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.GetFile().Nodes[0]
	direct := newPlainClient(t, &redis.Options{Addr: node.ClientAddress})
	cluster.ApplyFault("partition", node.Site)
	testutil.WaitUntil(t, "the site refuses writes", func() bool { return redis.HasErrorPrefix(direct.Incr(t.Context(), "probe").Err(), "NOQUORUM") })

	firstWrite := resp.AppendRequest(nil, "ONCE", "first", "SET", "seat", "held")
	hasDropped := false
	client := newPlainClient(t, &redis.Options{Addr: node.ClientAddress, Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
		if hasDropped {
			address = cluster.GetFile().Nodes[resendIndex].ClientAddress
		}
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
			resendClient := newPlainClient(t, &redis.Options{Addr: cluster.GetFile().Nodes[resendIndex].ClientAddress})
			testutil.RequireNoError(t, checkValue(t, resendClient, "seat", "sold"))
			return io.EOF
		}}, err
	}})
	pipeline := client.Pipeline()
	pipeline.Do(t.Context(), "ONCE", "first", "SET", "seat", "held")
	pipeline.Do(t.Context(), "ONCE", "second", "SET", "seat", "sold")
	if _, err := pipeline.Exec(t.Context()); err != nil && !redis.HasErrorPrefix(err, "NOQUORUM") {
		t.Fatalf("go-redis returned %v, expected the replies to its resend", err)
	}
	return checkValue(t, direct, "seat", "sold")
}
