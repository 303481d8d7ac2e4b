// Package history checks recorded client operations for linearizability, key by key.
//
// Registers are checked by Porcupine. Counters and stock keys move in one direction, so their replies
// determine the order of their operations, and a sort replaces the search.
package history

import (
	"fmt"
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// ValueID identifies the value of a register. No two writes of a run store the same ValueID.
type ValueID uint32

// The values that no write of the run stores.
const (
	ValueAbsent     ValueID = iota // the key does not exist
	ValuePreloaded                 // stored by the preload
	ValueEarlierRun                // stored by an earlier run on the same key prefix
	FirstWrittenValue
)

// Outcome is what the client knows about the effect of an operation.
type Outcome uint8

// The outcomes of an operation.
const (
	// OutcomeApplied is an acknowledged write that changed its key.
	OutcomeApplied Outcome = iota
	// OutcomeObserved is a read, or a write whose condition did not hold.
	OutcomeObserved
	// OutcomeUnknown is a write that may take effect at any time after its call, or never.
	OutcomeUnknown
	// OutcomeRefused is a write that must never take effect.
	OutcomeRefused
)

// never is the return time of an operation whose outcome is unknown.
const never = time.Duration(math.MaxInt64)

// Record is one operation as its client saw it.
type Record struct {
	Call     time.Duration // not after the request was sent
	Return   time.Duration // not before the reply was received
	Result   int64         // the ValueID that a register returned, or the value of a counter or stock key
	Key      workload.KeyIndex
	Written  ValueID // of the SET kinds
	Expected ValueID // of the IFEQ kinds
	Kind     workload.Kind
	Outcome  Outcome
	Site     knowledge.Site
	Amount   uint8 // of KindIncrement and KindTakeStock
}

// String describes the operation for the report of a violation.
func (r Record) String() string {
	request := r.Kind.String()
	switch r.Kind {
	case workload.KindSet, workload.KindSetIfAbsent:
		request += fmt.Sprintf(" value=%d", r.Written)
	case workload.KindSetIfEqual:
		request += fmt.Sprintf(" value=%d expected=%d", r.Written, r.Expected)
	case workload.KindDeleteIfEqual:
		request += fmt.Sprintf(" expected=%d", r.Expected)
	case workload.KindTakeStock:
		request += fmt.Sprintf(" -%d", r.Amount)
	}
	reply := [...]string{"applied", "not applied", "unknown", "refused"}[r.Outcome]
	switch {
	case r.Kind == workload.KindGet && ValueID(r.Result) == ValueAbsent:
		reply = "nil"
	case !r.Kind.IsWrite():
		reply = fmt.Sprint(r.Result)
	case r.Kind.GetSpace() != workload.SpaceRegister && r.Outcome < OutcomeUnknown:
		reply += fmt.Sprintf(", value %d", r.Result)
	}
	return fmt.Sprintf("[%.6f s, %.6f s] site %d: %s -> %s", r.Call.Seconds(), r.Return.Seconds(), r.Site, request, reply)
}

// Verdict is the result of a check. A larger Verdict is worse.
type Verdict uint8

// The verdicts.
const (
	VerdictPassed Verdict = iota
	// VerdictInconclusive means that the check found neither a violation nor a proof that there is none.
	VerdictInconclusive
	VerdictFailed
)

// String returns the name of the verdict.
func (v Verdict) String() string { return [...]string{"passed", "inconclusive", "failed"}[v] }

// MarshalText encodes the verdict as its name.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// Finding is the verdict on one key, with the reason unless it passed.
type Finding struct {
	Verdict Verdict
	Reason  string
}

func newViolation(format string, arguments ...any) Finding {
	return Finding{VerdictFailed, fmt.Sprintf(format, arguments...)}
}
