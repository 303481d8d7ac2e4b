package machine

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/store"
)

func TestPayloadOfUnknownVersionStopsTheMachine(t *testing.T) {
	results := make(chan error)
	m, _, err := Open(t.TempDir(), Options{OnFailure: func(err error) { results <- err }})
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		m.Execute(order.Position{Epoch: 1, Timestamp: 1}, nil, []byte{7 << 4, 0}, true)
		results <- nil
	}()
	if err := <-results; !errors.Is(err, store.ErrVersion) || errors.Is(err, store.ErrDamaged) {
		t.Errorf("the failure is %v, expected ErrVersion", err)
	}
	if err := m.Close(); err != nil {
		t.Error(err)
	}
}
