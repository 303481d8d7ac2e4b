package server

import (
	"bytes"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var configSubcommands = map[string]subcommand{
	"get": {-3, (*connection).handleConfigGet},
	"set": {-4, newAuditedHandler((*connection).handleConfigSet, formatParameters)},
}

func readHeapBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func (s *Server) countAcceptedConnections() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastSession
}

// publishCommandCount precedes each read of the socket, so that a pipeline costs one write to the shared counter.
func (c *connection) publishCommandCount() {
	if c.unpublishedCommandCount > 0 {
		c.publishActivity(false)
	}
}

type infoSection struct{ name, body string }

func (c *connection) handleInfo(arguments [][]byte) ([]byte, error) {
	options := &c.server.options
	node, build := options.Cluster.Nodes[options.Self], version.Current
	keyspace := "" // Redis omits an empty database. Nothing counts the keys with a deadline, so expires and avg_ttl are absent.
	if options.CountKeys != nil {
		if keyCount, isKnown := options.CountKeys(); isKnown && keyCount > 0 {
			keyspace = fmt.Sprintf("db0:keys=%d\n", keyCount)
		}
	}
	c.publishCommandCount()
	topicCounts := options.PubSub.GetStatistics().TopicCounts
	sections := []infoSection{
		{"Server", fmt.Sprintf("redis_version:%s\nredis_mode:cluster\nserver_name:onetrip\nprocess_id:%d\n"+
			"uptime_in_seconds:%d\nonetrip_cluster:%s\nonetrip_site:%s\nonetrip_node:%s\n"+
			"onetrip_version:%s\nonetrip_commit:%s\nonetrip_min_cluster_version:%d\nonetrip_max_cluster_version:%d\nonetrip_cluster_version:%d\n",
			redisVersion, os.Getpid(), time.Since(c.server.startTime)/time.Second, options.Cluster.Name, node.Site, node.Name,
			build.Release, build.Commit, build.Min, build.Max, options.ClusterVersion.Get())},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\nblocked_clients:%d\n",
			c.server.GetConnectionCount(), options.MaxConnectionCount, options.Waiters.GetWaiterCount())},
		{"Memory", fmt.Sprintf("used_memory:%d\nmaxmemory:0\nmaxmemory_policy:noeviction\n", readHeapBytes())},
		{"Persistence", "loading:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\npubsub_channels:%d\npubsub_patterns:%d\npubsubshard_channels:%d\n",
			c.server.countAcceptedConnections(), c.server.commandCount.Load(), topicCounts[pubsub.KindChannel], topicCounts[pubsub.KindPattern], topicCounts[pubsub.KindShardChannel])},
		{"Replication", "role:master\nconnected_slaves:0\n"},
		{"Errorstats", c.server.Statistics.FormatErrors(c.mayReadAllKeys())},
		{"Cluster", "cluster_enabled:1\n"},
		{"Keyspace", keyspace},
	}
	isListed := func(name string) bool {
		return slices.ContainsFunc(arguments[1:], func(argument []byte) bool { return isKeyword(argument, name) })
	}
	includesOptional := isListed("all") || isListed("everything")
	if includesOptional || isListed("commandstats") {
		sections = append(sections, infoSection{"Commandstats", c.server.Statistics.FormatCalls()})
	}
	if includesOptional || isListed("latencystats") {
		sections = append(sections, infoSection{"Latencystats", c.server.Statistics.FormatLatencies()})
	}
	includesAll := len(arguments) == 1 || isListed("default") || includesOptional
	var selected []string
	for _, section := range sections {
		if includesAll || isListed(section.name) {
			selected = append(selected, "# "+section.name+"\n"+section.body)
		}
	}
	return c.identity.protocol.AppendVerbatim(nil, strings.ReplaceAll(strings.Join(selected, "\n"), "\n", "\r\n")), nil
}

// handleConfigGet reports the Redis parameters that describe Onetrip's behavior too.
func (c *connection) handleConfigGet(arguments [][]byte) ([]byte, error) {
	patternBytes := 0
	for _, pattern := range arguments[2:] {
		patternBytes += max(len(pattern), 1)
	}
	if patternBytes > rowformat.MaxKeyBytes {
		return nil, fmt.Errorf("ERR the patterns exceed the limit of %d bytes in total", rowformat.MaxKeyBytes)
	}
	parameters := []struct{ name, value string }{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"cluster-enabled", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(c.server.options.MaxConnectionCount)},
		{"maxmemory", "0"},
		{"maxmemory-policy", "noeviction"},
		{"proto-max-bulk-len", strconv.Itoa(rowformat.MaxValueBytes)},
		{"save", ""},
		{slowLogThresholdParameter, strconv.FormatInt(c.server.slowLog.GetThreshold(), 10)},
		{slowLogCapacityParameter, strconv.FormatInt(c.server.slowLog.GetCapacity(), 10)},
		{"timeout", "0"},
	}
	var fields []byte
	fieldCount := 0
	for _, parameter := range parameters {
		if name, isMatch := matchParameter(arguments[2:], parameter.name); isMatch {
			fields = appendField(fields, name, parameter.value)
			fieldCount++
		}
	}
	if name, isMatch := matchParameter(arguments[2:], notificationParameter); isMatch {
		value, err := c.runNotificationOperation(command.CompileNotificationRead(command.KindStaleRead), c.server.options.PubSub.ApplySetting)
		if err != nil {
			return nil, err
		}
		fields, fieldCount = appendField(fields, name, value), fieldCount+1
	}
	return append(c.identity.protocol.AppendMapHeader(nil, fieldCount), fields...), nil
}

// matchParameter returns the name for the reply of CONFIG GET. A pattern without wildcards keeps its letter case there.
func matchParameter(patterns [][]byte, name string) (replyName string, isMatch bool) {
	for _, pattern := range patterns {
		if isKeyword(pattern, name) {
			return string(pattern), true
		}
		if bytes.ContainsAny(pattern, "*?[") && registry.MatchPattern(bytes.ToLower(pattern), []byte(name)) {
			return name, true
		}
	}
	return "", false
}
