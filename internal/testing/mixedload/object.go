package mixedload

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	// tagCount is the number of hash slots in use. They are spread over all partitions.
	tagCount = 12
	// The large hashes and sorted sets have about 4 MiB in all.
	largeMemberCount, largeMemberBytes = 500, 350
	// versionedMemberCount fields of each large hash are objects.
	versionedMemberCount = 12
	// appendedBytes makes a string a long value after a few writes.
	appendedBytes = 500
)

// request is the arguments of one command.
type request []string

// object is a key or a member whose every write increments its version, and replies with the new one. The replies
// therefore give the order of all accesses, and no search is needed to check it.
type object struct {
	tag, key, member string
	// buildWrite returns commands of which the last replies with the version. uniqueText differs for each write.
	buildWrite func(uniqueText string) []request
	read       request
	// increment is the difference between the replies of consecutive versions.
	increment int
	// isCold means that only one pipeline and its follow-ups access the object.
	isCold bool
}

func (o *object) String() string {
	return strings.TrimSpace(o.key + " " + strings.TrimRight(o.member, "."))
}

func (o *object) isCounter() bool { return o.read[0] == "GET" }

func (o *object) parseVersion(reply resp.Value) (int, error) {
	if reply.Type == resp.TypeArray && len(reply.Elements) == 1 {
		reply = reply.Elements[0] // BITFIELD
	}
	number, err := int(reply.Integer), error(nil)
	if reply.Type != resp.TypeInteger && reply.Type != resp.TypeNull {
		number, err = strconv.Atoi(strings.TrimPrefix(string(reply.Text), "0-")) // XADD replies with the ID 0-version.
	}
	if err != nil || number < 0 || number%o.increment != 0 {
		return 0, fmt.Errorf("the reply %s is no version of %v", formatReply(reply), o)
	}
	return number / o.increment, nil
}

func formatTag(index int) string { return fmt.Sprintf("{tag%d}", index) }

func formatMember(index int) string {
	return fmt.Sprintf("%03d%s", index, strings.Repeat(".", largeMemberBytes))
}

// listObjects returns objects of every type in the slot of tag.
func listObjects(tag string) (objects []*object) {
	addObject := func(member string, increment int, read request, writes ...request) {
		objects = append(objects, &object{tag: tag, key: read[1], member: member, read: read, increment: increment, buildWrite: func(uniqueText string) (built []request) {
			for _, write := range writes {
				built = append(built, nil)
				for _, argument := range write {
					built[len(built)-1] = append(built[len(built)-1], strings.ReplaceAll(argument, "$ID", uniqueText))
				}
			}
			return built
		}})
	}
	addObject("", 1, request{"GET", tag + "counter"}, request{"INCR", tag + "counter"})
	addObject("", appendedBytes, request{"STRLEN", tag + "string"}, request{"APPEND", tag + "string", strings.Repeat("v", appendedBytes)})
	addObject("", 1, request{"LLEN", tag + "list"}, request{"RPUSH", tag + "list", "$ID"})
	addObject("", 1, request{"SCARD", tag + "set"}, request{"SADD", tag + "set", "$ID"}, request{"SCARD", tag + "set"})
	addObject("", 1, request{"XLEN", tag + "stream"}, request{"XADD", tag + "stream", "0-*", "id", "$ID"})
	addObject("", 1, request{"BITFIELD_RO", tag + "bitmap", "GET", "u32", "5"}, request{"BITFIELD", tag + "bitmap", "INCRBY", "u32", "5", "1"})
	for _, member := range []string{formatMember(0), formatMember(largeMemberCount / 2)} {
		addObject(member, 1, request{"ZSCORE", tag + "zset", member}, request{"ZINCRBY", tag + "zset", "1", member})
	}
	for index := range versionedMemberCount {
		member := formatMember(index * largeMemberCount / versionedMemberCount)
		addObject(member, 1, request{"HGET", tag + "hash", member}, request{"HINCRBY", tag + "hash", member, "1"})
	}
	return objects
}

// listPreloadRequests returns idempotent commands that fill the large collections of tag.
func listPreloadRequests(tag string) []request {
	hash, sortedSet := request{"HSET", tag + "hash"}, request{"ZADD", tag + "zset"}
	for index := range largeMemberCount {
		hash = append(hash, formatMember(index), "0")
		if index%2 == 1 {
			sortedSet = append(sortedSet, strconv.Itoa(index/10), formatMember(largeMemberCount+index))
		}
	}
	return []request{hash, sortedSet}
}
