package health

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func TestMarginCountsOnlyVotersThatReachAMajority(t *testing.T) {
	// Site 4 of 5 would stop.
	for name, testCase := range map[string]struct {
		states         [4]VoterState
		expectedMargin int
	}{
		"healthy":              {[4]VoterState{{Connected: 0b11111}, {Connected: 0b11111}, {Connected: 0b11111}, {Connected: 0b11111}}, 1},
		"one behind":           {[4]VoterState{{UnusableReason: "is behind", Connected: 0b11111}, {Connected: 0b11111}, {Connected: 0b11111}, {Connected: 0b11111}}, 0},
		"two down":             {[4]VoterState{{UnusableReason: "is down"}, {UnusableReason: "is down"}, {Connected: 0b11100}, {Connected: 0b11100}}, -1},
		"one cut link":         {[4]VoterState{{Connected: 0b11101}, {Connected: 0b11110}, {Connected: 0b11111}, {Connected: 0b11111}}, 0},
		"a ring":               {[4]VoterState{{Connected: 0b11011}, {Connected: 0b10111}, {Connected: 0b11110}, {Connected: 0b11101}}, -1},
		"only it joins halves": {[4]VoterState{{Connected: 0b10011}, {Connected: 0b10011}, {Connected: 0b11100}, {Connected: 0b11100}}, -3},
	} {
		var replicas []Voter
		for site, state := range testCase.states {
			replicas = append(replicas, Voter{VoterState: state, Site: knowledge.Site(site)})
		}
		if margin := ComputeMargin(0, replicas, 3); margin.Margin != testCase.expectedMargin || len(margin.Voters)+len(margin.Unusable) != 4 {
			t.Errorf("%s: the result is %+v, expected a margin of %d", name, margin, testCase.expectedMargin)
		}
	}
}
