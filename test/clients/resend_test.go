package clients

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/resp"
)

// The replies that show that 2 was taken from a stock of 1000, alone and after TOKEN's OK.
var committedReplies = [][]byte{[]byte(":998\r\n"), []byte("*2\r\n+OK\r\n:998\r\n")}

// startDroppingProxy forwards connections to target. In place of the first of committedReplies, it
// closes the connection. It returns its address.
func startDroppingProxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var hasDropped atomic.Bool
	t.Cleanup(func() {
		_ = listener.Close()
		if !hasDropped.Load() && !t.Skipped() {
			t.Error("the proxy dropped no connection")
		}
	})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(client, target, func(reply []byte) bool {
				isCommitted := bytes.Equal(reply, committedReplies[0]) || bytes.Equal(reply, committedReplies[1])
				return isCommitted && hasDropped.CompareAndSwap(false, true)
			})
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
	for _, library := range []string{"ioredis", "node-redis"} {
		for _, method := range []string{"ONCE", "TOKEN"} {
			runCase(library+"/"+method, "998", func(t *testing.T, proxyAddress, key string) {
				runNodeScript(t, "resend.js", library, proxyAddress, method, key)
			})
		}
	}
}
