package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// The versions of a proposal's payload: an interval, followed by a compiled payload. The version also selects the
// rules of execution, so that a log replays to the rows that other replicas already have from it.
const (
	stampedPayloadVersion = 7
	// uncheckedPayloadVersion executes without evaluateSettlement and isBoundAhead.
	uncheckedPayloadVersion = 6
	// unwitnessedPayloadVersion executes like uncheckedPayloadVersion, but may have committed without the witnesses of rule T13.
	unwitnessedPayloadVersion = 5
	// legacyStampedPayloadVersion is that of release 387382e.
	legacyStampedPayloadVersion = 3
)

// stampFlagUnconfirmed, in the first byte of a stamp, asks each acceptor to compare the upper end with its clock.
const stampFlagUnconfirmed = 1

// interval is an order.Interval in milliseconds.
type interval struct {
	earliest, latest, legacyDelay milliseconds
	uptime                        order.Uptime
	// boundTime is not part of a stamp.
	boundTime func(order.Uptime) order.Timestamp
}

func convertInterval(now order.Interval) interval {
	return interval{convertTimestamp(now.Earliest), convertTimestamp(now.Latest), convertDuration(now.LegacyDelay), now.Uptime, now.BoundTime}
}

func hasVersion(payload []byte, version uint8) bool {
	return len(payload) > 0 && payload[0]>>4 == version
}

func hasStamp(payload []byte) bool {
	return hasCurrentRules(payload) || hasVersion(payload, legacyStampedPayloadVersion)
}

func hasCurrentRules(payload []byte) bool {
	return hasWitnessRule(payload) || hasVersion(payload, unwitnessedPayloadVersion)
}

func hasWitnessRule(payload []byte) bool {
	return hasVersion(payload, stampedPayloadVersion) || hasVersion(payload, uncheckedPayloadVersion)
}

func codeStamp(c *codec.Coder, stamp *interval) {
	version := uint8(stampedPayloadVersion)
	if c.IsDecoding() && hasStamp(c.GetBytes()) {
		version = c.GetBytes()[0] >> 4
	}
	codeVersionAndFlags(c, "payload", version, 0)
	codec.Signed(c, &stamp.earliest, 0)
	codec.Signed(c, &stamp.latest, stamp.earliest)
	codec.Signed(c, &stamp.legacyDelay, 0)
	codeUptime(c, &stamp.uptime)
}

// StampPayload returns a copy of a compiled payload that every replica executes as of now, whatever its position.
// ok is false if the payload needs now.Latest and that is unknown.
func StampPayload(now order.Interval, payload []byte) (stamped []byte, ok bool) {
	const maxStampBytes = 32
	if now.Latest == 0 && NeedsLatest(payload) {
		return nil, false
	}
	stamp, encoder := convertInterval(now), codec.NewEncoder(make([]byte, 0, maxStampBytes+len(payload)))
	codeStamp(encoder, &stamp)
	return append(encoder.GetBytes(), payload...), true
}

// MarkStampUnconfirmed subjects a result of StampPayload to IsStampOutdated.
func MarkStampUnconfirmed(stamped []byte) { stamped[0] |= stampFlagUnconfirmed }

// IsStampUnconfirmed reports whether MarkStampUnconfirmed was applied to a payload that rule T13 covers.
func IsStampUnconfirmed(stamped []byte) bool {
	return hasWitnessRule(stamped) && stamped[0]&stampFlagUnconfirmed != 0
}

// IsStampOutdated reports whether a payload has an unconfirmed upper end that is before wallTime (rule T9).
func IsStampOutdated(wallTime order.Timestamp, stamped []byte) bool {
	if !IsStampUnconfirmed(stamped) {
		return false
	}
	var stamp interval
	codeStamp(codec.NewDecoder(stamped), &stamp)
	return stamp.latest < convertTimestamp(wallTime)
}

// NeedsLatest reports whether the result of a payload depends on the interval's upper end.
func NeedsLatest(payload []byte) bool {
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	return err == nil && x.program.needsLatest()
}

// needsLatest reports whether the program may set a deadline from the present, report the time until one, or
// clear a tombstone that is in the future.
func (p *program) needsLatest() bool {
	return p.tokenKey != nil || slices.ContainsFunc(p.instructions, func(i instruction) bool {
		return i.opcode == opcodeWatch || i.opcode == opcodeClearTombstones && i.hasOption(optionIfLater) ||
			(i.opcode == opcodeGetDeadline || i.hasOption(optionExpiry)) && !i.hasOption(optionAbsolute)
	})
}
