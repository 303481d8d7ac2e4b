// Package hash has the commands of hashes.
package hash

import (
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

var openHash = registry.Transaction.OpenHash

// Family registers the commands.
var Family = registry.Family{Commands: []*registry.Spec{
	registry.NewSpec("hset", -4, "write denyoom fast", registry.OneKey, runSet),
	registry.NewSpec("hmset", -4, "write denyoom fast", registry.OneKey, runMultiSet),
	registry.NewSpec("hsetnx", 4, "write denyoom fast", registry.OneKey, runSetIfAbsent),
	registry.NewSpec("hincrby", 4, "write denyoom fast", registry.OneKey, runIncrement),
	registry.NewSpec("hincrbyfloat", 4, "write denyoom fast", registry.OneKey, runFloatIncrement),
	registry.NewSpec("hdel", -3, "write fast", registry.OneKey, registry.NewUpdateCommand(openHash, (*collection.Hash).RemoveField)),
	registry.NewSpec("hgetdel", -5, "write fast", registry.OneKey, runGetDelete).MarkValueReply(),
	registry.NewSpec("hlen", 2, "readonly fast", registry.OneKey, registry.NewCountCommand(openHash)),
	registry.NewSpec("hget", 3, "readonly fast", registry.OneKey, runGet).MarkValueReply(),
	registry.NewSpec("hmget", -3, "readonly fast", registry.OneKey, runMultiGet).MarkValueReply(),
	registry.NewSpec("hexists", 3, "readonly fast", registry.OneKey, runExists),
	registry.NewSpec("hstrlen", 3, "readonly fast", registry.OneKey, runValueLength),
	registry.NewSpec("hgetall", 2, "readonly", registry.OneKey, projection{hasFields: true, hasValues: true}.runListing).MarkValueReply(),
	registry.NewSpec("hkeys", 2, "readonly", registry.OneKey, projection{hasFields: true}.runListing).MarkValueReply(),
	registry.NewSpec("hvals", 2, "readonly", registry.OneKey, projection{hasValues: true}.runListing).MarkValueReply(),
	registry.NewSpec("hrandfield", -2, "readonly", registry.OneKey, runRandomField).MarkRandomReply(),
	registry.NewSpec("hscan", -3, "readonly", registry.OneKey, runScan).MarkValueReply(),
}}

// runGet runs HGET key field, and writes one value for each further field.
func runGet(tx registry.Transaction, arguments [][]byte) error {
	hash, err := tx.OpenHash(arguments[1])
	if err != nil {
		return err
	}
	for _, field := range arguments[2:] {
		value, isFound, err := hash.GetValue(field)
		if err != nil {
			return err
		}
		tx.GetReply().WriteOptionalBulk(value, isFound)
	}
	return nil
}

func runMultiGet(tx registry.Transaction, arguments [][]byte) error {
	tx.GetReply().WriteArrayHeader(len(arguments) - 2)
	return runGet(tx, arguments)
}

// findField looks up the arguments "key field" without loading a long value.
func findField(tx registry.Transaction, arguments [][]byte) (valueLength int, isFound bool, err error) {
	hash, err := tx.OpenHash(arguments[1])
	if err != nil {
		return 0, false, err
	}
	return hash.GetValueLength(arguments[2])
}

func runExists(tx registry.Transaction, arguments [][]byte) error {
	_, isFound, err := findField(tx, arguments)
	tx.GetReply().WriteBoolean(isFound)
	return err
}

func runValueLength(tx registry.Transaction, arguments [][]byte) error {
	valueLength, _, err := findField(tx, arguments)
	tx.GetReply().WriteInteger(int64(valueLength))
	return err
}

// projection selects the parts of each entry that a reply has.
type projection struct{ hasFields, hasValues bool }

func (p projection) newWriter(reply *registry.Reply) func(field, value []byte) bool {
	return func(field, value []byte) bool {
		return (!p.hasFields || reply.WriteMember(field)) && (!p.hasValues || reply.WriteMember(value))
	}
}

// runListing runs HGETALL, HKEYS or HVALS.
func (p projection) runListing(tx registry.Transaction, arguments [][]byte) error {
	hash, err := tx.OpenHash(arguments[1])
	if err != nil {
		return err
	}
	if p.hasFields && p.hasValues {
		tx.GetReply().WriteMapHeader(hash.GetCount())
	} else {
		tx.GetReply().WriteArrayHeader(hash.GetCount())
	}
	return hash.VisitFields(p.hasValues, p.newWriter(tx.GetReply()))
}

// runRandomField runs HRANDFIELD key [count [WITHVALUES]].
func runRandomField(tx registry.Transaction, arguments [][]byte) error {
	sample, hasValues, err := registry.ParseSample(arguments[2:], "withvalues")
	if err != nil {
		return err
	}
	hash, err := tx.OpenHash(arguments[1])
	if err == nil {
		err = registry.StartSample(tx, &sample, hash.GetCount(), len(arguments)-2)
	}
	if err != nil {
		return err
	}
	return hash.VisitSample(sample, hasValues, projection{hasFields: true, hasValues: hasValues}.newWriter(tx.GetReply()))
}

func runScan(tx registry.Transaction, arguments [][]byte) error {
	hash, scan, err := registry.StartMemberScan(tx, openHash, arguments)
	if err != nil {
		return err
	}
	return scan.WriteReply(hash.ScanFields(scan.Cursor, scan.Count, !scan.OmitsValues, func(field, value []byte) {
		if scan.AddMember(field) && !scan.OmitsValues {
			scan.AddValue(value)
		}
	}))
}
