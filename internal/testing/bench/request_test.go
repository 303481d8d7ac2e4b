package bench

import (
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

func newTestDataset() *dataset {
	return newDataset(&workload.Workload{KeyCount: 10, ValueBytes: []int{32, 256}}, "", rand.Uint64())
}

func TestIdentifyValueRejectsEveryAlteration(t *testing.T) {
	values := newTestDataset()
	id := values.allocateValueID()
	value := values.appendValue(nil, 7, id)
	if actual, err := values.identifyValue(7, value); actual != id || err != nil {
		t.Fatalf("got value %d and error %v, expected %d", actual, err, id)
	}
	altered := [][]byte{values.appendValue(nil, 8, id), values.appendValue(nil, 7, id+1), newTestDataset().appendValue(nil, 7, id)}
	for index := range value {
		flipped := append([]byte{}, value...)
		flipped[index] ^= 1
		altered = append(altered, flipped, value[:index])
	}
	for _, candidate := range altered {
		if _, err := values.identifyValue(7, candidate); err == nil {
			t.Errorf("accepted %x in place of %x", candidate, value)
		}
	}
}

func TestEncodingAndDecodingDoNotAllocate(t *testing.T) {
	values := newTestDataset()
	encoder, id := commandEncoder{dataset: values}, values.allocateValueID()
	for kind, reply := range map[workload.Kind][]byte{
		workload.KindGet:        resp.AppendBulk(nil, values.appendValue(nil, 7, id)),
		workload.KindSetIfEqual: []byte(resp.OK),
		workload.KindGetStock:   []byte("$4\r\n4997\r\n"),
		workload.KindTakeStock:  []byte("*2\r\n:4997\r\n:-3\r\n"),
	} {
		record := history.Record{Key: 7, Kind: kind, Amount: 3, Written: id, Expected: id}
		allocationCount := testing.AllocsPerRun(100, func() {
			encoder.encodeCommand(&record)
			if err := values.decodeReply(&record, reply); err != nil {
				t.Fatal(err)
			}
		})
		if allocationCount != 0 {
			t.Errorf("%v makes %v allocations", kind, allocationCount)
		}
	}
}
