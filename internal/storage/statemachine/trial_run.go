package statemachine

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// RunWithoutEffect is command.RunWithoutEffect on the store's rows that are in memory. Any goroutine may call it.
func (m *Machine) RunWithoutEffect(now order.Timestamp, payload []byte) {
	command.RunWithoutEffect(residentState{store: m.store}, now, payload)
}

// residentState is a command.State that implements only Get. A row that only the disk has is absent.
type residentState struct {
	command.State
	store store.Store
}

func (s residentState) Get(storageKey []byte) ([]byte, bool) {
	value, exists, isKnown := s.store.GetResident(nil, storageKey)
	return value, exists && isKnown
}
