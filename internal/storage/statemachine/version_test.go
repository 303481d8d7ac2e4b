package statemachine

import (
	"errors"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/store"
)

func TestUndecodablePayloadStopsTheMachine(t *testing.T) {
	unknown := []byte{15 << 4, 0}
	timeBounded, _ := command.AddTimeBounds(formats.MaxCluster, order.NewInstant(1), unknown)
	unknownOpcode, unknownOption, truncated := []byte("\x20\x7e"), []byte("\x20\x15\x80\x80\x80\x40\x01k\x01v"), []byte("\x20\x14\x01k")
	for index, payload := range slices.Repeat([][]byte{unknown, timeBounded, unknownOpcode, unknownOption, truncated}, 2) {
		results := make(chan error)
		m, _, err := Open(t.TempDir(), Options{OnFailure: func(err error) { results <- err }})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			if index%2 == 0 {
				m.overlay.journal.lookahead.DecodePayloads([][]byte{payload})
			}
			m.Execute(order.Position{Epoch: 1, Timestamp: 1}, []order.KeyHash{order.HashKey([]byte("k"))}, payload, true)
			results <- nil
		}()
		if err := <-results; !errors.Is(err, store.ErrVersion) || errors.Is(err, store.ErrDamaged) {
			t.Errorf("the failure for payload %x is %v, expected ErrVersion", payload, err)
		}
		if err := m.Close(); err != nil {
			t.Error(err)
		}
	}
}

func TestWrongVerdictIsNotReportedAsAFormatVersion(t *testing.T) {
	failures := make(chan error)
	m := &Machine{options: Options{OnFailure: func(err error) { failures <- err }}}
	go m.stopOnExecutionError(order.Position{Epoch: 1, Timestamp: 1}, command.ErrWrongVerdict)
	if err := <-failures; !errors.Is(err, command.ErrWrongVerdict) || errors.Is(err, store.ErrVersion) {
		t.Errorf("the failure is %v, expected ErrWrongVerdict without ErrVersion", err)
	}
}
