package statemachine

// TakeSalvageSnapshot is TakeSnapshot with the results that suspended proposals have had since the last checkpoint.
// The journal has those at the next position, which no checkpoint reaches without a majority.
func (m *Machine) TakeSalvageSnapshot(deliver func(*Snapshot)) {
	snapshot := &Snapshot{header: m.checkpoint}
	snapshot.header.keyCount += m.overlay.journal.copyChanges(m.checkpoint.Position.GetNext(), &snapshot.newerRows)
	m.submitSnapshot(snapshot, deliver)
}
