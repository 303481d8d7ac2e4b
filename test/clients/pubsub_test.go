package clients

import (
	"net"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPubSubClients(t *testing.T) {
	t.Parallel()
	address, remoteAddress := startCluster(t)
	_, remotePort, _ := net.SplitHostPort(remoteAddress)
	remote := newPlainClient(t, &redis.Options{Addr: remoteAddress})
	testutil.RequireNoError(t, remote.ConfigSet(t.Context(), "notify-keyspace-events", "Kg$x").Err())
	for name, client := range map[string]redis.UniversalClient{
		"RESP2":   newPlainClient(t, &redis.Options{Addr: address, Protocol: 2}),
		"RESP3":   newPlainClient(t, &redis.Options{Addr: address}),
		"cluster": newClusterClient(t, address),
	} {
		t.Run("go-redis-"+name, func(t *testing.T) { testSeatChanges(t, client, remote) })
	}
	runNodeClients(t, "pubsub.js", address, remotePort)
	runPythonClients(t, "pubsub", address, remotePort)
}

// testSeatChanges follows the recipe in docs/pubsub.md.
func testSeatChanges(t *testing.T, client redis.UniversalClient, remote *redis.Client) {
	ctx, tag := t.Context(), "{"+t.Name()+"}"
	seat, counter, channel := tag+":seat:12", tag+":available", tag+":changes"
	subscription := client.PSubscribe(ctx, "__keyspace@0__:"+tag+":*", channel)
	defer func() { _ = subscription.Close() }()
	for range 2 {
		_, err := subscription.Receive(ctx)
		testutil.RequireNoError(t, err)
	}
	for range 2 { // The token keeps the second from publishing.
		testutil.RequireNoError(t, remote.FCall(ctx, "onetrip_exec", []string{seat, counter}, 3, "CHECK", 1, "ABSENT", 3, "TOKEN", 1, "id", 2, "DECR", 2,
			5, "SET", 1, "held", "PX", 1, 4, "ONEXPIRE", 1, 2, 1, 3, "PUBLISH", channel, "12:held").Err())
	}
	messages, seatChannel, counterChannel := subscription.Channel(), "__keyspace@0__:"+seat, "__keyspace@0__:"+counter
	for _, expected := range [][2]string{
		{counterChannel, "incrby"}, {seatChannel, "set"}, {seatChannel, "expire"}, {channel, "12:held"}, {seatChannel, "expired"}, {counterChannel, "incrby"},
	} {
		if message := testutil.ReceiveValue(t, messages); [2]string{message.Channel, message.Payload} != expected {
			t.Fatalf("received %v, expected %v", message, expected)
		}
	}
}
