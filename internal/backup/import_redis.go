package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxDeadlineError bounds the time by which an import from Redis may shift a key's expiry.
const maxDeadlineError = 2 * time.Second

// redisSource reads a Redis server, or each primary of a Redis cluster. Redis has no snapshot that a client can
// read, so it scans twice, and compares the results.
type redisSource struct {
	options          redis.Options
	isDatabaseChosen bool
	description      sourceDescription
	// replicationOffset is that of a replica when the source was opened, and later when the writes had ended.
	replicationOffset string
	// primaryTimeout bounds the wait for a replica's primary.
	primaryTimeout time.Duration
	// isComplete is set if the first scan rejected no entry.
	isComplete bool
}

// OpenRedisSource connects to a Redis server or to any node of a Redis cluster. The import lists the
// keys of other databases unless isDatabaseChosen is set.
func OpenRedisSource(ctx context.Context, options *redis.Options, isDatabaseChosen bool) (Source, error) {
	s := &redisSource{
		options: *options, isDatabaseChosen: isDatabaseChosen, primaryTimeout: redisTimeout,
		description: sourceDescription{location: fmt.Sprintf("redis://%s/%d", options.Addr, options.DB), isDatabase: true, unit: "keys"},
	}
	return s, s.visitShards(ctx, func(server *redisServer) error {
		keyCount, err := server.DBSize(ctx).Result()
		s.description.totalAmount += keyCount
		s.replicationOffset = server.getReplicationOffset()
		return err
	})
}

func (s *redisSource) describeSource() sourceDescription { return s.description }

// Close does nothing, because each scan has its own connections.
func (s *redisSource) Close() error { return nil }

// visitShards visits the server, or each current primary of the cluster. It fails if a slot changes its primary meanwhile.
func (s *redisSource) visitShards(ctx context.Context, visit func(*redisServer) error) error {
	var addresses []string
	var slotOwners string
	err := useRedisServer(ctx, s.options, s.options.Addr, func(seed *redisServer) (err error) {
		if !seed.isClusterNode() {
			return visit(seed)
		}
		slotsByAddress, owners, err := seed.findPrimaries(ctx)
		addresses, slotOwners = slices.Sorted(maps.Keys(slotsByAddress)), owners
		return err
	})
	for index := 0; index < len(addresses) && err == nil; index++ {
		err = useRedisServer(ctx, s.options, addresses[index], func(server *redisServer) error {
			if err := server.checkSlotOwners(ctx, slotOwners); err != nil {
				return err
			}
			visitErr := visit(server)
			return cmp.Or(server.checkSlotOwners(ctx, slotOwners), visitErr)
		})
	}
	return err
}

func (s *redisSource) readEntries(ctx context.Context, c *cluster, sink *importSink) error {
	err := s.visitShards(ctx, func(server *redisServer) error {
		if err := s.checkClock(ctx, c, server); err != nil {
			return err
		}
		return s.scanServer(ctx, server, sink, sink.bar)
	})
	s.isComplete = sink.RejectedCount == 0
	return err
}

// checkClock returns an error if the server has keys with deadlines, and its clock differs from the cluster's.
func (s *redisSource) checkClock(ctx context.Context, c *cluster, server *redisServer) error {
	if database := server.info["Keyspace"][fmt.Sprint("db", s.options.DB)]; database == "" || strings.Contains(database, ",expires=0,") {
		return nil
	}
	earliest := c.getEarliestTime()
	now, err := server.readClock(ctx)
	if difference := max(earliest.Sub(now), now.Sub(c.getLatestTime())); err == nil && difference > maxDeadlineError {
		return fmt.Errorf("its clock differs from the cluster's by %v, which would shift every expiry; the limit is %v", difference.Round(time.Millisecond), maxDeadlineError)
	}
	return err
}

func (s *redisSource) scanServer(ctx context.Context, server *redisServer, sink entrySink, bar *progress.Bar) error {
	err := server.waitForPrimary(ctx, s.replicationOffset, s.primaryTimeout)
	if err == nil {
		err = server.scanKeys(ctx, sink, bar)
	}
	databases := server.info["Keyspace"]
	for _, name := range slices.Sorted(maps.Keys(databases)) {
		if index := strings.TrimPrefix(name, "db"); err == nil && !s.isDatabaseChosen && index != fmt.Sprint(s.options.DB) {
			err = sink.rejectEntry("database "+index, fmt.Errorf("it has %s at %s, and was not selected; name it as in redis://HOST:PORT/%s", databases[name], server.Options().Addr, index))
		}
	}
	return err
}

func (s *redisSource) checkUnchanged(ctx context.Context, c *cluster, rows *spool) error {
	second := &secondScan{seed: maphash.MakeSeed()}
	bar := progress.StartBar(c.Progress, "compare", s.description.totalAmount, "keys")
	err := s.visitShards(ctx, func(server *redisServer) error {
		s.replicationOffset = server.getReplicationOffset()
		if err := s.scanServer(ctx, server, second, bar); err != nil {
			return err
		}
		if server.hasRelativeDeadlines() {
			second.toleranceMilliseconds = maxDeadlineError.Milliseconds()
		}
		now, err := server.readClock(ctx)
		second.endMilliseconds = max(second.endMilliseconds, now.UnixMilli())
		return err
	})
	if bar.Finish(err); err != nil {
		return err
	}
	if s.isComplete && second.rejection != nil {
		return fmt.Errorf("the source changed during the import: %w", second.rejection)
	}
	return second.compareRows(rows)
}

// keyFingerprint identifies a key's name and value by their hash.
type keyFingerprint struct {
	hash                 uint64
	deadlineMilliseconds int64
}

func compareFingerprints(a, b keyFingerprint) int { return cmp.Compare(a.hash, b.hash) }

// secondScan is the entrySink of the scan that follows the writes.
type secondScan struct {
	seed         maphash.Seed
	fingerprints []keyFingerprint
	// rejection describes the first rejected entry.
	rejection error
	// endMilliseconds is the source's clock after the scan.
	endMilliseconds int64
	// toleranceMilliseconds bounds the difference between two readings of one deadline.
	toleranceMilliseconds int64
}

func (s *secondScan) computeFingerprint(key rowformat.Key) keyFingerprint {
	hashes := [...]uint64{maphash.Bytes(s.seed, key.Name), maphash.Bytes(s.seed, key.Value), uint64(key.Type)}
	return keyFingerprint{maphash.Comparable(s.seed, hashes), key.DeadlineMilliseconds}
}

func (s *secondScan) addKey(key rowformat.Key, _ rowformat.Row) error {
	s.fingerprints = append(s.fingerprints, s.computeFingerprint(key))
	return nil
}

func (s *secondScan) rejectEntry(location string, reason error) error {
	s.rejection = cmp.Or(s.rejection, fmt.Errorf("%s: %w", location, reason))
	return nil
}

// compareRows returns an error unless the scan found exactly the keys in rows, less those that have expired.
func (s *secondScan) compareRows(rows *spool) (err error) {
	slices.SortFunc(s.fingerprints, compareFingerprints)
	s.fingerprints = slices.CompactFunc(s.fingerprints, func(a, b keyFingerprint) bool { return a.hash == b.hash })
	addedCount := len(s.fingerprints)
	compareKey := func(key rowformat.Key, _ rowformat.Row) error {
		deadline := key.DeadlineMilliseconds
		switch index, isFound := slices.BinarySearchFunc(s.fingerprints, s.computeFingerprint(key), compareFingerprints); {
		case isFound:
			if difference := s.fingerprints[index].deadlineMilliseconds - deadline; max(difference, -difference) <= s.toleranceMilliseconds {
				addedCount--
				return nil
			}
		case deadline != 0 && deadline <= s.endMilliseconds+s.toleranceMilliseconds:
			return nil
		}
		return errors.New(formatKeyLocation(key.Name) + " was changed or deleted in the source during the import")
	}
	for segment := 0; segment < segmentCount && err == nil; segment++ {
		err = rows.scanKeys(segment, compareKey)
	}
	if err == nil && addedCount > 0 {
		return fmt.Errorf("%d keys were added to the source during the import", addedCount)
	}
	return err
}
