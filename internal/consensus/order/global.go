package order

import "time"

// A proposal that declares GlobalKey is global. At every replica it executes after all earlier proposals, and before
// all that are more than GlobalDelay later or in a later epoch, whatever their keys.
const (
	GlobalKey KeyHash = 0x8f3a_51c7_d2e9_b604
	// GlobalDelay exceeds the time in which a proposal normally executes everywhere, so that none waits for a global
	// one. Results depend on it, so it is part of the log's format.
	GlobalDelay = time.Second
)

// AddGlobalDelay returns the last position at which a proposal may execute before a global proposal at p.
func (p Position) AddGlobalDelay() Position {
	return Position{Epoch: p.Epoch, Timestamp: min(p.Timestamp, MaxTimestamp.Add(-GlobalDelay)).Add(GlobalDelay)}
}
