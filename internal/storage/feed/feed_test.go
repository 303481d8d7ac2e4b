package feed

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

func TestOnlyTheSlowReaderFails(t *testing.T) {
	var f Feed
	slow, fast, payload := f.AddReader(), f.AddReader(), make([]byte, 1<<20)
	for range MaxBacklogBytes/len(payload) + 2 {
		f.StartExecution(order.Position{})
		f.GetBuffer().AddEvent(Event{Payload: payload})
		f.GetBuffer().CommitEvents()
		f.FinishExecution(order.Position{})
		if frames, _, err := fast.TakeFrames(t.Context(), nil); len(frames) < len(payload) {
			t.Fatalf("the fast reader took %d bytes with the error %v", len(frames), err)
		}
	}
	if frames, _, err := slow.TakeFrames(t.Context(), nil); len(frames) > 0 || !errors.Is(err, ErrBacklog) {
		t.Fatalf("the slow reader took %d bytes with the error %v, expected ErrBacklog", len(frames), err)
	}
}

func TestUncommittedEventsAreDropped(t *testing.T) {
	var f Feed
	reader := f.AddReader()
	f.StartExecution(order.Position{})
	f.GetBuffer().AddEvent(Event{})
	f.FinishExecution(order.Position{})
	f.AddCheckpoint(order.Position{})
	if frames, _, err := reader.TakeFrames(t.Context(), nil); !bytes.Equal(frames, encodeFrame(Frame{Kind: FrameCheckpoint})) {
		t.Fatalf("the reader took %q with the error %v, expected only the checkpoint", frames, err)
	}
}

func TestEachReaderGetsOnlyItsEvents(t *testing.T) {
	var f Feed
	events := []Event{{}, {ClassString, 1, []byte("a"), []byte("set")}, {ClassExpired, 2, []byte("b"), []byte("expired")}}
	expected := map[Interest][]Event{InterestMessages: events[:1], 1: events[:2], GetNameInterest("expired"): {events[0], events[2]}, InterestAllKeys: events}
	readers := map[Interest]*Reader{}
	for interest := range expected {
		filter := Filter{Revision: 7}
		filter.AddInterest(interest)
		readers[interest] = f.AddReader()
		readers[interest].SetFilter(&filter)
	}
	f.StartExecution(order.Position{})
	for _, event := range events {
		f.GetBuffer().AddEvent(event)
	}
	f.GetBuffer().CommitEvents()
	f.FinishExecution(order.Position{})
	for interest, reader := range readers {
		frames, _, _ := reader.TakeFrames(t.Context(), nil)
		if !bytes.Equal(frames, append(encodeFrame(Frame{Kind: FrameFilter, FilterRevision: 7}), encodeFrame(Frame{Events: expected[interest]})...)) {
			t.Errorf("the reader of interest %d took %q, expected %v", interest, frames, expected[interest])
		}
	}
}

func encodeFrame(frame Frame) []byte {
	encoder := codec.NewEncoder(nil)
	for _, event := range frame.Events {
		serializeEvent(encoder, &event)
	}
	return AppendFrame(nil, frame, encoder.GetBytes())
}

func FuzzReadFrame(f *testing.F) {
	position := order.Position{Epoch: 3, Timestamp: 1 << 60}
	f.Add(encodeFrame(Frame{Position: position, Events: []Event{{ClassExpired, 9, []byte("key"), []byte("expired")}, {}}}))
	f.Add(encodeFrame(Frame{Events: []Event{{Slot: slotmap.SlotCount}}}))
	f.Add(encodeFrame(Frame{Kind: FrameCheckpoint, Position: position, HighestPosition: position}))
	f.Add(encodeFrame(Frame{Kind: FrameSlots, Slots: slotmap.DivideEvenly([]slotmap.PartitionID{0, 1})}))
	f.Add(EncodeSetting(Setting{7, "KEx"}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if setting, err := DecodeSetting(input); err == nil {
			if decoded, _ := DecodeSetting(EncodeSetting(setting)); decoded != setting {
				t.Fatalf("%+v decodes as %+v", setting, decoded)
			}
		}
		frame, err := NewDecoder(bytes.NewReader(input)).ReadFrame()
		if err != nil {
			return
		}
		for _, event := range frame.Events {
			if event.Slot >= slotmap.SlotCount {
				t.Fatalf("an event has slot %d", event.Slot)
			}
		}
		if decoded, err := NewDecoder(bytes.NewReader(encodeFrame(*frame))).ReadFrame(); err != nil || !reflect.DeepEqual(decoded, frame) {
			t.Fatalf("%+v decodes as %+v with the error %v", frame, decoded, err)
		}
	})
}
