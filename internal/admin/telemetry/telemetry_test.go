package telemetry

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestHistogramMatchesSortedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var histogram, decoded Histogram
	values := make([]float64, 10_000)
	for index := range values {
		values[index] = math.Exp2(random.Float64()*16 - 4)
		histogram.AddValue(values[index])
	}
	slices.Sort(values)
	decoded.AddBuckets(histogram.GetBuckets())
	for _, bound := range []float64{0.125, 1, 1.03125, 1.5, 100, 140, 2560} {
		if expected, _ := slices.BinarySearch(values, bound); histogram.CountBelow(bound) != uint64(expected) {
			t.Errorf("CountBelow(%v) = %d; expected %d", bound, histogram.CountBelow(bound), expected)
		}
	}
	for _, share := range []float64{0.01, 0.5, 0.99} {
		expected := values[int(share*float64(len(values)))]
		if actual := decoded.GetQuantile(share); math.Abs(actual/expected-1) > 1.0/32 {
			t.Errorf("GetQuantile(%v) = %v; expected %v within 1/32", share, actual, expected)
		}
	}
}

func TestHistogramClampsValuesOutsideItsRange(t *testing.T) {
	var histogram Histogram
	if quantile := histogram.GetQuantile(0.5); quantile != 0 {
		t.Errorf("the median of no values is %v; expected 0", quantile)
	}
	for _, value := range []float64{-1, 0, 1e-9, 1e9, math.Inf(1)} {
		histogram.AddValue(value)
	}
	if low, all := histogram.CountBelow(0.125), histogram.GetCount(); low != 3 || all != 5 {
		t.Errorf("%d of %d values are below 0.125; expected 3 of 5", low, all)
	}
}

func TestOneTripNeedsFirstProposalAndLowLatency(t *testing.T) {
	var recorder Recorder
	var totals Totals
	recorder.RecordAnswer(ClassWrite, 1, time.Millisecond) // The floor is unknown.
	recorder.SetFloor(100 * time.Millisecond)
	recorder.RecordAnswer(ClassWrite, 1, 149*time.Millisecond)
	recorder.RecordAnswer(ClassContendedWrite, 1, 100*time.Millisecond)
	recorder.RecordAnswer(ClassWrite, 1, 151*time.Millisecond)
	recorder.RecordAnswer(ClassWrite, 2, 100*time.Millisecond)
	recorder.RecordAnswer(ClassRead, 0, 100*time.Millisecond)
	if count, latency := recorder.Publish(&totals); count != 5 || latency.Round(time.Microsecond) != 501*time.Millisecond {
		t.Errorf("Publish returned %d writes and %v; expected 5 and 501ms", count, latency)
	}
	recorder.Publish(&totals)
	counts := totals.GetCounts()
	actual := []uint64{counts.FirstWrites, counts.RetriedWrites, counts.OneTripWrites, counts.Floors[ClassWrite].GetCount(), counts.Floors[ClassWrite].CountBelow(1.5)}
	if expected := []uint64{4, 1, 2, 3, 2}; !slices.Equal(actual, expected) {
		t.Errorf("first, retried, one-trip, with a floor, under 1.5 floors: %v; expected %v", actual, expected)
	}
}

func TestWindowCoversItsLastPoints(t *testing.T) {
	var recorder Recorder
	var totals Totals
	var window Window
	recorder.SetFloor(time.Second)
	for second := range 20 {
		recorder.RecordAnswer(ClassWrite, 1, time.Duration(second)*10*time.Millisecond)
		recorder.Publish(&totals)
		window.AddPoint(time.Unix(int64(second), 0), totals.GetCounts(), uint64(2*second))
	}
	window.GetActivity() // It must not modify the points.
	activity := window.GetActivity()
	writes := activity.Milliseconds[ClassWrite]
	if activity.Seconds != 5 || activity.OneTripWrites != 5 || activity.Refusals != 10 || len(writes) != 5 || writes[0].Middle != 150 {
		t.Errorf("the activity is %+v; expected 5 s, 10 refusals and the 5 writes from 150 ms", activity)
	}
}

// Every 5th operation is a read of one key and every 20th a write of another, a period that a fixed
// sampling gap could lock onto. All other keys are distinct.
func TestSamplingFindsHotKeysAtBoundedCost(t *testing.T) {
	const operationsPerPublish, publishesPerSecond, secondCount = 20_000, 10, 30
	var recorder Recorder
	var totals Totals
	for publishIndex := range publishesPerSecond * secondCount {
		sampleCount := 0
		for index := range operationsPerPublish {
			if weight := recorder.DrawSampleWeight(); weight != 0 {
				sampleCount++
				key := fmt.Sprint("cold:", publishIndex, ":", index)
				if index%5 == 0 {
					key = "read"
				} else if index%20 == 1 {
					key = "written"
				}
				totals.HotKeys.AddSample([]byte(key), key == "written", weight)
			}
		}
		limit := 4 * targetSampleCount
		if publishIndex == 0 {
			limit = 20 * targetSampleCount // The rate adapts within the first interval.
		}
		if sampleCount > limit {
			t.Fatalf("interval %d took %d samples; expected at most %d", publishIndex, sampleCount, limit)
		}
		recorder.Publish(&totals)
		if publishIndex%publishesPerSecond == publishesPerSecond/2 {
			totals.HotKeys.DecayCounts()
		}
	}
	keys := totals.HotKeys.GetHottest(10)
	if len(keys) != 2 || keys[0].Name != "read" || keys[1].Name != "written" {
		t.Fatalf("the hottest keys are %+v; expected \"read\" and \"written\"", keys)
	}
	// The bounds are more than six standard deviations of the sampling error.
	if math.Abs(keys[0].ReadRate/40_000-1) > 0.3 || math.Abs(keys[1].WriteRate/10_000-1) > 0.6 {
		t.Errorf("the rates are %+v; expected about 40,000 reads and 10,000 writes a second", keys)
	}
	for range 60 {
		totals.HotKeys.DecayCounts()
	}
	if keys := totals.HotKeys.GetHottest(10); len(keys) != 0 {
		t.Errorf("after an idle minute the hottest keys are %+v; expected none", keys)
	}
}

func TestHotKeyNamesArePrintable(t *testing.T) {
	for key, expected := range map[string]string{
		`<b title="x">é</b>`:      `<b title="x">é</b>`,
		"a\r\n\x00\xff\\\u202eb":  `a\r\n\x00\xff\\\u202eb`,
		strings.Repeat("k", 4096): strings.Repeat("k", maxNameBytes) + "…",
		"":                        "",
	} {
		var hotKeys HotKeys
		for range 3 {
			hotKeys.AddSample([]byte(key), false, 1)
		}
		if keys := hotKeys.GetHottest(1); len(keys) != 1 || keys[0].Name != expected {
			t.Errorf("key %.20q is reported as %+v; expected the name %q", key, keys, expected)
		}
	}
}

func TestSelectHottestSumsEqualKeys(t *testing.T) {
	actual := SelectHottest([]HotKey{{1, "a", 3, 0}, {2, "b", 2, 0}, {3, "c", 1, 0}, {2, "b", 1, 2}}, 2)
	if expected := []HotKey{{2, "b", 3, 2}, {1, "a", 3, 0}}; !slices.Equal(actual, expected) {
		t.Errorf("selected %v; expected %v", actual, expected)
	}
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	recorder, totals, key := new(Recorder), new(Totals), []byte("key")
	allocationCount := testing.AllocsPerRun(100, func() {
		recorder.RecordAnswer(ClassWrite, 1, time.Millisecond)
		totals.HotKeys.AddSample(key, true, recorder.DrawSampleWeight())
		recorder.Publish(totals)
	})
	if allocationCount != 0 {
		t.Errorf("recording made %v allocations; expected 0", allocationCount)
	}
}
