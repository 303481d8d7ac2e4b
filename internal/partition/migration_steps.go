package partition

import "time"

// The steps of slot migrations bypass admission and are not charged to its window, which those in flight would fill. Commands on
// fenced slots also use it up until the steps have run. Instead a step waits while the store has a backlog, long before that
// refuses clients' writes, and its migration.Pacer reacts to the wait. The windows of the migration.Writers bound the queue.

// maxStoreWait bounds that wait, since the step may end the pause of its slots.
const maxStoreWait = 500 * time.Millisecond

// queueMigrationSteps takes the slot migration steps out of arrived, and returns the rest.
func (p *Partition) queueMigrationSteps(arrived []submission) []submission {
	remainingCount := 0
	for index := range arrived {
		if submitted := &arrived[index]; submitted.isSlotMigrationStep {
			// A step that finds an undeclared counter is proposed again (rule 9), so it needs no dry run.
			submitted.arrivalTime, submitted.hasDryRun = p.now.Monotonic, true
			p.migrationSteps = append(p.migrationSteps, *submitted)
			continue
		} else if index != remainingCount {
			arrived[remainingCount] = *submitted
		}
		remainingCount++
	}
	return arrived[:remainingCount]
}

// startMigrationSteps starts the queued steps in order.
func (p *Partition) startMigrationSteps() {
	for len(p.migrationSteps) > 0 {
		next := p.migrationSteps[0]
		if p.getDryRunner().IsStoreBusy() && p.now.Monotonic-next.arrivalTime < maxStoreWait {
			return
		}
		p.migrationSteps[0], p.migrationSteps = submission{}, p.migrationSteps[1:]
		p.startOperation(&next)
	}
}
