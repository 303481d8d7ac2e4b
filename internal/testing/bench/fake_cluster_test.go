package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// fakeCluster serves one map at several addresses, inside runSimulated. It is linearizable unless intercept says otherwise.
type fakeCluster struct {
	file  *clusterfile.File
	delay time.Duration // of every reply

	mutex  sync.Mutex
	values map[string]string
	nodes  []*fakeNode
	// intercept, if set, replaces executeLocked for data commands.
	intercept func(arguments []string) string
	// onKill runs when nodes are killed.
	onKill                                 func()
	writeCount, writeBytes, misroutedCount int
}

type fakeNode struct {
	clusterfile.Node
	index            int // in its site
	isDown, isPaused bool
	sockets          map[net.Conn]bool
}

const commandSeparator = ";"

// expandExecCall returns an FCALL onetrip_exec as intercept gets it: EXEC, and then each command with its keys and commandSeparator.
func expandExecCall(arguments []string) []string {
	keys, expanded := arguments[3:][:parseInteger(arguments[2])], []string{"EXEC"}
	for body := arguments[3+len(keys):]; len(body) > 0; {
		words := body[1:][:parseInteger(body[0])]
		keyCount := cmp.Or(map[string]int{"ONEXPIRE": 2, "STALEGET": len(words) - 1}[words[0]], 1)
		for index := 1; index <= keyCount; index++ {
			words[index] = keys[parseInteger(words[index])-1]
		}
		expanded, body = append(append(expanded, words...), commandSeparator), body[1+len(words):]
	}
	return expanded
}

// fakeNodesPerSite nodes own equal ranges of slots.
const fakeNodesPerSite = 2

func startFakeCluster(t testing.TB, sites []string, delay time.Duration) *fakeCluster {
	cluster := &fakeCluster{file: &clusterfile.File{Sites: sites}, delay: delay, values: map[string]string{}}
	for _, site := range sites {
		for index := range fakeNodesPerSite {
			// No socket has this address: DialContext returns a pipe.
			address := fmt.Sprintf("127.0.0.1:%d", 1+len(cluster.nodes))
			member := &fakeNode{Node: clusterfile.Node{Site: site, ClientAddress: address}, index: index, sockets: map[net.Conn]bool{}}
			if len(cluster.nodes) == 0 {
				admin := httptest.NewServer(http.HandlerFunc(cluster.serveMetrics))
				t.Cleanup(admin.Close)
				member.AdminAddress = admin.Listener.Addr().String()
			}
			cluster.nodes, cluster.file.Nodes = append(cluster.nodes, member), append(cluster.file.Nodes, member.Node)
		}
	}
	return cluster
}

// serveMetrics charges 1 ms of CPU for each write, and counts a fifth of the writes as retried.
func (c *fakeCluster) serveMetrics(writer http.ResponseWriter, _ *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fmt.Fprintf(writer, "process_cpu_seconds_total %v\nonetrip_writes_total{attempts=\"first\"} %d\nonetrip_writes_total{attempts=\"retried\"} %d\n",
		100+float64(c.writeCount)/1000, 4*c.writeCount, c.writeCount)
	fmt.Fprintf(writer, "onetrip_replication_sent_bytes_total %d\n", 3*c.writeBytes)
}

func (c *fakeCluster) applyFault(_ context.Context, action string, targets []string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range c.nodes {
		if slices.Contains(targets, member.Site) || slices.Contains(targets, fmt.Sprintf("%s/%d", member.Site, member.index)) {
			if member.isDown, member.isPaused = action == "kill", action == "pause"; member.isDown {
				for socket := range member.sockets {
					_ = socket.Close()
				}
			}
		}
	}
	if action == "kill" && c.onKill != nil {
		c.onKill()
	}
	return nil
}

func (c *fakeCluster) serveSocket(member *fakeNode, socket net.Conn) {
	type delayedReply struct {
		text string
		due  time.Time
	}
	replies := make(chan delayedReply, maxPendingCount)
	defer close(replies)
	go func() {
		for reply := range replies {
			time.Sleep(time.Until(reply.due))
			_, _ = socket.Write([]byte(reply.text))
		}
		_ = socket.Close()
	}()
	c.mutex.Lock()
	member.sockets[socket] = true
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(member.sockets, socket)
	}()
	reader := resp.NewRequestReader(socket)
	for request, err := reader.ReadRequest(); err == nil; request, err = reader.ReadRequest() {
		var arguments []string
		for _, argument := range request {
			arguments = append(arguments, string(argument))
		}
		if arguments[0] == "FCALL" {
			arguments = expandExecCall(arguments)
		}
		reply, isDown := c.answerRequest(member, arguments)
		if isDown {
			return
		}
		due := time.Now()
		if arguments[0] != "PING" {
			due = due.Add(c.delay)
		}
		replies <- delayedReply{reply, due}
	}
}

// answerRequest waits while the node is paused.
func (c *fakeCluster) answerRequest(member *fakeNode, arguments []string) (reply string, isDown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for member.isPaused {
		c.mutex.Unlock()
		time.Sleep(10 * time.Millisecond)
		c.mutex.Lock()
	}
	switch {
	case member.isDown:
		return "", true
	case arguments[0] == "PING":
		return "+PONG\r\n", false
	case arguments[0] == "CLUSTER":
		return c.formatSlots(member.Site), false
	case arguments[0] == "GET" && int(slotmap.GetSlot([]byte(arguments[1])))*fakeNodesPerSite/slotmap.SlotCount != member.index:
		c.misroutedCount++
	}
	if c.intercept != nil {
		return c.intercept(arguments), false
	}
	return c.executeLocked(arguments), false
}

func (c *fakeCluster) formatSlots(site string) string {
	reply := fmt.Sprintf("*%d\r\n", fakeNodesPerSite)
	for index, member := range c.file.GetSiteNodes(site) {
		host, port, _ := strings.Cut(member.ClientAddress, ":")
		const size = slotmap.SlotCount / fakeNodesPerSite
		reply += fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*2\r\n%s:%s\r\n", index*size, (index+1)*size-1, resp.AppendBulk(nil, host), port)
	}
	return reply
}

func (c *fakeCluster) executeLocked(arguments []string) string {
	name, key := arguments[0], arguments[1]
	value, exists := c.values[key]
	number, _ := strconv.Atoi(value)
	if !strings.HasSuffix(name, "GET") {
		c.writeCount++
		c.writeBytes += len(strings.Join(arguments, ""))
	}
	switch name {
	case "GET":
		if !exists {
			return resp.Null
		}
		return string(resp.AppendBulk(nil, value))
	case "MGET":
		reply := resp.AppendArrayHeader(nil, len(arguments)-1)
		for _, key := range arguments[1:] {
			reply = append(reply, c.executeLocked([]string{"GET", key})...)
		}
		return string(reply)
	case "MSET":
		for index := 1; index < len(arguments); index += 2 {
			c.values[arguments[index]] = arguments[index+1]
		}
		return resp.OK
	case "SET":
		if len(arguments) == 4 && exists || len(arguments) == 5 && value != arguments[4] {
			return resp.Null
		}
		c.values[key] = arguments[2]
		return resp.OK
	case "DEL", "DELEX":
		if !exists || name == "DELEX" && value != arguments[3] {
			return ":0\r\n"
		}
		delete(c.values, key)
		return ":1\r\n"
	case "INCR":
		c.values[key] = strconv.Itoa(number + 1)
		return fmt.Sprintf(":%d\r\n", number+1)
	case "INCREX":
		increment, _ := strconv.Atoi(arguments[3])
		if number+increment < 0 {
			increment = 0
		}
		c.values[key] = strconv.Itoa(number + increment)
		return fmt.Sprintf("*2\r\n:%d\r\n:%d\r\n", number+increment, increment)
	}
	return "-ERR unknown command\r\n"
}
