package server

import (
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/resp"
)

// submitCommand compiles and submits a data command. After an error nothing has been queued.
func (c *connection) submitCommand(spec *command.Spec, arguments [][]byte) error {
	// Compile refuses a read with too many keys only if it sees them all.
	isRead := spec.Class == command.ClassRead || spec.Class == command.ClassStaleRead
	if keyCount := len(arguments) - 1; isRead && keyCount > 1 && keyCount <= command.MaxReadKeys {
		return c.submitMultiKeyRead(spec, arguments)
	}
	operation, err := command.Compile(arguments, c.server.compileOptions)
	switch {
	case err != nil:
		return err
	case spec.Name == "dbsize":
		c.submitToEveryPartition(operation)
	default:
		c.submitOperation(operation)
	}
	return nil
}

func (c *connection) submitOperation(operation command.Operation) {
	c.server.options.Backend.Submit(c.session, operation, c.queueOperations(nil, operation).done)
}

// submitFanOut submits operations as one request, whose reply is their first error or else the
// result of merge.
func (c *connection) submitFanOut(operations []command.Operation, merge func(replies [][]byte) []byte) *fanOut {
	results := &fanOut{merge: merge, replies: make([][]byte, len(operations)), pendingCount: len(operations)}
	r := c.queueOperations(results, operations...)
	for index, operation := range operations {
		c.server.options.Backend.Submit(c.session, operation, func(reply []byte) {
			c.pipeline.completeOperation(r, index, reply)
		})
	}
	return results
}

// queueOperations appends the request for operations to the pipeline.
func (c *connection) queueOperations(results *fanOut, operations ...command.Operation) *request {
	r := newRequest(c.pipeline, c.identity.protocol)
	r.fanOut, r.isRead = results, operations[0].Kind != command.KindWrite
	if keys := operations[0].Keys; len(keys) > 0 {
		r.firstKey = keys[0]
	}
	for _, operation := range operations {
		r.inFlightBytes += len(operation.Payload)
	}
	recordedBytes := c.server.replySizes.getSize(r.firstKey)
	if !r.isRead && r.inFlightBytes > recordedBytes {
		c.server.replySizes.recordSize(r.firstKey, r.inFlightBytes)
	}
	c.pipeline.appendPending(r, len(operations), recordedBytes)
	return r
}

func (c *connection) submitToEveryPartition(operation command.Operation) {
	partitions := c.server.options.Placement
	operations := make([]command.Operation, partitions.GetPartitionCount())
	for index := range operations {
		operation.Slot, _ = partitions.GetSlotRange(placement.PartitionID(index))
		operation.Payload = slices.Clone(operation.Payload)
		operations[index] = operation
	}
	c.submitFanOut(operations, sumIntegers)
}

// submitMultiKeyRead submits one operation for each partition that holds some of the keys.
func (c *connection) submitMultiKeyRead(spec *command.Spec, arguments [][]byte) error {
	groups, groupIndexes := groupByPartition(c.server.options.Placement, arguments)
	operations := make([]command.Operation, len(groups))
	for index, group := range groups {
		var err error
		if operations[index], err = command.Compile(group, c.server.compileOptions); err != nil {
			return err
		}
	}
	switch {
	case len(operations) == 1:
		c.submitOperation(operations[0])
	case spec.Name == "exists":
		c.submitFanOut(operations, sumIntegers)
	default:
		c.submitFanOut(operations, func(replies [][]byte) []byte { return interleaveArrays(replies, groupIndexes) })
	}
	return nil
}

// groupByPartition splits a command whose arguments are all keys into one command a partition.
// groupIndexes gives the group of each key.
func groupByPartition(partitions *placement.Map, arguments [][]byte) (groups [][][]byte, groupIndexes []uint16) {
	keys := arguments[1:]
	groupIndexes = make([]uint16, len(keys))
	groupNumbers := make([]uint16, partitions.GetPartitionCount()) // a group's index plus 1
	for keyIndex, key := range keys {
		partition := partitions.GetPartition(command.GetSlot(key))
		if groupNumbers[partition] == 0 {
			groups = append(groups, append(make([][]byte, 0, 2+len(keys)/len(groupNumbers)), arguments[0]))
			groupNumbers[partition] = uint16(len(groups))
		}
		groupIndex := groupNumbers[partition] - 1
		groups[groupIndex] = append(groups[groupIndex], key)
		groupIndexes[keyIndex] = groupIndex
	}
	return groups, groupIndexes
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

// interleaveArrays returns the array whose element i is the next element of replies[groupIndexes[i]].
func interleaveArrays(replies [][]byte, groupIndexes []uint16) []byte {
	remainders := make([][]byte, len(replies))
	totalBytes := 0
	var err error
	for index, reply := range replies {
		if _, remainders[index], err = resp.ParseArrayHeader(reply); err != nil {
			return formatMergeError(err)
		}
		totalBytes += len(reply)
	}
	merged := resp.AppendArrayHeader(make([]byte, 0, totalBytes), len(groupIndexes))
	valueBytes := 0
	for _, groupIndex := range groupIndexes {
		var element []byte
		if element, remainders[groupIndex], err = resp.SplitReply(remainders[groupIndex]); err != nil {
			return formatMergeError(err)
		}
		if totalBytes > command.MaxReplyBytes {
			value, _ := resp.ParseReply(element) // SplitReply has validated element
			if valueBytes += len(value.Text); valueBytes > command.MaxReplyBytes {
				return resp.AppendError(nil, fmt.Sprintf("ERR reply exceeds the limit of %d bytes (%d MiB)",
					command.MaxReplyBytes, command.MaxReplyBytes>>20))
			}
		}
		merged = append(merged, element...)
	}
	return merged
}

func formatMergeError(err error) []byte {
	return resp.AppendError(nil, "ERR invalid reply from a partition: "+err.Error())
}
