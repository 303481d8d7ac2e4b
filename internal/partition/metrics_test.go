package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newObservedPartition() *Partition {
	p := &Partition{options: Options{Metrics: NewMetrics(prometheus.NewRegistry())}}
	p.observer.recorder.SetFloor(100 * time.Millisecond)
	return p
}

func compileOperation(t testing.TB, words ...string) command.Operation {
	t.Helper()
	var arguments [][]byte
	for _, word := range words {
		arguments = append(arguments, []byte(word))
	}
	operation, err := command.Compile(arguments, command.Options{})
	testutil.RequireNoError(t, err)
	return operation
}

func TestHooksCountClassesAndKeys(t *testing.T) {
	p := newObservedPartition()
	for range 3 {
		for _, words := range [][]string{{"SET", "written", "value"}, {"STALEGET", "read"}} {
			operation := compileOperation(t, words...)
			p.sampleKeys(p.recordStart(&operation))
		}
	}
	p.recordExecution(false, true, false, 1, time.Millisecond)
	p.recordExecution(true, false, false, 1, 2*time.Millisecond)
	p.recordExecution(true, true, false, 1, 4*time.Millisecond)
	totals := p.options.Metrics.Totals
	p.observer.recorder.Publish(totals)
	counts := totals.GetCounts()
	for class, expected := range [telemetry.ClassCount]float64{1, 2, 4} {
		if sum := counts.Milliseconds[class].GetSum(); sum != expected {
			t.Errorf("class %v has %v ms; expected %v", telemetry.Class(class), sum, expected)
		}
	}
	if counts.StaleReads != 3 {
		t.Errorf("counted %d stale reads; expected 3", counts.StaleReads)
	}
	keys := totals.HotKeys.GetHottest(10)
	if len(keys) != 2 || keys[0].Name != "read" || keys[0].WriteRate != 0 || keys[1].Name != "written" || keys[1].ReadRate != 0 {
		t.Errorf("the hottest keys are %+v; expected the reads of \"read\" and the writes of \"written\"", keys)
	}
}

func TestOnlyTheKeysOfWritingInstructionsCountAsWritten(t *testing.T) {
	for expected, words := range map[string][]string{
		"a=true b=true ":   {"MSET", "a", "1", "b", "2"},
		"a=false b=false ": {"MGET", "a", "b"},
		"a=true ":          {"EVAL", "return 1", "1", "a"},
		"a=false ":         {"EVAL_RO", "return 1", "1", "a"},
	} {
		var accesses []string
		command.VisitKeyAccesses(compileOperation(t, words...).Payload, func(key []byte, isWritten bool) { accesses = append(accesses, fmt.Sprintf("%s=%t ", key, isWritten)) })
		if actual := strings.Join(slices.Compact(slices.Sorted(slices.Values(accesses))), ""); actual != expected {
			t.Errorf("%v has the accesses %q; expected %q", words, actual, expected)
		}
	}
}

// BenchmarkHooks measures both hooks of an operation, with its share of key sampling and of Publish,
// at the rates of one partition in a cluster of 35 nodes and of a saturated one.
func BenchmarkHooks(b *testing.B) {
	const variantCount = 4096
	var operations [variantCount]command.Operation
	var latencies [variantCount]time.Duration
	for index := range operations {
		operations[index] = compileOperation(b, "GET", fmt.Sprint("seat:", rand.Uint64()))
		if index%4 == 0 {
			operations[index] = compileOperation(b, "SET", fmt.Sprint("seat:", rand.Uint64()), "value")
		}
		latencies[index] = 100*time.Millisecond + rand.N(30*time.Millisecond)
	}
	for _, operationsPerSecond := range []int{16_000, 200_000} {
		b.Run(fmt.Sprintf("rate=%d", operationsPerSecond), func(b *testing.B) {
			p, remainingCount := newObservedPartition(), 0
			b.ReportAllocs()
			for index := uint(0); b.Loop(); index++ {
				operation := &operations[index%variantCount]
				p.sampleKeys(p.recordStart(operation))
				p.recordExecution(operation.Kind == command.KindWrite, false, false, 1, latencies[index%variantCount])
				if remainingCount--; remainingCount < 0 {
					remainingCount = operationsPerSecond / int(time.Second/maintenanceInterval)
					p.observer.recorder.Publish(p.options.Metrics.Totals)
				}
			}
		})
	}
}

func TestRefusalOfTheReplicaIsCountedByItsCause(t *testing.T) {
	driver := newUnstartedPartition(t)
	var reply operation.Reply
	write := submission{operation: compileOperation(t, "SET", "key", strings.Repeat("v", 1<<16)), done: func(received operation.Reply) { reply = received }}
	for reply.Data == nil { // They bypass the window, and so reach the replica's limit.
		driver.startOperation(new(write))
	}
	for cause, counter := range driver.options.Metrics.shedOperations {
		var metric dto.Metric
		testutil.RequireNoError(t, counter.Write(&metric))
		if count := metric.GetCounter().GetValue(); (count == 1) != (flowcontrol.Cause(cause) == flowcontrol.CauseMemory) {
			t.Errorf("after the reply %q, the cause %v has the count %v; expected 1 only for memory", reply.Data, flowcontrol.Cause(cause), count)
		}
	}
}
