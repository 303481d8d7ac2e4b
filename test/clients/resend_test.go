package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	onetrip "github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The replies that show that 2 was taken from a stock of 1000, alone and after TOKEN's OK.
var committedReplies = [][]byte{[]byte(":998\r\n"), []byte("*2\r\n+OK\r\n:998\r\n")}

// startDroppingProxy forwards connections to target. In place of the first of committedReplies, it
// closes the connection. It returns its address.
func startDroppingProxy(t *testing.T, target string) string {
	var hasDropped atomic.Bool
	t.Cleanup(func() {
		if !hasDropped.Load() && !t.Skipped() {
			t.Error("the proxy dropped no connection")
		}
	})
	return startProxy(t, target, func(reply []byte) bool {
		isCommitted := bytes.Equal(reply, committedReplies[0]) || bytes.Equal(reply, committedReplies[1])
		return isCommitted && hasDropped.CompareAndSwap(false, true)
	})
}

// startProxy forwards connections to target, and closes one in place of a reply for which shouldDrop holds.
func startProxy(t *testing.T, target string, shouldDrop func(reply []byte) bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(client, target, shouldDrop)
		}
	}()
	return listener.Addr().String()
}

func forwardConnection(client net.Conn, target string, shouldDrop func(reply []byte) bool) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.Close()
	}()
	for replies := resp.NewReplyReader(server); ; {
		reply, err := replies.ReadEncoded()
		if err != nil || shouldDrop(reply) {
			return
		}
		if _, err := client.Write(reply); err != nil {
			return
		}
	}
}

// TestFault13DroppedConnectionAfterCommit drops the connection between a write's commit and its
// reply, so that the client sends the write again. With a token, stock is taken once.
func TestFault13DroppedConnectionAfterCommit(t *testing.T) {
	address, remoteAddress := startCluster(t)
	remote := newPlainClient(t, &redis.Options{Addr: remoteAddress})
	runCase := func(name, expectedStock string, decrementStock func(t *testing.T, proxyAddress, key string)) {
		t.Run(name, func(t *testing.T) {
			expectResult(t, remote.Set(t.Context(), name, 1000, 0), "OK")
			decrementStock(t, startDroppingProxy(t, address), name)
			expectResult(t, remote.Get(t.Context(), name), expectedStock)
		})
	}
	// This case shows that the proxy does cause a resend.
	runCase("go-redis/no-token", "996", func(t *testing.T, proxyAddress, key string) {
		expectResult(t, newPlainClient(t, &redis.Options{Addr: proxyAddress}).DecrBy(t.Context(), key, 2), "996")
	})
	runCase("go-redis/ONCE", "998", func(t *testing.T, proxyAddress, key string) {
		client := newPlainClient(t, &redis.Options{Addr: proxyAddress})
		expectResult(t, client.Do(t.Context(), "ONCE", key+"-token", "DECRBY", key, 2), "998")
	})
	runCase("go-redis/TOKEN", "998", func(t *testing.T, proxyAddress, key string) {
		client := newPlainClient(t, &redis.Options{Addr: proxyAddress})
		decrementStock := func() *redis.IntCmd {
			transaction := client.TxPipeline()
			transaction.Do(t.Context(), "TOKEN", key, key+"-token")
			decrement := transaction.DecrBy(t.Context(), key, 2)
			_, _ = transaction.Exec(t.Context()) // Every command carries the error.
			return decrement
		}
		// go-redis reports the disconnect of a transaction, and the application resends.
		if err := decrementStock().Err(); !errors.Is(err, io.EOF) {
			t.Fatalf("the first attempt gave error %v, expected EOF", err)
		}
		expectResult(t, decrementStock(), "998")
	})
	for _, method := range []string{"ONCE", "TOKEN"} {
		runCase("redis-py/"+method, "998", func(t *testing.T, proxyAddress, key string) { runPythonCheck(t, "plain", method, proxyAddress, key) })
	}
	for _, library := range []string{"ioredis", "node-redis"} { // They must use onetrip_exec.
		runCase(library+"/TOKEN", "998", func(t *testing.T, proxyAddress, key string) {
			runNodeScript(t, "resend.js", library, proxyAddress, key)
		})
	}
}

// TestResendIntoPartition loses the reply to a committed write and cuts off its site, so go-redis reports only
// the refusal of its own resend.
func TestResendIntoPartition(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	nodes := cluster.GetFile().Nodes
	const openedSaleReply = "*2\r\n:1\r\n+OK\r\n"
	var droppedCount, refusalCount atomic.Int32
	committed, partitioned := make(chan struct{}, 2), make(chan struct{})
	proxyAddress := startProxy(t, nodes[0].ClientAddress, func(reply []byte) bool {
		if bytes.HasPrefix(reply, []byte("-NOQUORUM")) {
			refusalCount.Add(1)
		}
		if resp.Type(reply[0]) != resp.TypeInteger && string(reply) != openedSaleReply || droppedCount.Add(1) > 2 {
			return false
		}
		committed <- struct{}{}
		<-partitioned
		return true
	})
	client, remote := newPlainClient(t, &redis.Options{Addr: proxyAddress}), newPlainClient(t, &redis.Options{Addr: nodes[1].ClientAddress})
	options := onetrip.Options{Sites: []onetrip.Site{{ClientAddresses: []string{proxyAddress}}}, HedgeDelay: time.Hour}
	options.Redis.Dialer = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, proxyAddress)
	}
	bookingClient, err := onetrip.New(options)
	testutil.RequireNoError(t, err)
	defer func() { _ = bookingClient.Close() }()
	show := booking.Show{Client: bookingClient, Name: "show"}
	openContext, cancelOpen := context.WithCancel(t.Context())
	defer cancelOpen()
	decrementResult, openResult := make(chan error, 1), make(chan error, 1)
	go func() { decrementResult <- client.Do(t.Context(), "ONCE", "token", "DECRBY", "stock", 2).Err() }()
	go func() { openResult <- show.OpenSale(openContext, 8) }()
	for range cap(committed) {
		select {
		case <-committed:
		case <-time.After(programTimeout):
			t.Fatal("timeout while waiting for the first attempts to commit")
		}
	}
	cluster.ApplyFault("partition", nodes[0].Site)
	direct := newPlainClient(t, &redis.Options{Addr: nodes[0].ClientAddress})
	testutil.WaitUntil(t, "the site refuses writes", func() bool { return redis.HasErrorPrefix(direct.Incr(t.Context(), "probe").Err(), "NOQUORUM") })
	close(partitioned)

	if err := <-decrementResult; !regexp.MustCompile("^NOQUORUM .*this attempt.*RESOLVE").MatchString(fmt.Sprint(err)) {
		t.Errorf("the resent ONCE gave error %v, expected a refusal of this attempt that names RESOLVE", err)
	}
	// One refusal was that of ONCE. The client has read the first of its own before it causes the second.
	testutil.WaitUntil(t, "two resends of OpenSale are refused", func() bool { return refusalCount.Load() >= 3 })
	cancelOpen()
	if err := <-openResult; !errors.Is(err, booking.ErrUnknown) || !errors.As(err, new(*onetrip.UnknownOutcomeError)) || !strings.Contains(err.Error(), "NOQUORUM") {
		t.Errorf("OpenSale returned %v, expected ErrUnknown with an UnknownOutcomeError whose cause is NOQUORUM", err)
	}
	testutil.WaitUntil(t, "the majority shows the open sale", func() bool { return remote.Get(t.Context(), show.GetUnsoldKey()).Val() == "8" })
	expectResult(t, remote.Do(t.Context(), "RESOLVE", "stock", "token", 60), "[committed -2]")
}
