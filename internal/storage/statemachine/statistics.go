package statemachine

import "github.com/vurelia/onetrip/internal/storage/store"

// GetStoreStatistics never waits for the store. Any goroutine may call it.
func (m *Machine) GetStoreStatistics() store.Statistics { return m.store.GetStatistics() }
