package partition

import "time"

// A replica can vote on time and still be unable to start its own clients' writes. It then stops serving, so that
// they go through another site. None of this affects safety.
const (
	// upperEndTimeout exceeds the probe interval and round trip that follow one step of the wall clock.
	upperEndTimeout = time.Second
	// storeBacklogTimeout exceeds the backlogs of a bulk load, which end because every replica sheds writes.
	storeBacklogTimeout = 2 * time.Second
	// After maxSlowSyncCount slow syncs in a row, a write would be closed over and retried until its outcome is unknown.
	maxSlowSyncCount = 3
)

// healthConditions has the last steps in which the interval had an upper end, and the store had no backlog.
type healthConditions struct {
	upperEndTime, storeCapacityTime time.Duration
	loggedCause                     string
}

func (p *Partition) hasSlowLog() bool { return p.replica.CountSlowSyncs() >= maxSlowSyncCount }

// checkHealthConditions runs at each step, and reports whether the replica must not serve.
func (p *Partition) checkHealthConditions() bool {
	state, now, cause := &p.healthConditions, p.now.Monotonic, ""
	if p.interval.Latest != 0 {
		state.upperEndTime = now
	}
	if !p.getDryRunner().IsBacklogged() {
		state.storeCapacityTime = now
	}
	if p.replica.CountSlowSyncs() > 0 {
		p.recordOverload()
	}
	switch {
	case p.hasSlowLog():
		cause = "its log's syncs outlast the silence timeout"
	case now-state.upperEndTime >= upperEndTimeout:
		cause = "it has no upper bound of the time; its wall clock may keep stepping"
	case now-state.storeCapacityTime >= storeBacklogTimeout:
		cause = "its store does not keep up with the writes"
	case p.replica.IsClockAhead():
		cause = "its protocol clock is far ahead"
	}
	if cause != state.loggedCause && p.replica.IsServing() {
		state.loggedCause = cause
		p.options.Logger.Warn("a voter sends its clients to another site", "is_impaired", cause != "", "cause", cause)
	}
	return cause != ""
}
