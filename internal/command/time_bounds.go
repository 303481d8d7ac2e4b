package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The flags in the first byte of time bounds.
const (
	// timeBoundsFlagUnconfirmed asks each acceptor to compare the upper end, if any, with its clock.
	timeBoundsFlagUnconfirmed uint8 = 1 << iota
	timeBoundsFlagUnixOffset
	timeBoundsFlagPendingStep
	// timeBoundsFlagLowerEnd extends timeBoundsFlagUnconfirmed to the lower end.
	timeBoundsFlagLowerEnd
)

func getKnownTimeBoundsFlags(payload []byte) uint8 {
	return timeBoundsFlagUnconfirmed | timeBoundsFlagUnixOffset | timeBoundsFlagPendingStep |
		codec.SelectFlag(getPayloadRules(payload).clusterVersion != 0, timeBoundsFlagLowerEnd)
}

// maxLowerEndLead is the error up to which the wall clock of an acceptor is not compensated.
const maxLowerEndLead = time.Second

// interval is an order.Interval in milliseconds.
type interval struct {
	earliest, latest, legacyDelay, unixOffset order.Milliseconds
	hasPendingStep                            bool
	uptime                                    order.Uptime
	// The following are not part of time bounds. isConflicting means that the participants' cluster times differ (rule S10).
	boundTime     func(order.Uptime) order.Timestamp
	isConflicting bool
	// hasDistantLowerEnds means that they may differ: the participants' lower ends are over maxReportedTimeError apart.
	hasDistantLowerEnds bool
	// uncertainTombstone, unless zero, is the latest tombstone that has not raised earliest because of hasDistantLowerEnds.
	uncertainTombstone order.Milliseconds
}

func convertInterval(now order.Interval) interval {
	return interval{
		order.ConvertTimestamp(now.Earliest), order.ConvertTimestamp(now.Latest), order.ConvertDuration(now.LegacyDelay), order.ConvertDuration(now.UnixOffset),
		now.HasPendingStep, now.Uptime, now.BoundTime, false, false, 0,
	}
}

// decodeTimeBounds decodes the time bounds of any version.
func decodeTimeBounds(c *codec.Coder, timeBounds *interval) {
	formatVersion := formats.Payload.SelectVersion(formats.MaxCluster) // It is in the error for a payload without any.
	if getPayloadRules(c.GetBytes()).hasTimeBounds {
		formatVersion = c.GetBytes()[0] >> payloadVersionShift
	}
	serializeTimeBounds(c, formatVersion, timeBounds)
}

func serializeTimeBounds(c *codec.Coder, formatVersion uint8, timeBounds *interval) {
	flags := codec.VersionAndFlags(c, "payload", formatVersion,
		codec.SelectFlag(timeBounds.unixOffset != 0, timeBoundsFlagUnixOffset)|codec.SelectFlag(timeBounds.hasPendingStep, timeBoundsFlagPendingStep))
	timeBounds.hasPendingStep = flags&timeBoundsFlagPendingStep != 0
	if flags&timeBoundsFlagUnixOffset != 0 {
		codec.Signed(c, &timeBounds.unixOffset, 0)
	}
	codec.Signed(c, &timeBounds.earliest, 0)
	codec.Signed(c, &timeBounds.latest, timeBounds.earliest)
	codec.Signed(c, &timeBounds.legacyDelay, 0)
	rowformat.SerializeUptime(c, &timeBounds.uptime)
}

// AddTimeBounds returns a copy of a compiled payload that every replica executes as of now, whatever its position,
// by the rules of clusterVersion.
// ok is false if the payload needs now.Latest and that is unknown.
func AddTimeBounds(clusterVersion formats.Cluster, now order.Interval, payload []byte) (timeBounded []byte, ok bool) {
	const maxTimeBoundsBytes = 40
	if now.Latest == 0 && (NeedsLatest(payload) || isComparedPiece(payload)) {
		return nil, false
	}
	timeBounds, encoder := convertInterval(now), codec.NewEncoder(make([]byte, 0, maxTimeBoundsBytes+len(payload)))
	serializeTimeBounds(encoder, formats.Payload.SelectVersion(clusterVersion), &timeBounds)
	serializeTokenFingerprint(encoder, new(precomputeTokenFingerprint(payload, timeBounds.latest)))
	return append(encoder.GetBytes(), payload...), true
}

// MarkTimeBoundsUnconfirmed subjects a result of AddTimeBounds to AreTimeBoundsOutdated.
func MarkTimeBoundsUnconfirmed(timeBounded []byte) { timeBounded[0] |= timeBoundsFlagUnconfirmed }

// MarkLowerEndUnconfirmed is MarkTimeBoundsUnconfirmed for both ends.
func MarkLowerEndUnconfirmed(timeBounded []byte) {
	timeBounded[0] |= timeBoundsFlagUnconfirmed | timeBoundsFlagLowerEnd
}

// AreTimeBoundsUnconfirmed reports whether MarkTimeBoundsUnconfirmed was applied to a payload that rule T13 covers.
func AreTimeBoundsUnconfirmed(timeBounded []byte) bool {
	return getPayloadRules(timeBounded).hasClockChecks && timeBounded[0]&timeBoundsFlagUnconfirmed != 0
}

// AreTimeBoundsOutdated reports whether a payload has an unconfirmed upper end that is before wallTime (rule T9), or
// an unconfirmed lower end that is over maxLowerEndLead after wallTime (rule S7).
func AreTimeBoundsOutdated(wallTime order.Timestamp, timeBounded []byte) bool {
	if !AreTimeBoundsUnconfirmed(timeBounded) {
		return false
	}
	var timeBounds interval
	decodeTimeBounds(codec.NewDecoder(timeBounded), &timeBounds)
	if timeBounded[0]&timeBoundsFlagLowerEnd != 0 && timeBounds.earliest > order.ConvertTimestamp(wallTime.Add(maxLowerEndLead)) {
		return true
	}
	if timeBounds.latest == 0 {
		return false
	}
	return timeBounds.latest < order.ConvertTimestamp(wallTime)
}

// NeedsLatest reports whether the result of a payload depends on the interval's upper end.
func NeedsLatest(payload []byte) bool {
	if decoded, isPiece := decodePiece(payload); isPiece { // Every participant may use this piece's interval.
		payload = decoded.transaction
	}
	if HasTokenFlag(payload) {
		return true
	}
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	return err == nil && x.program.needsLatest()
}

// needsLatest reports whether the program may set a deadline from the present, report the time until one, or
// clear a tombstone that is in the future.
func (p *program) needsLatest() bool {
	for index := 0; p.tokenKey == nil && index < len(p.instructions); index++ {
		i := &p.instructions[index]
		if (hasTrait(i, registry.TraitNeedsTime) || i.HasOption(registry.OptionExpiry)) && !i.HasOption(registry.OptionAbsolute) ||
			i.Opcode == registry.OpcodeClearTombstones && i.HasOption(registry.OptionIfLater) {
			return true
		}
	}
	return p.tokenKey != nil
}
