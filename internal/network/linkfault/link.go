package linkfault

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// packetSize is the TCP payload of a 1500-byte packet with timestamps.
const packetSize = 1448

// Link is the injected condition of one direction of a link. The zero Link has no effect.
type Link struct {
	Delay     time.Duration
	MaxJitter time.Duration
	// LossRate is the probability that one packet is lost.
	LossRate float64
	IsCut    bool
}

// SampleDelay returns the one-way delay of a frame of frameSize bytes. If one of its packets is
// lost, the frame waits a round trip for the retransmission, as after a TCP fast retransmit.
func (l Link) SampleDelay(frameSize int) time.Duration {
	delay := l.Delay
	if l.MaxJitter > 0 {
		delay += rand.N(l.MaxJitter)
	}
	if l.LossRate > 0 {
		packetCount := (frameSize + packetSize - 1) / packetSize
		if rand.Float64() >= math.Pow(1-l.LossRate, float64(packetCount)) {
			delay += 2 * l.Delay
		}
	}
	return delay
}

// GetLink returns the condition of the traffic from one site to another.
func (s *State) GetLink(from, to knowledge.Site) Link {
	if from == to {
		return Link{}
	}
	factor := 1.0
	fromFactor, isFromScaled := s.ScaleFactors[from]
	toFactor, isToScaled := s.ScaleFactors[to]
	if isFromScaled || isToScaled {
		factor = max(fromFactor, toFactor)
	}
	lossRate := max(s.LossPercents[from], s.LossPercents[to]) / 100
	return Link{
		Delay:     convertMilliseconds(s.RoundTripMilliseconds[from][to] * factor / 2),
		MaxJitter: convertMilliseconds(max(s.JitterMilliseconds[from], s.JitterMilliseconds[to])),
		LossRate:  lossRate,
		IsCut:     lossRate == 1 || slices.Contains(s.Cuts, Cut{From: from, To: to}),
	}
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
