package statemachine

import "github.com/vurelia/onetrip/internal/command"

// FilterKeySweep is command.FilterKeySweep on the latest rows.
func (m *Machine) FilterKeySweep(payload []byte, isKept func(single command.Operation) bool) (filtered command.Operation, ok bool) {
	return command.FilterKeySweep(m.beginCommand(), payload, isKept)
}

// ScanExchangeRows is that of Machine. to must not be nil.
func (s *Snapshot) ScanExchangeRows(from, to []byte, visit func(key, value []byte) bool) {
	s.scanStoredRows(buildExchangeKey(from), buildExchangeKey(to), func(storageKey, value []byte) bool { return visit(storageKey[1:], value) })
}
