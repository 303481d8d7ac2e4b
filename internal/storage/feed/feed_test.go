package feed

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestOnlyTheSlowReaderFails(t *testing.T) {
	var f Feed
	slow, fast, payload := f.AddReader(false), f.AddReader(false), make([]byte, 1<<20)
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
	reader := f.AddReader(true)
	f.StartExecution(order.Position{})
	f.GetBuffer().AddEvent(Event{})
	f.FinishExecution(order.Position{})
	f.AddCheckpoint(order.Position{})
	if frames, _, err := reader.TakeFrames(t.Context(), nil); !bytes.Equal(frames, encodeFrame(Frame{Kind: FrameCheckpoint})) {
		t.Fatalf("the reader took %q with the error %v, expected only the checkpoint", frames, err)
	}
}

func encodeFrame(frame Frame) []byte {
	var events Buffer
	for _, event := range frame.Events {
		events.AddEvent(event)
	}
	return AppendFrame(nil, frame, events.allEvents)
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
