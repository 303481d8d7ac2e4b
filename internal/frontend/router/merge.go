package router

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

var replyTooLarge = resp.AppendError(nil, fmt.Sprintf("ERR reply exceeds the limit of %d bytes (%d MiB)", registry.MaxReplyBytes, registry.MaxReplyBytes>>20))

// newPartCallbacks returns a callback for each part of command.SplitRead. The last one to be called passes
// the first error, or else the merged reply, to done.
func newPartCallbacks(partCount int, partIndexes []uint16, done func(reply []byte)) []func(reply []byte) {
	if partCount == 1 {
		return []func([]byte){done}
	}
	var replyCount, byteCount atomic.Int64
	replies, callbacks := make([][]byte, partCount), make([]func([]byte), partCount)
	for index := range callbacks {
		callbacks[index] = func(reply []byte) {
			// The framing of command.MaxReadKeys values is far below the limit, so these values exceed it.
			if byteCount.Add(int64(len(reply))) > 2*registry.MaxReplyBytes {
				reply = replyTooLarge
			}
			replies[index] = reply
			if replyCount.Add(1) == int64(partCount) {
				done(mergeReplies(replies, partIndexes))
			}
		}
	}
	return callbacks
}

// MergeListings merges the replies to the parts of a KEYS or DBSIZE.
func MergeListings(replies [][]byte) []byte { return mergeReplies(replies, nil) }

func mergeReplies(replies [][]byte, partIndexes []uint16) []byte {
	if index := slices.IndexFunc(replies, func(reply []byte) bool { return resp.Type(reply[0]) == resp.TypeError }); index >= 0 {
		return replies[index]
	}
	if partIndexes == nil && resp.Type(replies[0][0]) == resp.TypeArray {
		return concatenateArrays(replies)
	}
	if partIndexes == nil {
		return sumIntegers(replies)
	}
	return interleaveArrays(replies, partIndexes)
}

func sumIntegers(replies [][]byte) []byte {
	var sum int64
	for _, reply := range replies {
		value, err := resp.ParseReply(reply)
		if err != nil {
			return formatMergeError(err)
		}
		sum += value.Integer
	}
	return resp.AppendInteger(nil, sum)
}

// concatenateArrays merges the parts of a KEYS. Its limit includes the framing of the elements.
func concatenateArrays(replies [][]byte) []byte {
	var elements []byte
	totalCount := 0
	for _, reply := range replies {
		count, remainder, err := resp.ParseArrayHeader(reply)
		if err != nil {
			return formatMergeError(err)
		}
		elements, totalCount = append(elements, remainder...), totalCount+count
	}
	if len(elements) > registry.MaxReplyBytes {
		return replyTooLarge
	}
	return append(resp.AppendArrayHeader(nil, totalCount), elements...)
}

// interleaveArrays returns the array whose element i is the next element of replies[partIndexes[i]].
func interleaveArrays(replies [][]byte, partIndexes []uint16) []byte {
	remainders := make([][]byte, len(replies))
	totalBytes := 0
	var err error
	for index, reply := range replies {
		if _, remainders[index], err = resp.ParseArrayHeader(reply); err != nil {
			return formatMergeError(err)
		}
		totalBytes += len(reply)
	}
	merged := resp.AppendArrayHeader(make([]byte, 0, totalBytes), len(partIndexes))
	valueBytes := 0
	for _, partIndex := range partIndexes {
		var element []byte
		if element, remainders[partIndex], err = resp.SplitReply(remainders[partIndex]); err != nil {
			return formatMergeError(err)
		}
		if totalBytes > registry.MaxReplyBytes {
			value, _ := resp.ParseReply(element) // SplitReply has validated element
			if valueBytes += len(value.Text); valueBytes > registry.MaxReplyBytes {
				return replyTooLarge
			}
		}
		merged = append(merged, element...)
	}
	return merged
}

func formatMergeError(err error) []byte {
	return resp.AppendError(nil, "ERR invalid reply from a partition: "+err.Error())
}
