//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	counterCount = 24
	// incrementScript causes the key event "incrby", and then a message with the counter's new value.
	incrementScript = "redis.call('PUBLISH', 'values:' .. KEYS[1], redis.call('INCR', KEYS[1]))"
)

// counterSubscriber subscribes at one machine, and again after each disconnection. Within a connection, it requires
// consecutive values of each counter, each after one key event. No value may be repeated on a later connection.
type counterSubscriber struct {
	machine         *Machine
	values          map[string]int
	connectionCount int
}

func (s *counterSubscriber) readConnection(ctx context.Context, p procedure) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := p.clients.DialContext(ctx, "tcp", s.machine.ClientAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	arguments := []string{"PSUBSCRIBE", "values:*"}
	for index := range counterCount {
		arguments = append(arguments, fmt.Sprint("__keyspace@0__:counter", index))
	}
	_, _ = connection.Write(resp.AppendRequest(nil, arguments...))
	input, previousPayloads := resp.NewReplyReader(connection), map[string]string{}
	for range arguments[1:] {
		if reply, _ := input.ReadValue(); len(reply.Elements) != 3 {
			return
		}
	}
	s.connectionCount++
	hasValue := map[string]bool{}
	for push, err := input.ReadValue(); err == nil; push, err = input.ReadValue() {
		_, key, _ := strings.Cut(string(push.Elements[2].Text), ":")
		payload := string(push.Elements[3].Text)
		if previous := previousPayloads[key]; previous != "" && (previous == "incrby") == (payload == "incrby") {
			p.t.Errorf("%s: %s has the event %s after %s", s.machine.Name, key, payload, previous)
		}
		previousPayloads[key] = payload
		if value, err := strconv.Atoi(payload); err == nil {
			if value <= s.values[key] || hasValue[key] && value != s.values[key]+1 {
				p.t.Errorf("%s: %s has the value %d after %d", s.machine.Name, key, value, s.values[key])
			}
			s.values[key], hasValue[key] = value, true
		}
	}
}

// runWithSubscribers runs injectFaults while the last site increments counters, and every machine has a counterSubscriber.
// Each must end with the final values. It returns how often each machine's subscriber was disconnected.
func (p procedure) runWithSubscribers(injectFaults func()) (disconnectionCounts map[string]int) {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	writeContext, stopWrites := context.WithCancel(ctx)
	defer stopWrites()
	p.waitForReply(p.Sites[0][0], "OK", "CONFIG", "SET", "notify-keyspace-events", "KA")
	var running sync.WaitGroup
	var subscribers []*counterSubscriber
	for _, m := range p.ListMachines() {
		s := &counterSubscriber{machine: m, values: map[string]int{}}
		subscribers = append(subscribers, s)
		running.Go(func() {
			for timer.SleepFor(ctx, 100*time.Millisecond) == nil {
				s.readConnection(ctx, p)
			}
		})
	}
	writer := p.Sites[len(p.Sites)-1][0]
	client := redis.NewClient(&redis.Options{Addr: writer.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, PoolSize: counterCount})
	for index := range counterCount {
		running.Go(func() {
			for timer.SleepFor(writeContext, 10*time.Millisecond) == nil {
				client.Eval(ctx, incrementScript, []string{fmt.Sprint("counter", index)})
			}
		})
	}
	time.Sleep(4 * time.Second)
	injectFaults()
	time.Sleep(10 * time.Second)
	stopWrites()
	time.Sleep(20 * time.Second) // The partitions become quiescent.
	cancel()
	running.Wait()
	_ = client.Close()
	disconnectionCounts = map[string]int{}
	for index := range counterCount {
		key := fmt.Sprint("counter", index)
		expected := p.runCommand(writer, "GET", key)
		for _, s := range subscribers {
			if s.machine.IsRunning() && strconv.Itoa(s.values[key]) != expected {
				p.t.Errorf("%s: the last value of %s is %d, expected %s", s.machine.Name, key, s.values[key], expected)
			}
			disconnectionCounts[s.machine.Name] = s.connectionCount - 1
		}
	}
	p.t.Log("disconnections:", disconnectionCounts)
	return disconnectionCounts
}

func (p procedure) requireNoDisconnection(counts map[string]int, machines []*Machine) {
	for _, m := range machines {
		if counts[m.Name] != 0 {
			p.t.Errorf("the subscriber at %s was disconnected %d times, expected 0", m.Name, counts[m.Name])
		}
	}
}

func TestSubscribersStayConnectedDuringPlannedRestart(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		p.requireNoDisconnection(p.runWithSubscribers(func() {
			p.Sites[0][0].Stop()
			time.Sleep(3 * time.Second)
			p.Sites[0][0].Start()
		}), p.ListMachines()[1:])
	})
}

func TestSubscribersStayConnectedWhileClusterGrowsAndShrinks(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.requireNoDisconnection(p.runWithSubscribers(func() {
			var added []*Machine
			for site := range p.Sites {
				added = append(added, p.AddMachine(site))
			}
			for _, m := range added {
				m.Start()
			}
			testutil.RequireNoError(t, p.Reconfigure(t.Context()))
			testutil.RequireNoError(t, p.Reconfigure(t.Context(), added...))
		}), p.ListMachines())
	})
}

func TestSubscribersMissNoEventSilently(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.requireNoDisconnection(p.runWithSubscribers(func() {
			for _, fault := range []struct{ start, end func() }{
				{m.Kill, m.Start},
				{m.PowerOff, m.Start},
				{m.Wipe, m.Start},
				{func() { m.SetPaused(true) }, func() { m.SetPaused(false) }},
				{func() { p.SetPartitioned(true, 0) }, func() { p.SetPartitioned(false, 0) }},
			} {
				for _, duration := range []time.Duration{time.Second, 8 * time.Second} {
					fault.start()
					time.Sleep(duration)
					fault.end()
					time.Sleep(6 * time.Second)
				}
			}
			m.Kill() // The other node of its site must follow another site until the end.
		}), p.ListMachines(1, 2))
	})
}

// subscribeToSetEvents returns a function that reads the subscription for 10 s, and closes it.
func (p procedure) subscribeToSetEvents(m *Machine) (countMessages func() (receivedCount int, isDisconnected bool)) {
	connection, err := p.clients.DialContext(p.t.Context(), "tcp", m.ClientAddress)
	testutil.RequireNoError(p.t, err)
	_, _ = connection.Write(resp.AppendRequest(nil, "SUBSCRIBE", "__keyevent@0__:set"))
	input := resp.NewReplyReader(connection)
	_, err = input.ReadValue()
	testutil.RequireNoError(p.t, err)
	return func() (receivedCount int, isDisconnected bool) {
		defer func() { _ = connection.Close() }()
		timeout := time.AfterFunc(10*time.Second, func() { _ = connection.Close() })
		for _, err := input.ReadValue(); err == nil; _, err = input.ReadValue() {
			receivedCount++
		}
		return receivedCount, timeout.Stop()
	}
}

func TestOwnChangeOfSettingSeparatesAdjacentWrites(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		m := p.Sites[0][1]
		countMessages := p.subscribeToSetEvents(m)
		for _, flags := range []string{"", "E$", "Eg", "E$", ""} {
			startTime := time.Now()
			p.waitForReply(m, "OK", "CONFIG", "SET", "notify-keyspace-events", flags)
			t.Log("CONFIG SET took", time.Since(startTime))
			p.waitForReply(p.Sites[2][0], "OK", "MSET", "a", "1", "b", "1")
		}
		if receivedCount, isDisconnected := countMessages(); receivedCount != 4 || isDisconnected {
			t.Errorf("receivedCount is %d and isDisconnected is %v, expected 4 and false", receivedCount, isDisconnected)
		}
	})
}

// The node with the site's replica of the setting is paused, while the subscriber's node executes the later writes.
func TestLaggingReplicaOfSettingHidesNoNotification(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		lagging, writer := p.Sites[0][0], p.Sites[2][0]
		for _, isPaused := range []bool{false, true} {
			p.waitForReply(writer, "OK", "CONFIG", "SET", "notify-keyspace-events", "")
			time.Sleep(time.Second)
			countMessages := p.subscribeToSetEvents(p.Sites[0][1])
			keys := []string{"a", "b"} // Each partition has one.
			writeKeys := func() {
				for _, key := range keys {
					p.waitForReply(writer, "OK", "SET", key, "1")
				}
				time.Sleep(time.Second)
			}
			writeKeys()
			lagging.SetPaused(isPaused)
			p.waitForReply(writer, "OK", "CONFIG", "SET", "notify-keyspace-events", "E$")
			writeKeys()
			lagging.SetPaused(false)
			receivedCount, isDisconnected := countMessages()
			if isDisconnected && !isPaused || !isDisconnected && receivedCount != len(keys) {
				t.Errorf("with isPaused %v, the subscriber received %d of %d notifications, and isDisconnected is %v", isPaused, receivedCount, len(keys), isDisconnected)
			}
		}
	})
}
