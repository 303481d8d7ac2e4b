// Package transaction has one replica's state of the transactions across partitions. It is deterministic, and has no I/O,
// goroutine or clock. docs/transaction-safety.md proves it, and its rules are cited as "rule XN". That document and package
// replica call a subtransaction a piece.
//
// A transaction runs as one subtransaction in each participant:
//  1. At the client's site, each participant's Negotiator derives the same attempt, whose Envelope precedes the command.
//  2. At every site, each Exchange sends the input of its Subtransaction to the partners, and collects theirs.
//  3. The SuspensionTable has the proposals that wait too long, so that checkpoints continue.
//  4. The InputLog keeps the partners' inputs until the result is durable. Rows keeps the own input until a
//     GarbageCollector finds that no partner needs it.
package transaction

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// TickInterval is the least time between two passes over the pending subtransactions.
const TickInterval = 10 * time.Millisecond

// Transaction makes a request one subtransaction. Each participant's replica at one site gets one such request.
type Transaction struct {
	// ID is random, and is submitted to each participant at most once.
	ID uint64
	// Partitions are the participants, in ascending order.
	Partitions []slotmap.PartitionID
	// IsSeparable is set if the first attempt uses verdicts. It affects only admission.
	IsSeparable bool
}

// failInvariant stops the process, because a replica with inconsistent state must neither publish inputs nor answer.
func failInvariant(format string, arguments ...any) {
	panic("transaction invariant violated: " + fmt.Sprintf(format, arguments...))
}
