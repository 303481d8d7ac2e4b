package mixedload

import (
	"math/rand/v2"
	"slices"
	"time"
)

type operationKind int

const (
	kindSingleObject operationKind = iota
	kindSeveralObjects
	kindMultiGet
	kindLargeHash
	kindBooking
	kindBoundary
	operationKindCount
)

// Mix has the proportions of a load. They differ widely between seeds, because some bugs need one feature to be frequent, and others one to be absent.
type Mix struct {
	// Kinds has each kind of operation as often as its weight.
	Kinds []operationKind
	// HotTagCount is the number of tags from which a pipeline draws its objects.
	HotTagCount                 int
	MaxPipelineLength           int
	ScriptPercent, TokenPercent int
	// PublishPercent is the share of the writes of counters that publish a message.
	PublishPercent int
	// UnlistedKeyPercent is the share of the keys of a new script for which it lists only the slot.
	UnlistedKeyPercent int
	// SingleSlotDuration is the start of the load in which only an MGET of counters names several slots.
	SingleSlotDuration time.Duration
}

func drawMix(random *rand.Rand) Mix {
	mix := Mix{
		Kinds: []operationKind{kindSingleObject}, HotTagCount: drawElement(random, 4, tagCount), MaxPipelineLength: drawElement(random, 8, 16, 48),
		ScriptPercent: drawElement(random, 0, 25, 70), TokenPercent: drawElement(random, 10, 50), SingleSlotDuration: drawElement(random, 0, 0, 10*time.Second),
		PublishPercent: 40,
	}
	for kind := range operationKindCount {
		mix.Kinds = append(mix.Kinds, slices.Repeat([]operationKind{kind}, drawElement(random, 0, 1, 1, 1, 6))...)
	}
	return mix
}
