package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

var registerWriteKinds = []workload.Kind{
	workload.KindSet, workload.KindSet, workload.KindSet,
	workload.KindSetIfAbsent, workload.KindSetIfAbsent, workload.KindSetIfAbsent,
	workload.KindSetIfEqual, workload.KindSetIfEqual, workload.KindDelete, workload.KindDeleteIfEqual,
}

func simulateRegister(s scenario, seed uint64) []Record {
	return simulateHistory(s, seed, workload.KindGet, registerWriteKinds...)
}

func simulateStock(s scenario, seed uint64) []Record {
	return simulateHistory(s, seed, workload.KindGetStock, workload.KindTakeStock)
}

func checkEmptyRegister(records []Record) Finding {
	return CheckRegister(records, []ValueID{ValueAbsent})
}

// mutateRecord changes one thing about one operation, which may or may not break linearizability.
func mutateRecord(records []Record, random *rand.Rand) {
	record := &records[random.IntN(len(records))]
	isRegister := record.Kind.GetSpace() == workload.SpaceRegister
	switch choice := random.IntN(4); {
	case choice == 0:
		record.Return = record.Call + (record.Return-record.Call)/8
	case record.Kind == workload.KindGet:
		record.Result = int64(records[random.IntN(len(records))].Written)
	case !isRegister && (choice == 1 || !record.Kind.IsWrite()):
		record.Result += int64(random.IntN(7) - 3)
	case choice == 2:
		record.Outcome = OutcomeUnknown + Outcome(random.IntN(2))
	case record.Kind != workload.KindSet && record.Kind != workload.KindIncrement:
		record.Outcome = Outcome(random.IntN(2))
	}
}

func TestChecksAgreeWithExhaustiveSearch(t *testing.T) {
	testutil.SkipIfShort(t)
	const initialStock = 12
	for name, subject := range map[string]struct {
		initialStock int64
		simulate     func(scenario, uint64) []Record
		check        func([]Record) Finding
	}{
		"register": {0, simulateRegister, checkEmptyRegister},
		"stock":    {initialStock, simulateStock, func(records []Record) Finding { return CheckStock(records, initialStock) }},
		"counter": {0, func(s scenario, seed uint64) []Record {
			return simulateHistory(s, seed, workload.KindGetCounter, workload.KindIncrement)
		}, CheckCounter},
	} {
		t.Run(name, func(t *testing.T) {
			verdictCounts := map[Verdict]int{}
			for seed := range uint64(10000) {
				random := rand.New(rand.NewPCG(seed, 1))
				records := subject.simulate(scenario{
					operationCount: 9, rate: 5 + 30*random.Float64(), writeShare: 0.3 + 0.5*random.Float64(), initialStock: subject.initialStock,
					outage: time.Duration(seed%2) * 50 * time.Millisecond, unknownShare: 0.8, committedShare: 0.6,
				}, seed)
				for range random.IntN(3) {
					mutateRecord(records, random)
				}
				expected := VerdictFailed
				if isLinearizable(records, referenceStore{number: subject.initialStock}) {
					expected = VerdictPassed
				}
				if finding := subject.check(records); finding.Verdict != expected {
					t.Fatalf("seed %d: got %+v, expected %v for%s", seed, finding, expected, formatExcerpt(records, records[4].Call))
				}
				verdictCounts[expected]++
			}
			if verdictCounts[VerdictPassed] < 1000 || verdictCounts[VerdictFailed] < 1000 {
				t.Errorf("verdicts are too uneven to test both: %v", verdictCounts)
			}
		})
	}
}

var busyRegisters = []scenario{
	{name: "busiest key at full scale", operationCount: 7200, rate: 120, writeShare: 0.27},
	{name: "site crash", operationCount: 2400, rate: 120, writeShare: 0.27, outage: 500 * time.Millisecond, unknownShare: 0.15, committedShare: 0.5},
	{name: "long outage", operationCount: 1200, rate: 20, writeShare: 0.27, outage: 4 * time.Second, unknownShare: 0.7, committedShare: 0.3},
	{name: "writes only", operationCount: 3000, rate: 60, writeShare: 1},
}

func TestBusyRegisterPasses(t *testing.T) {
	for _, s := range busyRegisters {
		t.Run(s.name, func(t *testing.T) {
			for seed := range uint64(5) {
				if finding := checkEmptyRegister(simulateRegister(s, seed)); finding.Verdict != VerdictPassed {
					t.Errorf("seed %d: got %+v", seed, finding)
				}
			}
		})
	}
}

func TestRegisterBeyondSearchLimitNeverFails(t *testing.T) {
	testutil.SkipIfShort(t)
	s := scenario{operationCount: 3000, rate: 120, writeShare: 0.27, outage: 3 * time.Second, unknownShare: 0.5, committedShare: 0.3}
	for seed := range uint64(2) {
		if finding := checkEmptyRegister(simulateRegister(s, seed)); finding.Verdict == VerdictFailed {
			t.Errorf("seed %d: got %+v", seed, finding)
		}
	}
}

func TestStaleReadOnBusyRegisterFails(t *testing.T) {
	original := simulateRegister(busyRegisters[0], 1)
	isValueRead := func(record Record) bool { return record.Kind == workload.KindGet && record.Result != 0 }
	for start := 300; start < len(original)-100; start += 500 {
		records := slices.Clone(original)
		findRead := func(from int) *Record { return &records[from+slices.IndexFunc(records[from:], isValueRead)] }
		findRead(start).Result = findRead(start - 200).Result
		if finding := checkEmptyRegister(records); finding.Verdict != VerdictFailed {
			t.Errorf("stale read at operation %d: got %+v", start, finding)
		}
	}
}

func TestSearchFindsViolationInLastWindow(t *testing.T) {
	records := simulateRegister(scenario{operationCount: 4 * windowSize, rate: 20, writeShare: 0.5}, 1)
	const start, id = time.Hour, ValueID(1 << 30)
	records = append(records,
		Record{Call: start, Return: start + 1, Kind: workload.KindSet, Written: id},
		Record{Call: start + 2, Return: start + 3, Kind: workload.KindSetIfEqual, Expected: id, Written: id + 1},
		Record{Call: start + 2, Return: start + 3, Kind: workload.KindSetIfEqual, Expected: id, Written: id + 2})
	if finding := checkEmptyRegister(records); finding.Verdict != VerdictFailed || !strings.Contains(finding.Reason, "not linearizable") {
		t.Errorf("two writes replaced one value: got %+v", finding)
	}
}

func TestExhaustedSearchIsInconclusive(t *testing.T) {
	// Each of the concurrent writes is read once, so their subsets are all distinct states.
	var records []Record
	for index := range 40 {
		id := FirstWrittenValue + ValueID(index)
		records = append(records,
			Record{Call: 1, Return: 2, Kind: workload.KindSet, Written: id},
			Record{Call: 1, Return: 2, Kind: workload.KindGet, Outcome: OutcomeObserved, Result: int64(id)})
	}
	records = append(records, Record{Call: 3, Return: 4, Kind: workload.KindGet, Outcome: OutcomeObserved, Result: int64(FirstWrittenValue)},
		Record{Call: 3, Return: 4, Kind: workload.KindGet, Outcome: OutcomeObserved, Result: int64(FirstWrittenValue + 1)})
	if finding := checkEmptyRegister(records); finding.Verdict != VerdictInconclusive {
		t.Errorf("got %+v, expected an inconclusive verdict", finding)
	}
}

var busyStockKeys = []scenario{
	{name: "sells out", operationCount: 60000, rate: 15000, writeShare: 0.9, initialStock: 100000},
	{name: "one site crashes and all of its writes commit", operationCount: 30000, rate: 15000, writeShare: 1, initialStock: 1e9, outage: 1, unknownShare: 0.15, committedShare: 1},
	{name: "three sites crash and all of their writes commit", operationCount: 30000, rate: 15000, writeShare: 0.7, initialStock: 1e9, outage: 1, unknownShare: 0.45, committedShare: 1},
	{name: "one site pauses", operationCount: 90000, rate: 15000, writeShare: 1, initialStock: 1e9, outage: 2 * time.Second, unknownShare: 0.15, committedShare: 0.3},
	{name: "every site crashes", operationCount: 30000, rate: 15000, writeShare: 1, initialStock: 1e9, outage: 300 * time.Millisecond, unknownShare: 1, committedShare: 0.9},
	{name: "slow key", operationCount: 300, rate: 50, writeShare: 0.5, initialStock: 1e9, outage: time.Second, unknownShare: 0.8, committedShare: 1},
}

func TestBusyStockKeyPasses(t *testing.T) {
	for _, s := range busyStockKeys {
		t.Run(s.name, func(t *testing.T) {
			for seed := range uint64(3) {
				if finding := CheckStock(simulateStock(s, seed), s.initialStock); finding.Verdict != VerdictPassed {
					t.Errorf("seed %d: got %+v", seed, finding)
				}
			}
		})
	}
}

func TestStockViolationsNameTheirCause(t *testing.T) {
	newWrite := func(call time.Duration, amount uint8, outcome Outcome, result int64) Record {
		return Record{Call: call, Return: call + 1, Kind: workload.KindTakeStock, Amount: amount, Outcome: outcome, Result: result}
	}
	for expected, records := range map[string][]Record{
		"false sold out":           {newWrite(0, 4, OutcomeObserved, 10)},
		"applied twice":            {newWrite(0, 2, OutcomeApplied, 8), newWrite(0, 2, OutcomeApplied, 8)},
		"not conserved":            {newWrite(0, 2, OutcomeApplied, 6), newWrite(5, 2, OutcomeUnknown, 0)},
		"no set of unknown writes": {newWrite(0, 4, OutcomeUnknown, 0), newWrite(2, 2, OutcomeApplied, 5)},
		"stale value":              {newWrite(0, 1, OutcomeApplied, 8), newWrite(5, 1, OutcomeApplied, 9)},
		"beyond the initial value": {newWrite(0, 1, OutcomeApplied, 10)},
		"negative":                 {newWrite(0, 1, OutcomeApplied, -1)},
	} {
		if finding := CheckStock(records, 10); finding.Verdict != VerdictFailed || !strings.Contains(finding.Reason, expected) {
			t.Errorf("got %+v, expected a violation with %q", finding, expected)
		}
	}
}

func BenchmarkCheckStock(b *testing.B) {
	s := scenario{operationCount: 900000, rate: 15000, writeShare: 1, initialStock: 2e6, outage: 300 * time.Millisecond, unknownShare: 0.15, committedShare: 0.9}
	records := simulateStock(s, 1)
	for b.Loop() {
		if finding := CheckStock(records, s.initialStock); finding.Verdict != VerdictPassed {
			b.Fatal(finding)
		}
	}
}

func BenchmarkCheckRegister(b *testing.B) {
	for _, s := range busyRegisters {
		b.Run(s.name, func(b *testing.B) {
			records := simulateRegister(s, 1)
			for b.Loop() {
				if finding := checkEmptyRegister(records); finding.Verdict != VerdictPassed {
					b.Fatal(finding)
				}
			}
		})
	}
}
