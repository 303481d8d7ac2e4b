package history

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

func TestRecordsSurviveCoding(t *testing.T) {
	const tick = TimeResolution
	expected := []Record{
		{Call: 9 * tick, Return: 12 * tick, Key: 5, Kind: workload.KindSetIfEqual, Written: math.MaxUint32 - 1, Expected: 1, Outcome: OutcomeUnknown, Site: 6, Amount: 1},
		{Call: 3 * tick, Return: time.Hour, Key: 5, Kind: workload.KindGet, Result: 77, Outcome: OutcomeObserved},
		{Key: 5, Kind: workload.KindDeleteIfEqual, Expected: 77, Outcome: OutcomeRefused},
		{Key: 2, Kind: workload.KindTakeStock, Result: -1 << 40, Amount: workload.MaxAmount},
	}
	encoded, encoder := slices.Clone(expected), codec.NewEncoder(nil)
	SerializeRecords(encoder, &encoded)
	var actual []Record
	decoder := codec.NewDecoder(encoder.GetBytes())
	SerializeRecords(decoder, &actual)
	if err := decoder.Finish(); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("got %v and error %v, expected %v", actual, err, expected)
	}
}

func TestRoundIntervalOnlyGrows(t *testing.T) {
	record := Record{Call: time.Second + 2*TimeResolution - 1, Return: time.Second + 2*TimeResolution + 1}
	if record.RoundInterval(time.Second); record.Call != TimeResolution || record.Return != 3*TimeResolution {
		t.Errorf("got %v to %v, expected %v to %v", record.Call, record.Return, TimeResolution, 3*TimeResolution)
	}
}
