package bench

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// request is an operation on its way through a connection. Record.Call is 0 until it is sent.
type request struct {
	history.Record
	due           time.Duration // from the start of the load
	argumentBytes int           // the command name included
	caller        caller        // nil for a plain command
	isCart        bool
}

// caller decodes and records the result of a request itself. reply is valid only during the call. It is
// an answer if cause is failureNone, which includes the errors that are not in failureReplies.
type caller interface {
	completeAttempt(attempt request, reply []byte, cause failure)
}

// failure is why an operation has no answer.
type failure uint8

const (
	failureNone       failure = iota
	failureNoQuorum           // -NOQUORUM
	failureOverloaded         // -OVERLOADED
	failureUnknown            // -UNKNOWN
	failureDisconnect         // the connection broke after the request was sent
	failureTimeout            // the benchmark closed the connection after ReplyTimeout
	failureNotSent            // no node of the site was connected, or the connection's queue was full
	failureWrongReply
	failureCount
)

var failureReplies = [...]string{failureNoQuorum: "-NOQUORUM", failureOverloaded: "-OVERLOADED", failureUnknown: "-UNKNOWN"}

func (f failure) getOutcome() history.Outcome {
	if f == failureNoQuorum || f == failureOverloaded || f == failureNotSent {
		return history.OutcomeRefused
	}
	return history.OutcomeUnknown
}

// classifyError returns the failure of failureReplies that an encoded reply reports, or failureNone.
func classifyError(reply []byte) failure {
	if resp.Type(reply[0]) != resp.TypeError {
		return failureNone
	}
	for cause := failureNoQuorum; cause <= failureUnknown; cause++ {
		if bytes.HasPrefix(reply, []byte(failureReplies[cause])) {
			return cause
		}
	}
	return failureNone
}

// newRecord chooses the values of operation. An IFEQ expects the register's latest known value, as
// an application that read it would. Half of the deletes of a known value are conditional.
func (d *dataset) newRecord(operation workload.Operation, random *rand.Rand) history.Record {
	record := history.Record{Key: operation.Key, Kind: operation.Kind, Amount: operation.Amount}
	switch operation.Kind {
	case workload.KindSet, workload.KindSetIfAbsent:
		record.Written = d.allocateValueID()
	case workload.KindSetIfEqual:
		record.Written, record.Expected = d.allocateValueID(), history.ValuePreloaded
		if known := history.ValueID(d.knownValues[record.Key].Load()); known >= history.FirstWrittenValue {
			record.Expected = known
		}
	case workload.KindDelete:
		if known := history.ValueID(d.knownValues[record.Key].Load()); known >= history.FirstWrittenValue && random.IntN(2) == 0 {
			record.Kind, record.Expected = workload.KindDeleteIfEqual, known
		}
	}
	return record
}

// commandShapes holds the name and argument count of each kind's command.
var commandShapes = [...]struct {
	name          string
	argumentCount int
}{
	workload.KindGet:           {"GET", 2},
	workload.KindSet:           {"SET", 3},
	workload.KindSetIfAbsent:   {"SET", 4},
	workload.KindSetIfEqual:    {"SET", 5},
	workload.KindDelete:        {"DEL", 2},
	workload.KindDeleteIfEqual: {"DELEX", 4},
	workload.KindGetCounter:    {"GET", 2},
	workload.KindIncrement:     {"INCR", 2},
	workload.KindGetStock:      {"GET", 2},
	workload.KindTakeStock:     {"INCREX", 6},
}

var negatedAmounts = [workload.MaxAmount + 1]string{"0", "-1", "-2", "-3", "-4"}

// commandEncoder encodes commands into buffers that it reuses.
type commandEncoder struct {
	dataset             *dataset
	key, value, command []byte
	argumentBytes       int // of the last command
}

// encodeCommand returns the key and the command of record. Both are valid until the next call.
func (e *commandEncoder) encodeCommand(record *history.Record) (key, command []byte) {
	shape := commandShapes[record.Kind]
	e.key = e.dataset.appendKey(e.key[:0], record.GetKey())
	e.command, e.argumentBytes = resp.AppendArrayHeader(e.command[:0], shape.argumentCount), 0
	addArgument(e, shape.name)
	addArgument(e, e.key)
	if record.Written != history.ValueAbsent {
		addArgument(e, e.encodeValue(record.Key, record.Written))
	}
	switch record.Kind {
	case workload.KindSetIfAbsent:
		addArgument(e, "NX")
	case workload.KindSetIfEqual, workload.KindDeleteIfEqual:
		addArgument(e, "IFEQ")
		addArgument(e, e.encodeValue(record.Key, record.Expected))
	case workload.KindTakeStock:
		for _, argument := range [...]string{"BYINT", negatedAmounts[record.Amount], "LBOUND", "0"} {
			addArgument(e, argument)
		}
	}
	return e.key, e.command
}

func addArgument[T string | []byte](e *commandEncoder, argument T) {
	e.command, e.argumentBytes = resp.AppendBulk(e.command, argument), e.argumentBytes+len(argument)
}

// encodeValue returns a value that is valid until the next call.
func (e *commandEncoder) encodeValue(key workload.KeyIndex, id history.ValueID) []byte {
	e.value = e.dataset.appendValue(e.value[:0], key, id)
	return e.value
}

var errUnexpectedReply = errors.New("the command cannot have this reply")

// decodeReply sets the Outcome and Result of record from an encoded reply, or says why it is wrong.
func (d *dataset) decodeReply(record *history.Record, encoded []byte) error {
	record.Outcome = history.OutcomeObserved
	if record.Kind == workload.KindTakeStock {
		return decodeStockReply(record, encoded)
	}
	reply, err := resp.ParseReply(encoded)
	if err != nil {
		return err
	}
	isDelete := record.Kind == workload.KindDelete || record.Kind == workload.KindDeleteIfEqual
	switch {
	case reply.Type == resp.TypeNull && record.Kind == workload.KindGetStock:
		return errors.New("the stock key is missing")
	case reply.Type == resp.TypeNull && (!record.Kind.IsWrite() || record.Kind == workload.KindSetIfAbsent || record.Kind == workload.KindSetIfEqual):
	case reply.Type == resp.TypeBulk && record.Kind == workload.KindGet:
		id, err := d.identifyValue(record.Key, reply.Text)
		record.Result = int64(id)
		return err
	case reply.Type == resp.TypeBulk && !record.Kind.IsWrite():
		record.Result, err = strconv.ParseInt(string(reply.Text), 10, 64)
		return err
	case reply.Type == resp.TypeInteger && isDelete && reply.Integer == 0:
	case reply.Type == resp.TypeInteger && isDelete && reply.Integer == 1,
		reply.Type == resp.TypeInteger && record.Kind == workload.KindIncrement && reply.Integer > 0,
		string(encoded) == resp.OK && record.Written != history.ValueAbsent:
		record.Outcome, record.Result = history.OutcomeApplied, reply.Integer
	default:
		return errUnexpectedReply
	}
	return nil
}

// decodeStockReply decodes INCREX's reply: the resulting value and the increment that was applied.
func decodeStockReply(record *history.Record, encoded []byte) error {
	var integers [2]int64
	elementCount, rest, err := resp.ParseArrayHeader(encoded)
	if err != nil || elementCount != len(integers) {
		return errUnexpectedReply
	}
	for index := range integers {
		var element []byte
		if element, rest, err = resp.SplitReply(rest); err != nil {
			return err
		}
		value, err := resp.ParseReply(element)
		if err != nil || value.Type != resp.TypeInteger {
			return errUnexpectedReply
		}
		integers[index] = value.Integer
	}
	record.Result = integers[0]
	switch integers[1] {
	case -int64(record.Amount):
		record.Outcome = history.OutcomeApplied
	case 0:
	default:
		return errUnexpectedReply
	}
	return nil
}

// recordValue keeps the value that an answered operation left in or saw in its register.
func (d *dataset) recordValue(record *history.Record) {
	switch {
	case record.Kind == workload.KindGet:
		d.knownValues[record.Key].Store(uint32(record.Result))
	case record.Kind.GetSpace() == workload.SpaceRegister && record.Outcome == history.OutcomeApplied:
		d.knownValues[record.Key].Store(uint32(record.Written))
	}
}
