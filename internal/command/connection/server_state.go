package connection

import (
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// ReplyRole describes a master with a replication offset of 0 and no replicas, as INFO does. Every node accepts writes.
const ReplyRole = "*3\r\n$6\r\nmaster\r\n:0\r\n*0\r\n"

func parseRole(*registry.Spec, [][]byte) (registry.Instruction, error) {
	return registry.NewLiteral([]byte(ReplyRole)), nil
}

// EncodeTime returns the reply to TIME.
func EncodeTime(now time.Time) []byte {
	return resp.AppendRequest(nil, strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/int(time.Microsecond)))
}

// parseTime leaves the reply to the executor. A literal would give each retry of a transaction another fingerprint.
func parseTime(*registry.Spec, [][]byte) (registry.Instruction, error) {
	return registry.Instruction{Opcode: registry.OpcodeTime}, nil
}

// CheckWaitArguments returns the error of WAIT numreplicas timeout.
func CheckWaitArguments(arguments [][]byte) error {
	if _, isInteger := integer.ParseCanonical(arguments[1]); !isInteger {
		return registry.ErrNotInteger
	}
	switch timeout, isInteger := integer.ParseCanonical(arguments[2]); {
	case !isInteger:
		return errors.New("ERR timeout is not an integer or out of range")
	case timeout < 0:
		return errors.New("ERR timeout is negative")
	case timeout > math.MaxInt64-int64(order.ConvertTimestamp(order.MaxTimestamp)):
		return errors.New("ERR timeout is out of range")
	}
	return nil
}

// parseWait parses WAIT inside a transaction, where it confirms no replica.
func parseWait(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	return registry.NewLiteral(resp.AppendInteger(nil, 0)), CheckWaitArguments(arguments)
}
