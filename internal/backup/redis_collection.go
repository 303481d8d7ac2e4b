package backup

import (
	"context"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// redisMemberCount is the number of members that one command requests, so that none blocks the server.
	redisMemberCount = 512
	// redisCollectionCount is the number of collections whose first members one pipeline requests.
	redisCollectionCount = 128
)

// requestValue queues the first command that reads a key's value in a pipeline. After that has run, receiveValue
// returns the string or the collection.MemberList, or redis.Nil if the key is absent.
func (s *redisServer) requestValue(ctx context.Context, pipeline redis.Pipeliner, valueType rowformat.ValueType, name string) (receiveValue func() ([]byte, error)) {
	if valueType == rowformat.TypeString {
		return pipeline.Get(ctx, name).Bytes
	}
	if valueType == rowformat.TypeStream {
		info := requestStreamInfo(ctx, pipeline.Do, name, redisMemberCount)
		return func() ([]byte, error) { return s.receiveStream(ctx, name, info) }
	}
	first := requestMembers(ctx, pipeline, valueType, name, 0)
	return func() ([]byte, error) { return s.receiveMembers(ctx, valueType, name, first) }
}

// memberReply returns some members, each followed by any value or score, and the next cursor, which is 0 at the end.
type memberReply func() (words []string, cursor uint64, err error)

func requestMembers(ctx context.Context, client redis.Cmdable, valueType rowformat.ValueType, name string, cursor uint64) memberReply {
	switch valueType {
	case rowformat.TypeHash:
		return client.HScan(ctx, name, cursor, "", redisMemberCount).Result
	case rowformat.TypeSet:
		return client.SScan(ctx, name, cursor, "", redisMemberCount).Result
	case rowformat.TypeSortedSet:
		return client.ZScan(ctx, name, cursor, "", redisMemberCount).Result
	default:
		elements := client.LRange(ctx, name, int64(cursor), int64(cursor)+redisMemberCount-1)
		return func() ([]string, uint64, error) {
			if len(elements.Val()) < redisMemberCount {
				return elements.Val(), 0, elements.Err()
			}
			return elements.Val(), cursor + redisMemberCount, nil
		}
	}
}

func (s *redisServer) receiveMembers(ctx context.Context, valueType rowformat.ValueType, name string, receiveReply memberReply) ([]byte, error) {
	var members []collection.Member
	for {
		words, cursor, err := receiveReply()
		if err == nil {
			members, err = appendRedisMembers(members, valueType, words)
		}
		if err == nil && cursor == 0 && valueType == rowformat.TypeHash {
			err = s.checkFieldDeadlines(ctx, name, members)
		} else if err == nil && cursor == 0 && valueType == rowformat.TypeSet {
			_, err = s.checkMemberLifetimes(ctx, name, members, errMemberDeadline)
		}
		switch {
		case err != nil:
			return nil, err
		case cursor == 0 && len(members) == 0:
			return nil, redis.Nil
		case cursor == 0:
			return collection.EncodeMembers(valueType, members), collection.CheckMemberSizes(members)
		}
		receiveReply = requestMembers(ctx, s, valueType, name, cursor)
	}
}

func appendRedisMembers(members []collection.Member, valueType rowformat.ValueType, words []string) (_ []collection.Member, err error) {
	wordCount := 1
	if valueType == rowformat.TypeHash || valueType == rowformat.TypeSortedSet {
		wordCount = 2
	}
	for ; len(words) >= wordCount && err == nil; words = words[wordCount:] {
		member := collection.Member{Name: []byte(words[0])}
		if valueType == rowformat.TypeSortedSet {
			member, err = parseScoredMember(member.Name, words[1])
		} else if wordCount == 2 {
			member.Value = []byte(words[1])
		}
		members = append(members, member)
	}
	return members, err
}
