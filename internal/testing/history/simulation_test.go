package history

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const simulatedLatency = 130 * time.Millisecond

// scenario describes the traffic on one key of a linearizable store.
type scenario struct {
	name           string
	operationCount int
	rate           float64 // operations per second
	writeShare     float64
	// During the outage, which starts halfway, unknownShare of the writes get no answer, and
	// committedShare of those take effect. Other operations wait for its end.
	outage                       time.Duration
	unknownShare, committedShare float64
	initialStock                 int64
}

// simulateHistory returns a linearizable history on kinds, sorted by call time.
func simulateHistory(s scenario, seed uint64, readKind workload.Kind, writeKinds ...workload.Kind) []Record {
	random := rand.New(rand.NewPCG(seed, 0))
	type event struct {
		Record
		effectTime             time.Duration
		isUnknown, isCommitted bool
	}
	events := make([]event, s.operationCount)
	outageStart := time.Duration(float64(s.operationCount) / 2 / s.rate * float64(time.Second))
	var now time.Duration
	for index := range events {
		now += time.Duration(random.ExpFloat64()/s.rate*float64(time.Second)) + 1
		current := &events[index]
		current.Record = Record{Call: now, Kind: readKind, Site: knowledge.Site(random.IntN(7)), Amount: 1}
		if random.Float64() < s.writeShare {
			current.Kind = writeKinds[random.IntN(len(writeKinds))]
		}
		latency := simulatedLatency + time.Duration(random.Int64N(int64(simulatedLatency/3)))
		current.effectTime, current.Return = now+time.Duration(random.Int64N(int64(latency))), now+latency
		if s.outage > 0 && current.Return > outageStart && now < outageStart+s.outage {
			current.Return = outageStart + s.outage + latency
			current.isUnknown = current.Kind.IsWrite() && random.Float64() < s.unknownShare
			current.isCommitted = random.Float64() < s.committedShare
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.effectTime, b.effectTime) })
	store := referenceStore{number: s.initialStock, lastValue: FirstWrittenValue}
	records := make([]Record, len(events))
	for index, current := range events {
		before := store
		store.executeOperation(&current.Record, random)
		if current.isUnknown {
			current.Outcome, current.Result = OutcomeUnknown, 0
			if !current.isCommitted {
				store.value, store.number = before.value, before.number
			}
		}
		records[index] = current.Record
	}
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Call, b.Call) })
	return records
}

// referenceStore is the sequential specification of one key.
type referenceStore struct {
	value, lastValue ValueID
	number           int64
}

// executeOperation chooses the operands of record, applies it and fills in its reply.
func (s *referenceStore) executeOperation(record *Record, random *rand.Rand) {
	switch record.Kind {
	case workload.KindSet, workload.KindSetIfAbsent, workload.KindSetIfEqual:
		s.lastValue++
		record.Written = s.lastValue
	case workload.KindTakeStock:
		record.Amount = uint8(1 + random.IntN(workload.MaxAmount))
	}
	if record.Kind == workload.KindSetIfEqual || record.Kind == workload.KindDeleteIfEqual {
		record.Expected = ValueID(max(int(s.lastValue)-1-random.IntN(4), int(ValuePreloaded)))
	}
	record.Outcome, record.Result = s.applyRecord(record)
}

func (s *referenceStore) applyRecord(record *Record) (Outcome, int64) {
	isApplied := true
	switch record.Kind {
	case workload.KindGet:
		return OutcomeObserved, int64(s.value)
	case workload.KindIncrement:
		s.number++
		return OutcomeApplied, s.number
	case workload.KindTakeStock:
		if s.number >= int64(record.Amount) {
			s.number -= int64(record.Amount)
			return OutcomeApplied, s.number
		}
		return OutcomeObserved, s.number
	case workload.KindGetCounter, workload.KindGetStock:
		return OutcomeObserved, s.number
	case workload.KindSetIfAbsent:
		isApplied = s.value == ValueAbsent
	case workload.KindDelete:
		isApplied = s.value != ValueAbsent
	case workload.KindSetIfEqual, workload.KindDeleteIfEqual:
		isApplied = s.value == record.Expected
	}
	if !isApplied {
		return OutcomeObserved, 0
	}
	s.value = record.Written
	return OutcomeApplied, 0
}

// isLinearizable tries every order of records, with none of the reductions of the real checks.
func isLinearizable(records []Record, store referenceStore) bool {
	if !slices.ContainsFunc(records, func(record Record) bool { return record.Outcome < OutcomeUnknown }) {
		return true
	}
	for index, candidate := range records {
		precedes := func(other Record) bool { return other.Outcome < OutcomeUnknown && other.Return < candidate.Call }
		if candidate.Outcome == OutcomeRefused || slices.ContainsFunc(records, precedes) {
			continue
		}
		next := store
		outcome, result := next.applyRecord(&candidate)
		isPossible := candidate.Outcome == OutcomeUnknown || outcome == candidate.Outcome && result == candidate.Result
		if isPossible && isLinearizable(slices.Delete(slices.Clone(records), index, index+1), next) {
			return true
		}
	}
	return false
}
