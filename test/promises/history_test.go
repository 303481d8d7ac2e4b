package promises

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	infiniteTime = time.Duration(math.MaxInt64)
	// adminNode is the node of an operation that represents a part of a backup, export or import.
	adminNode = -1
)

type operationKind string

const (
	kindAppend         operationKind = "append"
	kindListRead       operationKind = "list read"
	kindStaleRead      operationKind = "stale read"
	kindResolve        operationKind = "resolve"
	kindRegisterWrite  operationKind = "register write"
	kindRegisterRead   operationKind = "register read"
	kindHold           operationKind = "hold"
	kindRelease        operationKind = "release"
	kindShowRead       operationKind = "show read"
	kindStaticRead     operationKind = "static read"
	kindSize           operationKind = "DBSIZE"
	kindMalformedWrite operationKind = "malformed write"
	kindOther          operationKind = "other"
)

// The operations of docs/booking.md.
const (
	kindOpening      operationKind = "opening"
	kindSeatHold     operationKind = "seat hold"
	kindExtension    operationKind = "extension"
	kindConfirmation operationKind = "confirmation"
	kindSeatRelease  operationKind = "seat release"
	kindStockTake    operationKind = "stock take"
	kindSaleResolve  operationKind = "sale resolve"
	// kindSaleRead and kindSeatMap read every key of a sale. kindCounterRead names no seat, so it causes no refund.
	kindSaleRead    operationKind = "sale read"
	kindSeatMap     operationKind = "seat map"
	kindCounterRead operationKind = "counter read"
)

// The linearizable operations of docs/booking.md.
var (
	bookingWriteKinds = []operationKind{kindOpening, kindSeatHold, kindExtension, kindConfirmation, kindSeatRelease, kindStockTake, kindSaleResolve}
	bookingReadKinds  = []operationKind{kindSaleRead, kindCounterRead}
)

// readKinds maps the kind of a write to the kind of the reads of its keys.
var readKinds = map[operationKind]operationKind{kindAppend: kindListRead, kindRegisterWrite: kindRegisterRead}

type outcome string

const (
	outcomeSuccess outcome = "success"
	// outcomeRefused and outcomeRejected both promise no effect. A rejection is a false WATCH or CHECK, -ABORTED or a syntax error.
	outcomeRefused  outcome = "refused"
	outcomeRejected outcome = "rejected"
	outcomeUnknown  outcome = "unknown"
	outcomeInvalid  outcome = "invalid"
)

// errorReply is a RESP error. Other replies are nil, string, int64 or []any.
type errorReply string

// operation is one command or transaction, and its result. Times are relative to the start of the run.
type operation struct {
	kind     operationKind
	commands [][]string
	keys     []string
	// id is the unique value that a write stores, and also its token.
	id string
	// condition, if not nil, is the value that keys[0] must have for the write to take effect.
	condition *string
	// isAtomic means that every write of keys[0] also writes the same value to keys[1].
	isAtomic bool
	hasToken bool
	lifetime time.Duration
	// sale, booking and amount, the size of a stock take, belong to the booking flow.
	sale    sale
	booking *booking
	amount  int
	ledger  *ledgerAccess

	node, batch, batchIndex   int
	connected, sent, received time.Duration
	// reply answers the last of commands. connectionError is set instead if there was no reply.
	reply           any
	connectionError error
	// isDrained means that a drain closed the connection before the reply, which promises no effect.
	isDrained bool
}

func (o *operation) String() string {
	return fmt.Sprintf("[node %d, batch %d.%d, %v to %v: %.600s -> %.400s, connection error %v]", o.node, o.batch, o.batchIndex,
		o.sent.Round(time.Microsecond), o.received.Round(time.Microsecond), fmt.Sprint(o.commands), fmt.Sprint(o.reply), o.connectionError)
}

func (o *operation) getErrorCode() string {
	text, _ := o.reply.(errorReply)
	code, _, _ := strings.Cut(string(text), " ")
	return code
}

func (o *operation) getOutcome() outcome {
	switch code := o.getErrorCode(); {
	case o.isDrained:
		return outcomeRefused
	case o.connectionError != nil || code == "UNKNOWN":
		return outcomeUnknown
	case code == "NOQUORUM" || code == "OVERLOADED":
		return outcomeRefused
	case code == "ABORTED" || code == "CHECKFAILED" || o.kind == kindAppend && o.reply == nil || o.kind == kindMalformedWrite && code == "ERR":
		return outcomeRejected
	case code != "" || o.kind == kindMalformedWrite:
		return outcomeInvalid
	}
	return outcomeSuccess
}

func (o *operation) isSuccess() bool { return o.getOutcome() == outcomeSuccess }

// isAnswered reports whether the operation executed, even if its condition was false.
func (o *operation) isAnswered() bool { return o.isSuccess() || o.getOutcome() == outcomeRejected }

// canTakeEffect reports whether the reply allows the write to be visible.
func (o *operation) canTakeEffect() bool { return o.isSuccess() || o.getOutcome() == outcomeUnknown }

// getValue returns what a successful read saw in keys[index]; a missing key is "".
func (o *operation) getValue(index int) string {
	reply := o.reply
	if values, isArray := reply.([]any); isArray {
		reply = values[index]
	}
	value, _ := reply.(string)
	return value
}

// interval is a period in which a fault applied to a node.
type interval struct {
	node       int
	start, end time.Duration
}

// containsOperation reports whether o ran within one of intervals, and was sent at least margin after its start.
func containsOperation(intervals []interval, o *operation, margin time.Duration) bool {
	return slices.ContainsFunc(intervals, func(i interval) bool { return i.node == o.node && i.start+margin <= o.sent && o.received <= i.end })
}

type history struct {
	operations []*operation
	// crashes and pauses contain their faults; isolations, without a majority, are contained in theirs.
	crashes, pauses, isolations []interval
	// drains contain a SIGTERM and the exit. In maintenances, planned changes run without any fault.
	drains, maintenances []interval
	// timelyExpiries are the periods in which expiry must be on time. In timelyRefunds the node also commits.
	timelyExpiries, timelyRefunds []interval
	clockSkews                    []clockSkew
	snapshots                     []*snapshot
	scans                         []*scan
	// initialized is the time from which the stocks and the static keys exist.
	initialized time.Duration
}

func (h *history) selectOperations(kinds ...operationKind) (selected []*operation) {
	for _, o := range h.operations {
		for _, kind := range kinds {
			if o.kind == kind {
				selected = append(selected, o)
			}
		}
	}
	return selected
}

// violations maps the name of a promise to its counterexamples.
type violations map[string][]string

func (v violations) addViolation(promise, format string, arguments ...any) {
	v[promise] = append(v[promise], fmt.Sprintf(format, arguments...))
}

// checkHistory runs every checker. With hasTimeLimits, it also enforces the limits that a slow machine can miss.
func checkHistory(h *history, hasTimeLimits bool) violations {
	v := violations{}
	checkReplies(h, v, hasTimeLimits)
	checkIsolations(h, v, hasTimeLimits)
	if hasTimeLimits {
		checkStaleness(h, v)
	}
	checkSales(h, v, hasTimeLimits)
	checkKeySpace(h, v)
	checkSnapshots(h, v)
	h = &history{operations: slices.Concat(h.operations, listSnapshotReads(h))}
	checkAtomicReads(h, v)
	checkLists(h, v)
	checkRegisters(h, v)
	checkHolds(h, v)
	return v
}
