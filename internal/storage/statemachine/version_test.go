package statemachine

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
)

func TestPayloadOfUnknownVersionStopsTheMachine(t *testing.T) {
	unknown := []byte{9 << 4, 0}
	timeBounded, _ := command.AddTimeBounds(order.NewInstant(1), unknown)
	for _, payload := range [][]byte{unknown, timeBounded} {
		results := make(chan error)
		m, _, err := Open(t.TempDir(), Options{OnFailure: func(err error) { results <- err }})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			m.Execute(order.Position{Epoch: 1, Timestamp: 1}, nil, payload, true)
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
