package command

import "github.com/vurelia/onetrip/internal/platform/formats"

// The upper four bits of a payload's first byte are its version. Compiled payloads and their parts have 1, 2, 4, 13 and 14.
// A proposal's payload starts with time bounds, whose version selects the rules of execution, so that a log replays to the
// rows that other replicas already have from it. 11 and 12 are free for those.
const (
	payloadVersionShift = 4
	// escapePayloadVersion is reserved for a longer header, whose second byte has the version.
	escapePayloadVersion = 15
)

// payloadRules are the rules of execution that differ between the versions of a proposal's payload.
// The zero value is that of an executor which runs no proposal. A read sets only clusterVersion.
type payloadRules struct {
	// clusterVersion is the one that writes the version, or zero for the releases without one.
	clusterVersion formats.Cluster
	// hasTimeBounds is false only for release 0.1.0, which judges expiry by the position's timestamp.
	hasTimeBounds bool
	// isLegacy selects the refunds, deadline options and token records of the releases 0.1.0 and 0.2.0.
	isLegacy bool
	// hasClockChecks enables the witnesses of rule T13, evaluateSettlement and isBoundAhead.
	hasClockChecks bool
	// bindsRefunds makes ONEXPIRE access its counter (rule T15).
	bindsRefunds bool
	// recordsFailures lets a failed transaction settle its token.
	recordsFailures bool
	// refusesUncertainWrites extends rule T14 to writes.
	refusesUncertainWrites bool
}

// rulesByVersion has the rules of each payload version. Each version changes those of its predecessor.
var rulesByVersion = func() (table [escapePayloadVersion + 1]payloadRules) {
	rules := payloadRules{isLegacy: true} // Release 0.1.0 logs compiled payloads.
	for version := range table {
		table[version] = rules
	}

	rules.hasTimeBounds = true
	table[3] = rules // release 0.2.0

	rules.isLegacy, rules.hasClockChecks = false, true
	table[7] = rules // release 0.3.0

	rules.clusterVersion = 1
	rules.bindsRefunds, rules.recordsFailures, rules.refusesUncertainWrites = true, true, true
	table[8] = rules // release 0.4.0

	rules.clusterVersion = 2
	table[9] = rules // release 0.5.0

	rules.clusterVersion = formats.Cluster3
	table[10] = rules // release 0.6.0

	return table
}()

// getPayloadRules returns the rules of a proposal's payload, or of its encoded time bounds.
func getPayloadRules(payload []byte) *payloadRules {
	if len(payload) == 0 {
		return &rulesByVersion[0]
	}
	return &rulesByVersion[payload[0]>>payloadVersionShift]
}
