package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// bootID identifies one run of a process, and with it the origin of its monotonic clock.
type bootID uint64

// reading is a simultaneous reading of a node's clocks.
type reading struct {
	monotonic time.Duration
	wall      order.Timestamp
	// suspendedTime is how long the system reports that monotonic has stood still. Only the holdover needs it.
	suspendedTime time.Duration
}

func (r reading) getWallOffset() time.Duration { return time.Duration(r.wall) - r.monotonic }

type probe struct {
	boot     bootID
	sendTime reading
	// protocolTime is as of sendTime, or zero until the sender's protocol clock runs.
	protocolTime order.Timestamp
	legacyDelay  time.Duration
	// acceptance and compensation are those of the sender's stepState, and have been subtracted from sendTime.wall.
	acceptance   Acceptance
	compensation time.Duration
	// boundLead is how far the sender's stored bound is ahead of sendTime.wall if it refutes that, and otherwise zero.
	boundLead time.Duration
	// needsReply asks for a probe in return at once, since the sender needs a new sample.
	needsReply bool
	// holdover has offsets from sendTime.wall.
	holdover holdover
	// isReceiverWrong is the sender's peerState.isWrong. During a pending step it is also set for a receiver without a holdover.
	isReceiverWrong bool

	// The last probe from the receiver had echoedBoot and echoedTime, and arrived holdDuration ago.
	echoedBoot   bootID
	echoedTime   time.Duration
	holdDuration time.Duration

	// delays is the sender's row of the delay matrix.
	delays delayRow
	// heardSites are those whose probes the sender has received within observationLifetime.
	heardSites knowledge.SiteSet
}

func serializeProbe(c *codec.Coder, clusterVersion formats.Cluster, p *probe) {
	formats.Probe.Serialize(c, clusterVersion)
	codec.Fixed(c, &p.boot)
	codec.Signed(c, &p.sendTime.monotonic, 0)
	codec.Signed(c, &p.sendTime.wall, 0)
	codec.Signed(c, &p.protocolTime, p.sendTime.wall)
	codec.Signed(c, &p.legacyDelay, 0)
	serializeAcceptance(c, &p.acceptance)
	codec.Signed(c, &p.compensation, 0)
	codec.Signed(c, &p.boundLead, 0)
	codec.Bool(c, &p.needsReply)
	serializeHoldover(c, &p.holdover)
	codec.Bool(c, &p.isReceiverWrong)
	codec.Fixed(c, &p.echoedBoot)
	codec.Signed(c, &p.echoedTime, 0)
	codec.Signed(c, &p.holdDuration, 0)
	codec.Unsigned(c, &p.heardSites)
	for site := range knowledge.MaxSites {
		delay := &p.delays[site]
		codec.Signed(c, &delay.roundTrip, 0)
		codec.Signed(c, &delay.jitter, 0)
		if delay.roundTrip < 0 || delay.jitter < 0 {
			c.Fail("negative round trip %v or jitter %v", delay.roundTrip, delay.jitter)
		}
	}
}
