package keyspace

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Scripts can store the result of MEMORY USAGE, so these constants are part of the log's format.
const (
	memoryKeyIndex     = 2
	defaultSampleCount = 5
	// keyOverheadBytes is about the size of a record without its key and value.
	keyOverheadBytes = 16
)

// memorySpec is MEMORY, whose only subcommand is USAGE. The scripts of asynq call it.
var memorySpec = &registry.Spec{
	Name: "memory", Class: registry.ClassRead, Arity: -2, Flags: []string{"readonly"}, MinClusterVersion: 2, Run: runMemoryUsage,
	KeyRange: registry.KeyRange{FirstKey: memoryKeyIndex, LastKey: memoryKeyIndex, KeyStep: 1}, FindKeys: findMemoryKey,
}

func findMemoryKey(arguments [][]byte) ([]int, error) {
	switch {
	case !registry.IsKeyword(arguments[1], "usage"):
		return nil, fmt.Errorf("ERR unknown subcommand '%s'. The only subcommand of MEMORY is USAGE", registry.QuoteText(arguments[1], registry.MaxQuotedBytes))
	case len(arguments) <= memoryKeyIndex:
		return nil, registry.NewArityError("memory|usage")
	}
	return []int{memoryKeyIndex}, nil
}

// runMemoryUsage runs MEMORY USAGE key [SAMPLES count].
func runMemoryUsage(tx registry.Transaction, arguments [][]byte) error {
	sampleCount, err := parseSampleCount(arguments[memoryKeyIndex+1:])
	if err != nil {
		return err
	}
	name := arguments[memoryKeyIndex]
	if !tx.LoadKey(name).Exists() {
		tx.GetReply().WriteConstant(resp.Null)
		return nil
	}
	valueBytes, err := estimateValueBytes(tx, name, sampleCount)
	tx.GetReply().WriteInteger(int64(keyOverheadBytes + len(name) + valueBytes))
	return err
}

// parseSampleCount returns 0 for all members.
func parseSampleCount(options [][]byte) (sampleCount int, err error) {
	parsed := int64(defaultSampleCount)
	for ; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !registry.IsKeyword(options[0], "samples") {
			return 0, registry.ErrBadOption
		}
		if parsed, err = registry.ParseInteger(options[1]); err != nil {
			return 0, err
		} else if parsed < 0 {
			return 0, registry.ErrBadOption
		}
	}
	return int(parsed), nil
}

func estimateValueBytes(tx registry.Transaction, name []byte, sampleCount int) (byteCount int, err error) {
	var opened collection.Collection
	switch key := tx.LoadKey(name); key.GetType() {
	case rowformat.TypeList:
		opened, err = tx.OpenList(name)
	case rowformat.TypeHash:
		opened, err = tx.OpenHash(name)
	case rowformat.TypeSet:
		opened, err = tx.OpenSet(name)
	case rowformat.TypeSortedSet:
		opened, err = tx.OpenSortedSet(name)
	case rowformat.TypeStream:
		opened, err = tx.OpenStream(name)
	default:
		return key.GetLength(), nil
	}
	if err != nil {
		return 0, err
	}
	byteCount, visitedCount, err := opened.EstimateBytes(sampleCount)
	if err == nil {
		err = registry.ChargeMembers(tx, visitedCount, registry.LookupCostBytes)
	}
	return byteCount, err
}
