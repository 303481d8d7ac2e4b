package statemachine

// TakeSalvageSnapshot is TakeSnapshot with the results that suspended proposals have had since the last checkpoint.
// Only a checkpoint at a later position would move those to the store.
func (m *Machine) TakeSalvageSnapshot(deliver func(*Snapshot)) {
	snapshot := &Snapshot{header: m.checkpoint}
	snapshot.header.keyCount += m.overlay.journal.copyChanges(m.checkpoint.Position, &snapshot.newerRows)
	m.submitSnapshot(snapshot, deliver)
}
