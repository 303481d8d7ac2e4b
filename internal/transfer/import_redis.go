package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command"
)

const (
	redisScanCount = 4096
	// maxRedisFetchBytes bounds the values that one pipeline fetches, and so those beyond a full window.
	maxRedisFetchBytes = 16 << 20
	redisTimeout       = 30 * time.Second
)

// redisSource scans a Redis server, or each primary of a Redis cluster. Its offsets are SCAN cursors.
type redisSource struct {
	seed        *redis.Client
	shards      []*redis.Client
	description sourceDescription
	// slotOwners describes the primary of each slot when the source was opened.
	slotOwners string
	// otherDatabases maps the databases that have keys, but were not selected, to their INFO.
	otherDatabases map[string]string
	doneCount      int64
	// hasRelativeDeadlines is set for a server before version 7, which lacks PEXPIRETIME.
	hasRelativeDeadlines bool
}

// OpenRedisSource connects to a Redis server or to any node of a Redis cluster. The import lists the
// keys of other databases unless isDatabaseChosen is set. It can be resumed until a server restarts.
func OpenRedisSource(ctx context.Context, options *redis.Options, isDatabaseChosen bool) (Source, error) {
	options.ReadTimeout, options.WriteTimeout, options.Protocol, options.DisableIdentity = redisTimeout, redisTimeout, 2, true
	s := &redisSource{seed: redis.NewClient(new(*options)), description: sourceDescription{unit: "keys"}}
	if err := s.connectShards(ctx, options); err != nil {
		return nil, errors.Join(fmt.Errorf("source %s: %w", options.Addr, err), s.Close())
	}
	if delete(s.otherDatabases, fmt.Sprint("db", options.DB)); isDatabaseChosen {
		s.otherDatabases = nil
	}
	return s, nil
}

func (s *redisSource) connectShards(ctx context.Context, options *redis.Options) error {
	info, err := s.seed.InfoMap(ctx).Result()
	if err != nil {
		return err
	}
	majorVersion, _, _ := strings.Cut(info["Server"]["redis_version"], ".")
	s.hasRelativeDeadlines = len(majorVersion) == 1 && majorVersion < "7"
	addresses := []string{options.Addr}
	if s.otherDatabases = info["Keyspace"]; info["Cluster"]["cluster_enabled"] == "1" {
		if addresses, s.slotOwners, err = s.findPrimaries(ctx); err != nil {
			return err
		}
	}
	s.description.identity = fmt.Sprintf("redis %d %s", options.DB, s.slotOwners)
	for _, address := range addresses {
		shardOptions := *options
		shardOptions.Addr = address
		shard := redis.NewClient(&shardOptions)
		s.shards = append(s.shards, shard)
		server, size := shard.InfoMap(ctx, "server"), shard.DBSize(ctx)
		if err := cmp.Or(server.Err(), size.Err()); err != nil {
			return fmt.Errorf("%s: %w", address, err)
		}
		// A cursor is valid only in the process that returned it.
		s.description.identity += fmt.Sprintf(" %s %s", address, server.Item("Server", "run_id"))
		s.description.totalAmount += size.Val()
	}
	return nil
}

// findPrimaries returns the sorted addresses of a cluster's primaries, and a description of their slots.
func (s *redisSource) findPrimaries(ctx context.Context) (addresses []string, slotOwners string, err error) {
	ranges, err := s.seed.ClusterSlots(ctx).Result() //nolint:staticcheck // Servers before version 7 lack CLUSTER SHARDS.
	if err != nil {
		return nil, "", err
	}
	slices.SortFunc(ranges, func(a, b redis.ClusterSlot) int { return cmp.Compare(a.Start, b.Start) })
	seedHost, _, _ := net.SplitHostPort(s.seed.Options().Addr)
	for _, owned := range ranges {
		address := owned.Nodes[0].Addr
		if strings.HasPrefix(address, ":") { // By the protocol, an empty host is that of the answering node.
			address = net.JoinHostPort(seedHost, address[1:])
		}
		addresses, slotOwners = append(addresses, address), fmt.Sprintf("%s %d-%d=%s", slotOwners, owned.Start, owned.End, owned.Nodes[0].ID)
	}
	if len(addresses) == 0 {
		return nil, "", errors.New("the Redis cluster has no assigned slots")
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), slotOwners, nil
}

func (s *redisSource) describeSource() sourceDescription { return s.description }

func (s *redisSource) Close() error {
	err := s.seed.Close()
	for _, shard := range s.shards {
		err = errors.Join(err, shard.Close())
	}
	return err
}

func (s *redisSource) readEntries(ctx context.Context, position sourcePosition, sink *importSink) error {
	s.doneCount = sink.progress.DoneAmount
	for position.Shard < len(s.shards) {
		shard := s.shards[position.Shard]
		names, cursor, err := shard.Scan(ctx, position.Offset, "", redisScanCount).Result()
		if err == nil {
			err = s.readKeys(ctx, shard, names, position, sink)
		}
		if err != nil {
			return fmt.Errorf("source %s: %w", shard.Options().Addr, err)
		}
		if position.Offset = cursor; cursor == 0 {
			position.Shard++
		}
		s.doneCount += int64(len(names))
		if err := sink.markPosition(ctx, position, s.doneCount); err != nil {
			return err
		}
	}
	if s.slotOwners != "" {
		if _, slotOwners, err := s.findPrimaries(ctx); err != nil || slotOwners != s.slotOwners {
			return cmp.Or(err, errors.New("slots of the Redis cluster moved during the scan, which may have missed their keys"))
		}
	}
	for _, database := range slices.Sorted(maps.Keys(s.otherDatabases)) {
		reason := fmt.Errorf("it has %s, and was not selected; name it as in redis://HOST:PORT/%s", s.otherDatabases[database], strings.TrimPrefix(database, "db"))
		if err := sink.rejectEntry("database "+strings.TrimPrefix(database, "db"), reason); err != nil {
			return err
		}
	}
	return nil
}

// readKeys asks for the sizes first, so that no oversized value is transferred.
func (s *redisSource) readKeys(ctx context.Context, shard *redis.Client, names []string, position sourcePosition, sink *importSink) error {
	pipeline := shard.Pipeline()
	sizes := make([]*redis.IntCmd, len(names))
	for index, name := range names {
		sizes[index] = pipeline.StrLen(ctx, name)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	var accepted, otherTypes []string
	byteCount := 0
	for index, name := range names {
		size, err := sizes[index].Result()
		if redis.HasErrorPrefix(err, "WRONGTYPE") {
			otherTypes, err = append(otherTypes, name), nil
		} else if reason := command.CheckKeySize(len(name), int(size)); err == nil && reason != nil {
			err = sink.rejectEntry(formatKeyLocation(name), reason)
		} else {
			accepted, byteCount = append(accepted, name), byteCount+int(size)
		}
		if err == nil && byteCount >= maxRedisFetchBytes {
			err = cmp.Or(s.fetchStrings(ctx, shard, accepted, sink), sink.markPosition(ctx, position, s.doneCount))
			accepted, byteCount = accepted[:0], 0
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(s.fetchStrings(ctx, shard, accepted, sink), rejectOtherTypes(ctx, shard, otherTypes, sink))
}

func formatKeyLocation(name string) string { return fmt.Sprintf("key %.256q", name) }

func rejectOtherTypes(ctx context.Context, shard *redis.Client, names []string, sink *importSink) error {
	pipeline := shard.Pipeline()
	for _, name := range names {
		pipeline.Type(ctx, name)
	}
	types, err := pipeline.Exec(ctx)
	for index := 0; index < len(names) && err == nil; index++ {
		err = sink.rejectEntry(formatKeyLocation(names[index]), fmt.Errorf("its type is %s; Onetrip stores only strings", types[index].(*redis.StatusCmd).Val()))
	}
	return err
}

// fetchStrings passes to sink the values and deadlines of those keys that still exist.
func (s *redisSource) fetchStrings(ctx context.Context, shard *redis.Client, names []string, sink *importSink) error {
	const deadlineAbsent, deadlinePersistent = -2, -1
	deadlineCommand, deadlineBase := "PEXPIRETIME", int64(0)
	if s.hasRelativeDeadlines {
		deadlineCommand, deadlineBase = "PTTL", time.Now().UnixMilli()
	}
	pipeline := shard.Pipeline()
	values, deadlines := make([]*redis.StringCmd, len(names)), make([]*redis.Cmd, len(names))
	for index, name := range names {
		values[index], deadlines[index] = pipeline.Get(ctx, name), pipeline.Do(ctx, deadlineCommand, name)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	for index, name := range names {
		value, err := values[index].Bytes()
		deadline, deadlineErr := deadlines[index].Int64()
		if errors.Is(err, redis.Nil) || deadline == deadlineAbsent {
			continue
		}
		if err = cmp.Or(err, deadlineErr); err != nil {
			return fmt.Errorf("%s: %w", formatKeyLocation(name), err)
		}
		if deadline == deadlinePersistent {
			deadline = 0
		} else {
			deadline += deadlineBase
		}
		if reason := sink.addKey(command.Key{Name: []byte(name), Value: value, DeadlineMilliseconds: deadline}); reason != nil {
			if err := sink.rejectEntry(formatKeyLocation(name), reason); err != nil {
				return err
			}
		}
	}
	return nil
}
