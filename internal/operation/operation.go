// Package operation defines what the front end and the partitions exchange about a command.Operation: its
// session, its deadline, its reply and the reason for its refusal.
package operation

import "time"

// Session identifies a client connection in the whole cluster, across restarts too.
type Session struct {
	// Origin is drawn at random by the process that accepted the connection.
	Origin uint64
	// Number is unique among that process's sessions.
	Number uint64
}

// Every wait of an operation ends by its command.Operation.Deadline. See journal/design/request-deadline.md.
const (
	// RequestTimeout is the time from a request's arrival at the node to its deadline. The rest of the 4 s for a reply
	// covers the period of the router's checks and the scheduling delays of a starved node.
	RequestTimeout = 3100 * time.Millisecond
	// MinExecutionTime before its deadline, an operation that has not started is refused. A write that started
	// later would often end with an unknown outcome.
	MinExecutionTime = 1200 * time.Millisecond
)

const (
	// InitialCreditCount operations of the highest cost take a replica well under MinExecutionTime.
	InitialCreditCount = 64
	// MaxCreditCost is the sum of Reply.Cost that a connection's credits converge to. Each reply costs at least 1,
	// so a unit must be below the cost of a small write.
	MaxCreditCost = 1 << 15
)
