package command

import (
	"errors"

	"github.com/vurelia/onetrip/internal/order"
)

var errPending = errors.New("ERR the executor is not built yet")

// GetKeys returns the keys among arguments, for COMMAND GETKEYS.
func GetKeys(arguments [][]byte) ([][]byte, error) { return nil, errPending }

// Compile validates a data command.
func Compile(arguments [][]byte, options Options) (Operation, error) { return Operation{}, errPending }

// CompileWatch returns a write whose reply is a bulk string to keep in Watch.Reply, or an error.
func CompileWatch(key []byte) Operation { return Operation{} }

// CheckQueued accepts data commands, TOKEN, CHECK, PING, ECHO, SELECT and UNWATCH inside MULTI.
func CheckQueued(arguments [][]byte) error { return errPending }

// CompileTransaction compiles EXEC. A transaction without keys compiles to KindStaleRead.
func CompileTransaction(watches []Watch, commands [][][]byte, options Options) (Operation, error) {
	return Operation{}, errPending
}

// Execute applies payload.
func Execute(state State, position order.Position, declared []order.KeyHash, payload []byte, needsReply bool) (reply []byte, undeclared []order.KeyHash) {
	return nil, nil
}

// Read evaluates a read.
func Read(state State, now order.Timestamp, payload []byte) (reply []byte, ok bool) { return nil, true }

// FindHiddenKeys returns refund counters.
func FindHiddenKeys(state State, now order.Timestamp, payload []byte) []order.KeyHash { return nil }

// VisitStorageKeys visits what Execute will Get.
func VisitStorageKeys(payload []byte, visit func(storageKey []byte)) {}

// CollectExpired returns sweep proposals.
func CollectExpired(state State, now order.Timestamp, limit int) []Operation { return nil }
