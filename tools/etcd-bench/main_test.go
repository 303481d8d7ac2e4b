package main

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestProxyDelaysBothDirectionsBySender(t *testing.T) {
	const delay = 50 * time.Millisecond
	var listeners [2]net.Listener
	for index := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		listeners[index] = listener
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		if echo, err := listeners[0].Accept(); err == nil {
			_, _ = io.Copy(echo, echo)
		}
	})
	proxy := &delayProxy{listeners[0].Addr().String(), map[string]time.Duration{"http://a": 0, "http://b": delay}}
	group.Go(func() { proxy.serveListener(ctx, listeners[1]) })
	connection, err := net.Dial("tcp", listeners[1].Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	// A connection that carried a probe is reused for Raft messages, whose bodies have no header.
	for index, request := range []string{"GET /raft/probing HTTP/1.1\r\n\r\n", "POST /raft HTTP/1.1\r\nX-Peerurls: http://b\r\n\r\n", "body"} {
		start, reply := time.Now(), make([]byte, len(request))
		if _, err := io.WriteString(connection, request); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(connection, reply); err != nil || string(reply) != request || index > 0 && time.Since(start) < 2*delay {
			t.Errorf("got %q and error %v after %v, expected %q after at least %v", reply, err, time.Since(start), request, 2*delay)
		}
	}
}

func TestSearchPeak(t *testing.T) {
	for _, testCase := range []struct {
		capacity, expectedRate float64
		expectedNote           string
	}{{27, 25, ""}, {6, 5, ""}, {1, 1, " (not sustained)"}, {500, 100, " (at max-peak)"}} {
		peak, note, err := searchPeak(10, 100, func(rate float64) (measurement, error) {
			return measurement{goodput: min(rate, testCase.capacity)}, nil
		})
		if peak.goodput != testCase.expectedRate || note != testCase.expectedNote || err != nil {
			t.Errorf("%+v: got %v, %q and error %v", testCase, peak.goodput, note, err)
		}
	}
}

func TestLeaderOfRing7(t *testing.T) {
	o, err := parseOptions(nil)
	if err != nil {
		t.Fatal(err)
	}
	if leader := o.topology.Sites[chooseLeader(o.topology)]; leader != "canada" {
		t.Errorf("got the leader %s, expected canada", leader)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expected, argument := range map[string]string{"whole seconds": "-duration=1500ms", "max-peak is 5": "-max-peak=5", "unexpected argument": "ring7"} {
		if _, err := parseOptions([]string{argument}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}
