package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Two sites write one key each, while every site reads both. history.checkSnapshot checks each reply.
func TestReadsOfTwoKeysAgreeOnOrderOfIndependentWrites(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, preset := range synthesis.Names {
		s := script{NewCluster(Options{RoundTrips: GetRing7().RoundTrips, Limits: replica.NewLimits(5 * time.Millisecond), KeyCount: 2}), t}
		testutil.RequireNoError(t, s.Bootstrap(BuildPreset(preset, ringSiteCount, s.GetSites())))
		s.runFor(time.Second)
		for site := range ringSiteCount {
			operations := []*Operation{s.nodes[site].Submit(Command{Keys: []Key{0}}), s.nodes[(site+4)%ringSiteCount].Submit(Command{Keys: []Key{1}})}
			for range 10 {
				for _, n := range s.nodes {
					operations = append(operations, n.Submit(Command{Keys: []Key{0, 1}, IsRead: true}))
				}
				s.runFor(15 * time.Millisecond)
			}
			s.requireExecuted(operations...)
		}
	}
}
