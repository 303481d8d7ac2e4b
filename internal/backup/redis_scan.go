package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	redisScanCount = 4096
	// maxRedisFetchBytes bounds the values that one pipeline fetches.
	maxRedisFetchBytes = 16 << 20
)

// entrySink receives the entries of a scan. It may get a key more than once.
type entrySink interface {
	addKey(key rowformat.Key, row rowformat.Row) error
	rejectEntry(location string, reason error) error
}

// scanKeys passes the keys of the selected database to sink. INFO follows each SCAN in one pipeline, and so on one
// connection, which proves that the process that returned the cursor also interpreted it.
func (s *redisServer) scanKeys(ctx context.Context, sink entrySink, bar *progress.Bar) error {
	for cursor := uint64(0); ; {
		pipeline := s.Pipeline()
		page, info := pipeline.Scan(ctx, cursor, "", redisScanCount), redis.NewInfoCmd(ctx, "info")
		_ = pipeline.Process(ctx, info) // It only queues the command.
		_, err := pipeline.Exec(ctx)
		if err = cmp.Or(err, s.updateInfo(info)); err != nil {
			return err
		}
		var names []string
		names, cursor = page.Val()
		bar.AddDone(int64(len(names)))
		if err := s.readKeys(ctx, names, sink); err != nil || cursor == 0 {
			return err
		}
	}
}

// readKeys asks for the sizes first, so that no oversized value is transferred.
func (s *redisServer) readKeys(ctx context.Context, names []string, sink entrySink) error {
	pipeline := s.Pipeline()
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
		} else if reason := rowformat.CheckKeySize(len(name), int(size)); err == nil && reason != nil {
			err = sink.rejectEntry(formatKeyLocation(name), reason)
		} else {
			accepted, byteCount = append(accepted, name), byteCount+int(size)
		}
		if err == nil && byteCount >= maxRedisFetchBytes {
			err = s.fetchValues(ctx, rowformat.TypeString, accepted, sink)
			accepted, byteCount = accepted[:0], 0
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(s.fetchValues(ctx, rowformat.TypeString, accepted, sink), s.readOtherTypes(ctx, otherTypes, sink))
}

func (s *redisServer) readOtherTypes(ctx context.Context, names []string, sink entrySink) error {
	pipeline := s.Pipeline()
	for _, name := range names {
		pipeline.Type(ctx, name)
	}
	types, err := pipeline.Exec(ctx)
	var namesByType [rowformat.TypeCount][]string
	for index := 0; index < len(names) && err == nil; index++ {
		typeName := types[index].(*redis.StatusCmd).Val()
		if valueType := rowformat.ParseValueType(typeName); valueType != rowformat.TypeCount {
			namesByType[valueType] = append(namesByType[valueType], names[index])
		} else if typeName != "none" {
			err = sink.rejectEntry(formatKeyLocation(names[index]), fmt.Errorf("its type is %s; import takes string, list, hash, set, zset and stream", typeName))
		}
	}
	for valueType := range rowformat.TypeCount {
		for batch := range slices.Chunk(namesByType[valueType], redisCollectionCount) {
			if err == nil {
				err = s.fetchValues(ctx, valueType, batch, sink)
			}
		}
	}
	return err
}

// fetchValues passes to sink the values and deadlines of those keys that still exist. It adds a remaining time to
// a later reading of the server's clock, so that no deadline is early.
func (s *redisServer) fetchValues(ctx context.Context, valueType rowformat.ValueType, names []string, sink entrySink) error {
	const deadlineAbsent, deadlinePersistent = -2, -1
	deadlineCommand := "PEXPIRETIME"
	if s.hasRelativeDeadlines() {
		deadlineCommand = "PTTL"
	}
	pipeline := s.Pipeline()
	values, deadlines := make([]func() ([]byte, error), len(names)), make([]*redis.Cmd, len(names))
	for index, name := range names {
		values[index], deadlines[index] = s.requestValue(ctx, pipeline, valueType, name), pipeline.Do(ctx, deadlineCommand, name)
	}
	baseTime := redis.NewTimeCmdResult(time.UnixMilli(0), nil)
	if s.hasRelativeDeadlines() {
		baseTime = pipeline.Time(ctx)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	for index, name := range names {
		value, err := values[index]()
		deadline, deadlineErr := deadlines[index].Int64()
		if errors.Is(err, redis.Nil) || deadline == deadlineAbsent {
			continue
		}
		var reason error
		if errors.Is(err, collection.ErrTooLarge) || errors.Is(err, errFieldDeadline) || errors.Is(err, errMemberDeadline) || errors.Is(err, errUnreadableStream) {
			reason, err = err, nil
		}
		if err = cmp.Or(err, deadlineErr, baseTime.Err()); err != nil {
			return fmt.Errorf("%s: %w", formatKeyLocation(name), err)
		}
		key := rowformat.Key{Name: []byte(name), Type: valueType, Value: value}
		if deadline != deadlinePersistent {
			key.DeadlineMilliseconds = baseTime.Val().UnixMilli() + deadline
		}
		row, err := rowformat.EncodeKey(key)
		if reason = cmp.Or(reason, err); reason != nil {
			err = sink.rejectEntry(formatKeyLocation(name), reason)
		} else {
			err = sink.addKey(key, row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
