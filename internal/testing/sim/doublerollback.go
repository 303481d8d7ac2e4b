package sim

import "time"

// firstDoubleRollbackSeed starts the second half of each range of firstLargePayloadSeed seeds. Its clusters have seven or
// nine sites, and roll back two disks at once.
const firstDoubleRollbackSeed = firstLargePayloadSeed / 2

func hasDoubleRollback(seed uint64) bool {
	return seed%firstLargePayloadSeed >= firstDoubleRollbackSeed
}

// rollBackTwoDisks lets a bare majority commit, and rolls back two of its disks. The rest of that majority stays cut off
// for up to twice the request timeout. It returns when that time ends.
func (s *scenario) rollBackTwoDisks() error {
	rolledBack := drawSuperset(s.random, 0, s.GetSites(), 2)
	majority := drawSuperset(s.random, rolledBack, s.GetSites(), len(s.nodes)/2+1)
	holders := majority &^ rolledBack
	cutOff := drawSuperset(s.random, 0, holders, holders.Count()-s.random.IntN(2))
	saveDelay := s.drawDuration(drawMilliseconds(s.random, 0, 300, 1500))
	rollbackDelay := saveDelay + s.drawDuration(1500*time.Millisecond)
	s.SetPartition(majority, true)
	for site := range rolledBack.All() {
		s.Schedule(saveDelay, s.nodes[site].SaveDiskImage)
	}
	s.Schedule(rollbackDelay, func() {
		for site := range rolledBack.All() {
			s.applyDiskFault(s.nodes[site], Rollback)
			s.rebootNode(s.nodes[site])
			s.scheduleStart(s.nodes[site])
		}
		if s.getHiddenRollbackSites().Count() == 2 {
			s.recordEvent("DoubleRollbacks")
		}
		if s.drawBool(0.5) {
			s.cutPower()
		}
		s.SetPartition(majority, false)
		s.SetPartition(cutOff, true)
	})
	defer s.SetPartition(cutOff, false)
	return s.RunFor(rollbackDelay + s.drawDuration(2*s.options.Limits.RequestTimeout))
}
