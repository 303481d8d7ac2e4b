package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup/replay"
	"github.com/vurelia/onetrip/internal/backup/replication"
	"github.com/vurelia/onetrip/internal/command"
)

// followedShard is a single Redis server, or one primary of a Redis cluster.
type followedShard struct {
	server *redisServer
	// slots identifies the shard across failovers. It is empty for a single server.
	slots     string
	stream    *replication.Stream
	replayer  *replay.Replayer
	isResumed bool
	applied   replication.Position
}

func (s *followedShard) getAddress() string { return s.server.Options().Addr }

// wrapError returns nil for nil.
func (s *followedShard) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return sourceError{fmt.Errorf("source %s: %w", s.getAddress(), err)}
}

// connectShards sorts the shards by their slots.
func (s *followSession) connectShards(ctx context.Context) (err error) {
	var slotsByAddress map[string]string
	for _, seedAddress := range s.seedAddresses {
		err = useRedisServer(ctx, s.source.options, seedAddress, func(seed *redisServer) (err error) {
			if slotsByAddress = map[string]string{seedAddress: ""}; seed.isClusterNode() {
				slotsByAddress, s.slotOwners, err = seed.findPrimaries(ctx)
			}
			return err
		})
		if err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	for address, slots := range slotsByAddress {
		shard := &followedShard{server: newRedisServer(s.source.options, address), slots: slots}
		if s.shards = append(s.shards, shard); !slices.Contains(s.seedAddresses, address) {
			s.seedAddresses = append(s.seedAddresses, address)
		}
	}
	slices.SortFunc(s.shards, func(a, b *followedShard) int { return cmp.Compare(a.slots, b.slots) })
	return forEachIndex(ctx, len(s.shards), func(ctx context.Context, index int) error {
		server := s.shards[index].server
		err := server.updateInfo(server.InfoMap(ctx))
		if err == nil && server.hasRelativeDeadlines() {
			err = fmt.Errorf("it has version %s, whose stream has no exact deadlines; --follow needs Redis 7.0 or later", server.info["Server"]["redis_version"])
		}
		if err == nil {
			err = cmp.Or(server.checkSlotOwners(ctx, s.slotOwners), s.source.checkClock(ctx, s.cluster, server))
		}
		return s.shards[index].wrapError(err)
	})
}

func (s *followSession) closeShards() {
	for _, shard := range s.shards {
		if _ = shard.server.Close(); shard.stream != nil {
			shard.stream.Close()
		}
	}
}

// openStream replaces any stream of s.
func (s *followedShard) openStream(ctx context.Context, position replication.Position) (err error) {
	if s.stream != nil {
		s.stream.Close()
	}
	s.stream, err = replication.Open(ctx, *s.server.Options(), position)
	return s.wrapError(err)
}

// resumeStream sets isResumed if the server continues at saved, and its history has all that the cluster has applied beyond that.
func (s *followedShard) resumeStream(ctx context.Context, saved replication.Position) error {
	if err := s.openStream(ctx, saved); err != nil || s.stream.HasSnapshot() {
		return err
	}
	s.applied = s.stream.GetPosition()
	sharedOffset, err := s.server.readOffset(ctx, s.applied.HistoryID)
	if info := s.server.info["Replication"]; err == nil && s.applied.HistoryID != saved.HistoryID { // A promoted replica may lack the last writes.
		sharedOffset, err = strconv.ParseInt(info["second_repl_offset"], 10, 64)
		sharedOffset--
	}
	lowest, highest := s.replayer.GetOffsetRange()
	s.isResumed = err == nil && lowest != command.AnyOffset && highest <= sharedOffset
	return s.wrapError(err)
}

// readOffset returns the end of the server's stream, which must have historyID.
func (s *redisServer) readOffset(ctx context.Context, historyID string) (int64, error) {
	if err := s.updateInfo(s.InfoMap(ctx)); err != nil {
		return 0, err
	}
	info := s.info["Replication"]
	if info["master_replid"] != historyID {
		return 0, errors.New("its replication ID has changed, as by a failover")
	}
	return strconv.ParseInt(info["master_repl_offset"], 10, 64)
}

// readPrimaryOffset is readOffset at the primary of the server, if that is a replica.
func (s *redisServer) readPrimaryOffset(ctx context.Context, options redis.Options, historyID string) (offset int64, err error) {
	offset, err = s.readOffset(ctx, historyID)
	if info := s.info["Replication"]; err == nil && info["role"] == "slave" {
		err = useRedisServer(ctx, options, net.JoinHostPort(info["master_host"], info["master_port"]), func(primary *redisServer) (err error) {
			offset, err = primary.readPrimaryOffset(ctx, options, historyID)
			return err
		})
	}
	return offset, err
}
