package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup/rdb"
	"github.com/vurelia/onetrip/internal/command/collection"
)

// This file finds the members of a hash or set that expire by themselves, which an import would make permanent.

var errFieldDeadline = rdb.ErrFieldDeadline

var errMemberDeadline = errors.New("a member of this set has its own expiry, which Onetrip does not support")

// volatileHashPattern matches the number of hashes with field deadlines, in the keyspace INFO of Redis and of Valkey.
var volatileHashPattern = regexp.MustCompile(`(?:subexpiry|keys_with_volatile_items)=(\d+)`)

// checkFieldDeadlines returns errFieldDeadline if one of fields has a deadline, or may have one that the server cannot show.
func (s *redisServer) checkFieldDeadlines(ctx context.Context, name string, fields []collection.Member) error {
	volatileHashes := volatileHashPattern.FindStringSubmatch(s.info["Keyspace"][fmt.Sprint("db", s.Options().DB)])
	if volatileHashes != nil && volatileHashes[1] == "0" {
		return nil
	}
	for batch := range slices.Chunk(fields, redisMemberCount) {
		if s.lacksFieldDeadlineCommand {
			break
		}
		names := make([]string, len(batch))
		for index, field := range batch {
			names[index] = string(field.Name)
		}
		deadlines, err := s.HPExpireTime(ctx, name, names...).Result()
		s.lacksFieldDeadlineCommand = isUnknownCommand(err)
		if !s.lacksFieldDeadlineCommand && (err != nil || slices.ContainsFunc(deadlines, func(deadline int64) bool { return deadline > 0 })) {
			return cmp.Or(err, errFieldDeadline)
		}
	}
	if !s.lacksFieldDeadlineCommand {
		return nil
	}
	if isChecked, err := s.checkMemberLifetimes(ctx, name, fields, errFieldDeadline); isChecked || volatileHashes == nil {
		return err
	}
	return fmt.Errorf("the source reports %s and lacks HPEXPIRETIME, so it may be that %w", volatileHashes[0], errFieldDeadline)
}

// checkMemberLifetimes returns reason if Dragonfly's FIELDTTL reports a lifetime for one of members.
// isChecked is false if the server lacks that command.
func (s *redisServer) checkMemberLifetimes(ctx context.Context, name string, members []collection.Member, reason error) (isChecked bool, _ error) {
	for batch := range slices.Chunk(members, redisMemberCount) {
		if s.lacksMemberLifetimeCommand {
			break
		}
		pipeline := s.Pipeline()
		lifetimes := make([]*redis.Cmd, len(batch))
		for index, member := range batch {
			lifetimes[index] = pipeline.Do(ctx, "FIELDTTL", name, member.Name)
		}
		_, err := pipeline.Exec(ctx)
		s.lacksMemberLifetimeCommand = isUnknownCommand(err)
		hasLifetime := func(reply *redis.Cmd) bool { seconds, _ := reply.Int64(); return seconds >= 0 }
		if !s.lacksMemberLifetimeCommand && (err != nil || slices.ContainsFunc(lifetimes, hasLifetime)) {
			return true, cmp.Or(err, reason)
		}
	}
	return !s.lacksMemberLifetimeCommand, nil
}

func isUnknownCommand(err error) bool { return redis.HasErrorPrefix(err, "unknown command") }
