package workload

import (
	"math/rand/v2"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Class groups the operations that have their own arrival rate.
type Class uint8

// The classes of operation.
const (
	ClassColdRead Class = iota
	ClassColdWrite
	ClassHotRead
	ClassHotWrite
	ClassStaleRead
	ClassCount
)

// GetClass returns the class of the kind.
func (k Kind) GetClass() Class {
	if k == KindGetSeatMap {
		return ClassStaleRead
	}
	class := ClassColdRead
	if k.GetSpace() == SpaceStock {
		class = ClassHotRead
	}
	if k.IsWrite() {
		class++
	}
	return class
}

// Rates holds operations per second for each class.
type Rates [ClassCount]float64

// GetRates returns a site's rates when the hot load has reached the fraction ramp of its share.
func (w *Workload) GetRates(site knowledge.Site, ramp float64) Rates {
	coldWeight := w.Topology.Weights[site] / sumWeights(w.Topology.Weights)
	hotWeight := w.Hot.SiteWeights[site] / sumWeights(w.Hot.SiteWeights)
	rates := Rates{
		ClassColdRead:  w.ReadsPerSecond * (1 - ramp*w.Hot.ReadShare) * coldWeight,
		ClassColdWrite: w.WritesPerSecond * (1 - ramp*w.Hot.WriteShare) * coldWeight,
		ClassHotRead:   w.ReadsPerSecond * ramp * w.Hot.ReadShare * hotWeight,
		ClassHotWrite:  w.WritesPerSecond * ramp * w.Hot.WriteShare * hotWeight,
	}
	if w.Booking != nil {
		rates[ClassStaleRead] = w.Booking.SeatMapsPerSecond * ramp * hotWeight
	}
	return rates
}

// GetHottestKey returns the most popular stock key, or 0 if there are no stock keys.
func (w *Workload) GetHottestKey() KeyIndex {
	distribution := w.newHotDistribution()
	return distribution.getKey(0)
}

// ListHotKeys returns the stock keys whose rank is a multiple of stride, the most popular first.
func (w *Workload) ListHotKeys(stride int) []KeyIndex {
	distribution := w.newHotDistribution()
	var keys []KeyIndex
	for rank := 0; rank < w.Hot.KeyCount; rank += stride {
		keys = append(keys, distribution.getKey(uint64(rank)))
	}
	return keys
}

// ListBusiestKeys returns the rankCount most popular ordinary keys of the global distribution and of
// each site's home range. A key may occur twice.
func (w *Workload) ListBusiestKeys(rankCount int) []KeyIndex {
	distributions := []zipf{newZipf(0, w.KeyCount, w.ZipfTheta)}
	for site := range w.Topology.Sites {
		distributions = append(distributions, w.newHomeDistribution(knowledge.Site(site)))
	}
	var keys []KeyIndex
	for _, distribution := range distributions {
		for rank := range min(uint64(rankCount), distribution.count) {
			keys = append(keys, distribution.getKey(rank))
		}
	}
	return keys
}

func (w *Workload) newHotDistribution() zipf {
	return newZipf(0, max(w.Hot.KeyCount, 1), w.Hot.ZipfTheta)
}

func (w *Workload) newHomeDistribution(site knowledge.Site) zipf {
	siteCount := len(w.Topology.Sites)
	first, end := w.KeyCount*int(site)/siteCount, w.KeyCount*(int(site)+1)/siteCount
	return newZipf(first, max(end-first, 1), w.ZipfTheta)
}

// Generator produces the operations of one site as a Poisson process. It does not allocate.
type Generator struct {
	workload                 *Workload
	random                   *rand.Rand
	global, home, hot        zipf
	initialRates, finalRates Rates
	peakRate                 float64
	phases                   []phase // the current one and those after it
	writeMix, readMix        kindMix
	seconds                  float64 // arrival time of the last operation
}

// NewGenerator returns the generator of site. Equal arguments give equal operations.
func NewGenerator(workload *Workload, site knowledge.Site, seed uint64) *Generator {
	generator := &Generator{
		workload:     workload,
		random:       rand.New(rand.NewPCG(seed, uint64(site))),
		global:       newZipf(0, workload.KeyCount, workload.ZipfTheta),
		home:         workload.newHomeDistribution(site),
		hot:          workload.newHotDistribution(),
		initialRates: workload.GetRates(site, 0),
		finalRates:   workload.GetRates(site, 1),
		phases:       workload.listPhases(),
		writeMix:     newKindMix(workload.WriteMix, writeMixKinds),
	}
	generator.peakRate = max(sumWeights(generator.initialRates[:]), sumWeights(generator.finalRates[:]))
	if booking := workload.Booking; booking != nil {
		generator.writeMix, generator.readMix = newKindMix(booking.WriteMix, bookingWriteKinds), newKindMix(booking.ReadMix, bookingReadKinds)
	}
	return generator
}

// GenerateOperation returns the next operation, or false once the workload's duration has passed.
func (g *Generator) GenerateOperation() (Operation, bool) {
	for g.peakRate > 0 && len(g.phases) > 0 {
		g.seconds += g.random.ExpFloat64() / (g.peakRate * g.phases[0].factor)
		if g.seconds >= g.phases[0].endSeconds {
			// A Poisson process has no memory, so it restarts at the boundary.
			g.seconds, g.phases = g.phases[0].endSeconds, g.phases[1:]
			continue
		}
		// Thinning: arrivals come at the peak rate, and those above the current rate are discarded.
		ramp, draw := g.getRamp(), g.random.Float64()*g.peakRate
		for class := range ClassCount {
			if draw -= g.initialRates[class] + ramp*(g.finalRates[class]-g.initialRates[class]); draw < 0 {
				return g.drawOperation(class), true
			}
		}
	}
	return Operation{}, false
}

func (g *Generator) getRamp() float64 {
	elapsed := g.seconds - g.workload.Hot.StartSeconds
	if elapsed >= g.workload.Hot.RampSeconds {
		return 1
	}
	if elapsed <= 0 {
		return 0
	}
	return elapsed / g.workload.Hot.RampSeconds
}

func (g *Generator) drawOperation(class Class) Operation {
	if g.workload.Booking != nil {
		return g.drawBookingOperation(class)
	}
	operation := Operation{Due: convertSeconds(g.seconds), Amount: 1}
	distribution := &g.hot
	switch class {
	case ClassHotWrite:
		operation.Kind, operation.Amount = KindTakeStock, uint8(1+g.random.IntN(MaxAmount))
	case ClassHotRead:
		operation.Kind = KindGetStock
	default:
		operation.Kind = g.writeMix.drawKind(g.random)
		if class == ClassColdRead {
			// Reads visit registers and counters in the same proportion as writes.
			operation.Kind = operation.Kind.GetSpace().GetReadKind()
		}
		if distribution = &g.global; g.random.Float64() < g.workload.HomeAffinity {
			distribution = &g.home
		}
	}
	operation.Key = distribution.drawKey(g.random)
	return operation
}

func (g *Generator) drawBookingOperation(class Class) Operation {
	operation := Operation{Due: convertSeconds(g.seconds)}
	switch class {
	case ClassColdWrite:
		operation.Kind = KindSetIfAbsent
	case ClassColdRead:
		operation.Kind, operation.Key = KindGet, KeyIndex(g.global.drawRank(g.random))
	case ClassHotWrite:
		operation.Kind, operation.Key, operation.Amount = g.writeMix.drawKind(g.random), g.hot.drawKey(g.random), uint8(1+g.random.IntN(MaxAmount))
	case ClassHotRead:
		operation.Kind, operation.Key = g.readMix.drawKind(g.random), g.hot.drawKey(g.random)
	default:
		operation.Kind, operation.Key = KindGetSeatMap, g.hot.drawKey(g.random)
	}
	return operation
}
