package scheme

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// newDelegatingScheme returns a scheme of five sites, four of them live, with site 0 as the only origin.
func newDelegatingScheme() Scheme {
	s := Scheme{Name: "test", Live: 0b01111, EarlyVotes: true, CloseSlack: time.Second, RetryLead: time.Minute}
	for site := range 5 {
		s.Roles = append(s.Roles, Role{Requirement: knowledge.Requirement{{Acceptors: 0b00111}}, Offset: time.Duration(site)})
	}
	s.Roles[4].Requirement = nil
	return s
}

func TestValidate(t *testing.T) {
	valid := newDelegatingScheme()
	if err := valid.Validate(); err != nil {
		t.Fatal(err)
	}
	for expected, modifyScheme := range map[string]func(*Scheme){
		"site count 4":                    func(s *Scheme) { s.Roles = s.Roles[:4] },
		"site count 11":                   func(s *Scheme) { s.Roles = make([]Role, 11) },
		"live sites 11 must":              func(s *Scheme) { s.Live = 0b00011 },
		"live sites 100111 must":          func(s *Scheme) { s.Live = 0b100111 },
		"site 4: origin 0 has no":         func(s *Scheme) { s.Live = 0b11111 },
		"site 1: origin 3, alternative 0": func(s *Scheme) { s.Roles[1].Origin = 3 },
		"site 2: participants 10011":      func(s *Scheme) { s.Roles[2].Requirement[0].Acceptors = 0b10011 },
		"site 3: participants 10111":      func(s *Scheme) { s.Roles[3].Requirement[0].Witnesses[4] = 0b00001 },
	} {
		invalid := newDelegatingScheme()
		modifyScheme(&invalid)
		if err := invalid.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestDeriveFallbackSupportsEveryMajority(t *testing.T) {
	original := newDelegatingScheme()
	alternativeCounts := map[int]int{3: 1, 4: 3, 5: 6}
	for live := range knowledge.SiteSet(1 << 5) {
		fallback := original.DeriveFallback(live)
		if err := fallback.Validate(); (err == nil) != (live.Count() >= 3) {
			t.Fatalf("live sites %b: Validate = %v", live, err)
		}
		if fallback.EarlyVotes || fallback.CloseSlack != original.CloseSlack || fallback.RetryLead != original.RetryLead {
			t.Errorf("live sites %b: fallback %+v, expected no early votes and the original timing", live, fallback)
		}
		for site := range live.All() {
			role := fallback.Roles[site]
			if role.Origin != site || role.Offset != original.Roles[site].Offset || len(role.Requirement) != alternativeCounts[live.Count()] {
				t.Errorf("live sites %b: site %d has role %+v", live, site, role)
			}
		}
	}
	if !reflect.DeepEqual(original, newDelegatingScheme()) {
		t.Errorf("DeriveFallback modified its receiver to %+v", original)
	}
}

func TestRobustExclusionRejectsMajorityOfMixedRefuters(t *testing.T) {
	// Site 4 is a blocker, site 2 must know its acceptance, and site 1 has logged that it is a blocker.
	requirement := knowledge.Requirement{{Acceptors: 0b10011, Witnesses: knowledge.Matrix{2: 0b10000}}}
	blocks := knowledge.Matrix{1: 0b10000, 4: 0b10000}
	for _, isRobust := range []bool{false, true} {
		s := Scheme{Roles: make([]Role, 5), RobustExclusion: isRobust}
		if isExcluded := s.IsExcludedByEarlyVotes(requirement, &blocks); isExcluded == isRobust {
			t.Errorf("RobustExclusion %v: excluded = %v, expected %v", isRobust, isExcluded, !isRobust)
		}
	}
}
