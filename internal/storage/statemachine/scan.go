package statemachine

func (s state) ScanBounded(from, to []byte, keyLimit int, visit func(storageKey, value []byte) bool) (nextKey []byte) {
	s.machine.waitUntilApplied()
	return s.machine.store.ScanBounded(from, to, keyLimit, visit)
}
