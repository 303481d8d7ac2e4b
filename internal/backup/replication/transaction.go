package replication

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

var (
	// ErrUnsupported is wrapped by the error for a write that Onetrip cannot repeat.
	ErrUnsupported = errors.New("the source has run a write that Onetrip cannot apply")
	// ErrDatabaseReplaced means that only new snapshots can continue the streams.
	ErrDatabaseReplaced = errors.New("the source has run FLUSHALL, FLUSHDB or SWAPDB, or has moved a slot")
)

// Transaction is the writes of one command, script or MULTI. It has none for a ping, or for a message to a channel.
type Transaction struct {
	// Requests has the writes in the Redis protocol.
	Requests     []byte
	CommandCount int
	// Keys may have duplicates. Slot is that of the first.
	Keys []order.KeyHash
	Slot uint16
	// End is the position after the transaction.
	End Position
}

// Describe names the first command and its key, and no value.
func (t *Transaction) Describe() string {
	arguments, _ := resp.NewRequestReader(bytes.NewReader(t.Requests)).ReadRequest()
	if t.CommandCount > 1 {
		return fmt.Sprintf("a transaction of %d commands that starts with %s", t.CommandCount, describeCommand(arguments))
	}
	return describeCommand(arguments)
}

func describeCommand(arguments [][]byte) string {
	return fmt.Sprintf("%.256q", bytes.Join(arguments[:min(len(arguments), 2)], []byte(" ")))
}

// Selection names the database to follow.
type Selection struct {
	Database int
	// IgnoresOthers omits the writes to other databases, which are otherwise errors.
	IgnoresOthers bool
}

// ReadTransaction waits for the next transaction.
func (s *Stream) ReadTransaction(selection Selection) (t Transaction, _ error) {
	for isInMulti := false; ; {
		arguments, err := s.requests.ReadRequest()
		if _, isLimit := errors.AsType[resp.LimitError](err); isLimit {
			return t, fmt.Errorf("%w: %s: %w", ErrUnsupported, describeCommand(arguments), err)
		} else if err != nil {
			return t, err
		}
		encoded := resp.AppendRequest(t.Requests, arguments...) // The source encodes it alike.
		s.position.Offset += int64(len(encoded) - len(t.Requests))
		isWrite := false
		switch name := arguments[0]; {
		case isAnyKeyword(name, "multi", "exec"):
			isInMulti = registry.IsKeyword(name, "multi")
		case isAnyKeyword(name, "ping", "replconf", "publish", "spublish", "script"):
		case registry.IsKeyword(name, "select"):
			s.position.Database, err = strconv.Atoi(string(arguments[len(arguments)-1]))
		default:
			isWrite, err = selection.isSelected(s.position.Database, arguments)
		}
		if isWrite {
			if plain := omitTrimLimit(convertFieldWrite(arguments)); len(plain) != len(arguments) {
				arguments, encoded = plain, resp.AppendRequest(t.Requests, plain...)
			}
			t.Requests = encoded
			err = t.addKeys(arguments)
		}
		if t.End = s.position; err != nil || !isInMulti {
			return t, err
		}
	}
}

// convertFieldWrite returns the HSET for an HSETEX that sets no deadline, as which Redis 8 sends HINCRBYFLOAT, and otherwise arguments.
func convertFieldWrite(arguments [][]byte) [][]byte {
	const firstField = 5 // HSETEX key KEEPTTL FIELDS count
	if len(arguments) <= firstField || !registry.IsKeyword(arguments[0], "hsetex") || !registry.IsKeyword(arguments[2], "keepttl") || !registry.IsKeyword(arguments[3], "fields") {
		return arguments
	}
	return append([][]byte{[]byte("HSET"), arguments[1]}, arguments[firstField:]...)
}

// omitTrimLimit removes the LIMIT of an XADD or XTRIM. Redis has made its threshold exact, with which no client may send one.
func omitTrimLimit(arguments [][]byte) [][]byte {
	for index := 2; isAnyKeyword(arguments[0], "xadd", "xtrim") && index+1 < len(arguments); {
		switch option := arguments[index]; {
		case registry.IsKeyword(option, "limit"):
			return slices.Concat(arguments[:index], arguments[index+2:])
		case isAnyKeyword(option, "nomkstream", "keepref", "delref", "acked"):
			index++
		case isAnyKeyword(option, "maxlen", "minid") && string(arguments[index+1]) == "=":
			index += 3
		default:
			return arguments
		}
	}
	return arguments
}

func isAnyKeyword(word []byte, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return registry.IsKeyword(word, keyword) })
}

// isSelected reports whether a write in database may change the selected one.
func (s Selection) isSelected(database int, arguments [][]byte) (bool, error) {
	name := arguments[0]
	switch {
	case isAnyKeyword(name, "flushall", "swapdb", "restore-asking", "trimslots", "cluster") || registry.IsKeyword(name, "flushdb") && database == s.Database:
		return false, ErrDatabaseReplaced
	case database == s.Database || registry.IsKeyword(name, "function"):
		return true, nil
	case s.IgnoresOthers:
		return isAnyKeyword(name, "move", "copy") && slices.ContainsFunc(arguments[2:], func(word []byte) bool { return string(word) == strconv.Itoa(s.Database) }), nil
	}
	return false, fmt.Errorf("%w: %s is in database %d, which was not selected; to ignore it, name the database as in redis://HOST:PORT/%d", ErrUnsupported, describeCommand(arguments), database, s.Database)
}

func (t *Transaction) addKeys(arguments [][]byte) error {
	spec := command.Lookup(arguments[0])
	if spec == nil || spec.Traits&registry.TraitScript != 0 {
		return fmt.Errorf("%w: %s: Onetrip lacks this command", ErrUnsupported, describeCommand(arguments))
	}
	keys := command.FindKeys(spec, arguments)
	if t.CommandCount++; len(keys) == 0 || len(t.Requests) > command.MaxRequestBytes {
		limit := fmt.Errorf("it names no key, or its transaction exceeds %d bytes", command.MaxRequestBytes)
		return fmt.Errorf("%w: %s: %w", ErrUnsupported, describeCommand(arguments), cmp.Or(command.CheckQueued(arguments), limit))
	}
	if len(t.Keys) == 0 {
		t.Slot = slotmap.GetSlot(keys[0])
	}
	for _, key := range keys {
		t.Keys = append(t.Keys, order.HashKey(key))
	}
	return nil
}
