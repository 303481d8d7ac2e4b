package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The replies of a fakeSite. replyDrop closes the connection, and replySilence sends nothing.
const (
	replyDone, replyDrop, replySilence = "*2\r\n:7\r\n+OK\r\n", "drop", ""
	replyCommitted                     = "*1\r\n*2\r\n$9\r\ncommitted\r\n" + replyDone
	replyAborted                       = "*1\r\n*1\r\n$7\r\naborted\r\n"
	replyNoQuorum, replyUnknown        = "-NOQUORUM no majority\r\n", "-UNKNOWN no reply\r\n"
	replyOverloaded                    = "-OVERLOADED shed\r\n"
)

// fakeSite is one node. It answers its calls with replies in turn, and repeats the last.
type fakeSite struct {
	listener     net.Listener
	resolveReply string

	mutex   sync.Mutex
	replies []string
	calls   []string
}

func startFakeSite(t *testing.T, resolveReply string, replies ...string) *fakeSite {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	s := &fakeSite{listener: listener, resolveReply: resolveReply, replies: replies}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go s.serveConnection(connection)
		}
	}()
	return s
}

func (s *fakeSite) serveConnection(connection net.Conn) {
	defer func() { _ = connection.Close() }()
	requests := resp.NewRequestReader(connection)
	for arguments, err := requests.ReadRequest(); err == nil; arguments, err = requests.ReadRequest() {
		reply := s.answerRequest(fmt.Sprintf("%s", arguments))
		if _, err := connection.Write([]byte(strings.TrimPrefix(reply, replyDrop))); err != nil || reply == replyDrop {
			return
		}
	}
}

func (s *fakeSite) answerRequest(request string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case request == "[cluster slots]":
		return fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:%d\r\n", s.listener.Addr().(*net.TCPAddr).Port)
	case !strings.HasPrefix(request, "[fcall"):
		return "-ERR unknown command\r\n"
	case strings.Contains(request, " RESOLVE "):
		return s.resolveReply
	}
	s.calls = append(s.calls, request)
	return s.replies[min(len(s.calls), len(s.replies))-1]
}

func (s *fakeSite) listCalls() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.calls
}

func (s *fakeSite) listAddresses() []string { return []string{s.listener.Addr().String()} }

func newClient(t *testing.T, options client.Options, sites ...*fakeSite) *client.Client {
	for _, site := range sites {
		options.Sites = append(options.Sites, client.Site{ClientAddresses: site.listAddresses()})
	}
	created, err := client.New(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}

func takeStock(ctx context.Context, c *client.Client) string {
	replies, err := c.Run(ctx, client.IncrementBy("stock", -1))
	if err != nil {
		return fmt.Sprintf("%T", err)
	}
	return fmt.Sprint(replies)
}

func TestResultFollowsFromAllAttempts(t *testing.T) {
	const refused, unknown = "*client.RefusedError", "*client.UnknownOutcomeError"
	for name, test := range map[string]struct {
		replies                []string
		resolveReply, expected string
	}{
		"success after failures":           {[]string{replyNoQuorum, replyDrop, replyOverloaded, replyUnknown, replyDone}, replyAborted, "[7]"},
		"only refusals":                    {[]string{replyNoQuorum, replyOverloaded}, replyCommitted, refused},
		"refusals after a lost reply":      {[]string{replyDrop, replyNoQuorum}, replyNoQuorum, unknown},
		"refusals after -UNKNOWN":          {[]string{replyUnknown, replyOverloaded}, replyNoQuorum, unknown},
		"resolved as committed":            {[]string{replyDrop, replyOverloaded}, replyCommitted, "[7]"},
		"resolved as aborted":              {[]string{replyDrop, replyOverloaded}, replyAborted, refused},
		"failed check after a lost reply":  {[]string{replyDrop, "-CHECKFAILED 0 stock\r\n"}, replyNoQuorum, "*client.CheckFailedError"},
		"no permission after a lost reply": {[]string{replyDrop, "-NOPERM no\r\n"}, "-NOPERM no\r\n", unknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := startFakeSite(t, test.resolveReply, test.replies...)
			c := newClient(t, client.Options{RetryTimeout: 2 * time.Second, HedgeDelay: time.Hour}, site)
			if actual := takeStock(t.Context(), c); actual != test.expected {
				t.Errorf("the result is %s, expected %s", actual, test.expected)
			}
			for _, call := range site.listCalls() {
				if first := site.listCalls()[0]; call != first || !strings.Contains(call, " TOKEN 1 ") {
					t.Fatalf("one attempt is %s and the first %s, expected equal ones with a token", call, first)
				}
			}
		})
	}
}

func TestCanceledCallWithPendingAttemptIsUnknown(t *testing.T) {
	site := startFakeSite(t, replyAborted, replySilence)
	ctx, cancel := context.WithCancel(t.Context())
	c, results := newClient(t, client.Options{}, site), make(chan string, 1)
	go func() { results <- takeStock(ctx, c) }()
	testutil.WaitUntil(t, "the site has the call", func() bool { return len(site.listCalls()) > 0 })
	cancel()
	if result := testutil.ReceiveValue(t, results); result != "*client.UnknownOutcomeError" {
		t.Errorf("the result is %s, expected an unknown outcome", result)
	}
}

func TestPermanentErrorIsNotRetried(t *testing.T) {
	site := startFakeSite(t, replyCommitted, "-NOPERM no\r\n")
	_, err := newClient(t, client.Options{HedgeDelay: time.Hour}, site).Run(t.Context(), client.Delete("a"))
	if !redis.HasErrorPrefix(err, "NOPERM") || len(site.listCalls()) != 1 {
		t.Errorf("the error is %v after %d attempts, expected NOPERM after 1", err, len(site.listCalls()))
	}
}

func TestCallsLeaveFailedSiteAndReturn(t *testing.T) {
	for _, failure := range []string{replyNoQuorum, replyDrop, replySilence} {
		t.Run(fmt.Sprintf("%q", failure), func(t *testing.T) {
			t.Parallel()
			own, other := startFakeSite(t, "", failure, replyDone), startFakeSite(t, "", replyDone)
			c := newClient(t, client.Options{}, own, other)
			if result := takeStock(t.Context(), c); result != "[7]" || len(other.listCalls()) == 0 {
				t.Fatalf("the result is %s after the calls %v at the other site, expected [7] from there", result, other.listCalls())
			}
			testutil.WaitUntil(t, "calls return to the first site", func() bool {
				otherCount := len(other.listCalls())
				return takeStock(t.Context(), c)+takeStock(t.Context(), c) == "[7][7]" && len(other.listCalls()) == otherCount
			})
			if len(other.listCalls()) < 2 {
				t.Error("no later call started at the other site")
			}
		})
	}
}

func TestOnlyCallOnOneSlotUsesShardAddress(t *testing.T) {
	anyNode, owner := startFakeSite(t, "", replyDone), startFakeSite(t, "", replyDone, "-MOVED 1 127.0.0.1:1\r\n")
	c := newClient(t, client.Options{HedgeDelay: time.Hour, Sites: []client.Site{{ClientAddresses: anyNode.listAddresses(), ShardAddresses: owner.listAddresses()}}})
	for _, test := range []struct{ secondKey, expectedCounts string }{{"{a}2", "1 0"}, {"{b}2", "1 1"}, {"{a}moved", "2 2"}} {
		_, err := c.Run(t.Context(), client.Delete("{a}1"), client.Delete(test.secondKey))
		if counts := fmt.Sprint(len(owner.listCalls()), len(anyNode.listCalls())); err != nil || counts != test.expectedCounts {
			t.Errorf("after key %s, the shard and client addresses have had %s calls, with error %v; expected %s", test.secondKey, counts, err, test.expectedCounts)
		}
	}
}

func TestInvalidInputIsNotSent(t *testing.T) {
	site := startFakeSite(t, "", replyDone)
	c := newClient(t, client.Options{}, site)
	getError := func(_ any, err error) error { return err }
	valid := []client.Site{{ClientAddresses: site.listAddresses()}}
	for expected, err := range map[string]error{
		"Sites is empty":                    getError(client.New(client.Options{})),
		"Sites[0]: ClientAddresses is":      getError(client.New(client.Options{Sites: []client.Site{{}}})),
		"missing port":                      getError(client.New(client.Options{Sites: []client.Site{{ClientAddresses: []string{"tokyo"}}}})),
		"RetryTimeout is 1h":                getError(client.New(client.Options{Sites: valid, RetryTimeout: time.Hour})),
		"no step has a Key":                 getError(c.Run(t.Context(), client.NewStep("SET", "a", 1))),
		"argument 1 of SET has type bool":   getError(c.Run(t.Context(), client.NewStep("SET", client.Key("a"), true))),
		"step 1: duration is 0s":            getError(c.Run(t.Context(), client.Get("a"), client.SetExpiring("a", "1", 0))),
		`the token has the ID "" and Creat`: getError(c.RunWithToken(t.Context(), client.Token{}, client.Delete("a"))),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) || errors.As(err, new(*client.UnknownOutcomeError)) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
	if calls := site.listCalls(); len(calls) > 0 {
		t.Errorf("the site got %v, expected no call", calls)
	}
}
