package replica

import "time"

// ShareStepDelay tells the peers how long inputs wait for this replica's processor, and returns the two
// highest such delays among the connected voters. Every replica executes every write, so a driver must
// admit no more than the others can execute.
func (r *Replica) ShareStepDelay(delay time.Duration) (highest, secondHighest time.Duration) {
	r.peers[r.site].header.stepDelay = delay
	latest := r.getLatestEpoch()
	if latest == nil {
		return 0, 0
	}
	for site := range (r.connected & latest.configuration.Scheme.Live).All() {
		reported := r.peers[site].header.stepDelay
		highest, secondHighest = max(highest, reported), max(secondHighest, min(highest, reported))
	}
	return highest, secondHighest
}
