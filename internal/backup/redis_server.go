package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// redisTimeout is three times the default period at which a primary pings its replicas.
const redisTimeout = 30 * time.Second

// redisServer is a connection to one Redis process.
type redisServer struct {
	*redis.Client
	// info is the latest reply to INFO, by section and field.
	info map[string]map[string]string
	// These are set once the server has refused HPEXPIRETIME and FIELDTTL as unknown.
	lacksFieldDeadlineCommand, lacksMemberLifetimeCommand bool
}

// newRedisServer does not connect yet. The caller calls Close.
func newRedisServer(options redis.Options, address string) *redisServer {
	options.Addr, options.ReadTimeout, options.WriteTimeout, options.Protocol, options.DisableIdentity = address, redisTimeout, redisTimeout, 2, true
	return &redisServer{Client: redis.NewClient(&options)}
}

// useRedisServer calls use with the server at address, and names that address in any error.
func useRedisServer(ctx context.Context, options redis.Options, address string, use func(*redisServer) error) error {
	s := newRedisServer(options, address)
	defer func() { _ = s.Close() }()
	err := s.updateInfo(s.InfoMap(ctx))
	if err == nil {
		err = use(s)
	}
	if err != nil {
		return fmt.Errorf("source %s: %w", address, err)
	}
	return nil
}

// updateInfo returns an error if reply is from another process than the previous one, in which a SCAN cursor has
// another meaning, or from a replica that may be stale.
func (s *redisServer) updateInfo(reply *redis.InfoCmd) error {
	info, err := reply.Result()
	switch replication := info["Replication"]; {
	case err != nil:
		return err
	case info["Server"]["server_name"] == "onetrip":
		return errors.New("it is a Onetrip node, whose refunds a scan cannot read; use 'onetrip export' and 'onetrip import --input'")
	case s.info != nil && info["Server"]["run_id"] != s.info["Server"]["run_id"]:
		return errors.New("its run_id changed during the scan, by a restart, a failover or a load balancer, so the scan may have missed keys")
	case replication["role"] == "slave" && replication["master_link_status"] != "up":
		return fmt.Errorf("it is a replica whose link to its primary %s is down, so its keys may be stale; import from the primary, or promote the replica",
			net.JoinHostPort(replication["master_host"], replication["master_port"]))
	}
	s.info = info
	return nil
}

func (s *redisServer) isClusterNode() bool { return s.info["Cluster"]["cluster_enabled"] == "1" }

// hasRelativeDeadlines holds for a server before version 7, which lacks PEXPIRETIME.
func (s *redisServer) hasRelativeDeadlines() bool {
	majorVersion, _, _ := strings.Cut(s.info["Server"]["redis_version"], ".")
	return len(majorVersion) == 1 && majorVersion < "7"
}

// readClock returns the server's wall clock. From version 7 on it needs no permission beyond INFO.
func (s *redisServer) readClock(ctx context.Context) (time.Time, error) {
	if err := s.updateInfo(s.InfoMap(ctx)); err != nil {
		return time.Time{}, err
	}
	if microseconds, err := strconv.ParseInt(s.info["Server"]["server_time_usec"], 10, 64); err == nil {
		return time.UnixMicro(microseconds), nil
	}
	return s.Time(ctx).Result()
}

func (s *redisServer) getReplicationOffset() string {
	return s.info["Replication"]["slave_repl_offset"]
}

// waitForPrimary returns once a replica has applied something beyond startOffset, at the latest a ping. A link
// that has stalled counts as up for a minute, and so does the link to a replica that has lost its own primary.
func (s *redisServer) waitForPrimary(ctx context.Context, startOffset string, timeout time.Duration) (err error) {
	for deadline := time.Now().Add(timeout); err == nil && s.info["Replication"]["role"] == "slave" && s.getReplicationOffset() == startOffset; {
		if time.Now().After(deadline) {
			return fmt.Errorf("it is a replica that has received nothing from its primary for %v, so its keys may be stale; import from the primary", timeout)
		}
		err = cmp.Or(timer.SleepFor(ctx, retryDelay), s.updateInfo(s.InfoMap(ctx)))
	}
	return err
}

// findPrimaries describes the slots of each primary of a cluster, and the owners of all slots.
func (s *redisServer) findPrimaries(ctx context.Context) (slotsByAddress map[string]string, slotOwners string, err error) {
	ranges, err := s.ClusterSlots(ctx).Result() //nolint:staticcheck // Servers before version 7 lack CLUSTER SHARDS.
	if err != nil {
		return nil, "", err
	}
	slices.SortFunc(ranges, func(a, b redis.ClusterSlot) int { return cmp.Compare(a.Start, b.Start) })
	ownHost, _, _ := net.SplitHostPort(s.Options().Addr)
	var owners strings.Builder
	slotsByAddress, slotCount := map[string]string{}, 0
	for _, owned := range ranges {
		address := owned.Nodes[0].Addr
		if strings.HasPrefix(address, ":") { // By the protocol, an empty host is that of the answering node.
			address = net.JoinHostPort(ownHost, address[1:])
		}
		slotsByAddress[address] += fmt.Sprintf("%d-%d ", owned.Start, owned.End)
		slotCount += owned.End - owned.Start + 1
		fmt.Fprintf(&owners, "%d-%d=%s ", owned.Start, owned.End, owned.Nodes[0].ID)
	}
	if slotCount != slotmap.SlotCount {
		return nil, "", fmt.Errorf("only %d of the Redis cluster's %d slots have a primary", slotCount, slotmap.SlotCount)
	}
	return slotsByAddress, owners.String(), nil
}

// checkSlotOwners returns an error unless a cluster node agrees with the description that findPrimaries returned
// at another, and has no slot in migration, whose keys may be on a node without slots.
func (s *redisServer) checkSlotOwners(ctx context.Context, expected string) error {
	if !s.isClusterNode() {
		return nil
	}
	if _, slotOwners, err := s.findPrimaries(ctx); err != nil || slotOwners != expected {
		return cmp.Or(err, errors.New("slots of the Redis cluster moved during the scan, by resharding or a failover, so the scan may have missed keys"))
	}
	nodes, err := s.ClusterNodes(ctx).Result()
	if strings.Contains(nodes, "->-") || strings.Contains(nodes, "-<-") {
		return errors.New("a slot of the Redis cluster is migrating; complete the resharding first")
	}
	return err
}
