package mixedload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// unboundedTime is the end of a write that may take effect at any later time.
const unboundedTime = time.Duration(math.MaxInt64)

// operation is one command, transaction or script, with all its attempts.
type operation struct {
	id       string
	requests []request
	// keys are those by which it is ordered on its connection.
	keys     []string
	accesses []access
	isWrite  bool
	// hasArrayReply means that the reply has one element for each result. Otherwise it is the only result.
	hasArrayReply bool
	// token is optional, and belongs to the slot of keys[0].
	token string
	// allowedErrors has the prefixes of the final errors that it may get.
	allowedErrors []string
	// checkResults is optional.
	checkResults func(results []resp.Value) error
	// channel gets id as a message, and queue gets it as a job. Both are optional.
	channel, queue string
	// blockDuration is the timeout of a blocking command.
	blockDuration time.Duration

	attempts, resolutions []*attempt
}

// access is a read or write of an object, whose version is the result at resultIndex.
type access struct {
	object      *object
	isWrite     bool
	resultIndex int
}

// attempt is one transmission of an operation, or of a RESOLVE of its token.
type attempt struct {
	operation    *operation
	requests     []request
	address      string
	connectionID int
	start, end   time.Duration
	// reply is that of the last request. It is nil if the connection failed or timed out.
	reply *resp.Value
}

func (a *attempt) hasError(prefixes ...string) bool {
	return a.reply != nil && isError(*a.reply, prefixes...)
}

// isRefused reports whether the reply promises that this attempt never takes effect.
func (a *attempt) isRefused() bool { return a.hasError("NOQUORUM", "OVERLOADED", "ABORTED") }

func (a *attempt) isIndeterminate() bool { return a.reply == nil || a.hasError("UNKNOWN") }

func (a *attempt) isFinal() bool { return !a.isRefused() && !a.isIndeterminate() }

func isError(reply resp.Value, prefixes ...string) bool {
	return reply.Type == resp.TypeError && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(string(reply.Text), prefix) })
}

func (a *attempt) String() string {
	reply := "no reply"
	if a.reply != nil {
		reply = formatReply(*a.reply)
	}
	return fmt.Sprintf("[%v to %v at %s, connection %d: %.300s]", a.start.Round(time.Microsecond), a.end.Round(time.Microsecond), a.address, a.connectionID, reply)
}

func (o *operation) String() string {
	text := fmt.Sprintf("%s %.24s, attempts %v", o.id, o.requests, o.attempts)
	if len(o.resolutions) > 0 {
		text += fmt.Sprint(", RESOLVE ", o.resolutions)
	}
	for _, a := range o.accesses {
		text += fmt.Sprintf(", result %d is %v", a.resultIndex, a.object)
	}
	return text
}

// formatReply returns equal texts only for equal replies.
func formatReply(reply resp.Value) string {
	switch reply.Type {
	case resp.TypeInteger:
		return fmt.Sprint(reply.Integer)
	case resp.TypeArray:
		elements := make([]string, len(reply.Elements))
		for index, element := range reply.Elements {
			elements[index] = formatReply(element)
		}
		return fmt.Sprint(elements)
	default:
		return fmt.Sprintf("%c%q", reply.Type, reply.Text)
	}
}
