package synthesis

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// Spread is the course of one site's write without conflicts, in the model of Predict. All times are
// in milliseconds since the client's request.
type Spread struct {
	Site   knowledge.Site `json:"site"`
	Origin knowledge.Site `json:"origin"`
	// AlternativeCount is the number of sets that commit the write. Steps describes the fastest.
	AlternativeCount int     `json:"alternative_count"`
	Floor            float64 `json:"floor_ms"`
	// Commit is when Site knows of the commit, and Answer when it has also ruled out every stream.
	Commit float64 `json:"commit_ms"`
	Answer float64 `json:"answer_ms"`
	// ContendedAnswer is the latency on a key that every site writes.
	ContendedAnswer float64      `json:"contended_answer_ms"`
	Steps           []SpreadStep `json:"steps"`
}

// SpreadStep is the part of one live site in a Spread.
type SpreadStep struct {
	Site       knowledge.Site `json:"site"`
	IsAcceptor bool           `json:"is_acceptor"`
	// Arrival is when the proposal reaches this site, and Vote when its acceptance reaches the client's.
	Arrival float64 `json:"arrival_ms"`
	Vote    float64 `json:"vote_ms"`
	// Witnessed lists the acceptors whose acceptance this site must log, and Confirmation is when the
	// client's site knows that it has.
	Witnessed    []int   `json:"witnessed"`
	Confirmation float64 `json:"confirmation_ms"`
	// Close is when the client's site has ruled out an earlier conflicting write from this site.
	Close float64 `json:"close_ms"`
}

// GetFloor returns the round trip from site, which must be live in input, to its nearest live majority.
func GetFloor(input Input, site knowledge.Site) time.Duration { return newModel(input).floors[site] }

// TraceWrites returns the Spread of each live site of s. Its arguments are those of Predict.
func TraceWrites(s *scheme.Scheme, input Input) []Spread {
	input.Live = s.Live
	m := newModel(input)
	cold, contended := m.getLatencies(s)
	var spreads []Spread
	for site := range s.Live.All() {
		spread := m.traceWrite(s, site)
		spread.Answer, spread.ContendedAnswer = convertToMilliseconds(cold[site]), convertToMilliseconds(contended[site])
		spreads = append(spreads, spread)
	}
	return spreads
}

func (m *model) traceWrite(s *scheme.Scheme, site knowledge.Site) Spread {
	role, arrivals := &s.Roles[site], m.getArrivalTimes(s, site)
	// getKnownTime returns when site knows all facts of alternative.
	getKnownTime := func(alternative knowledge.Alternative) float64 {
		delay := m.getCommitDelay(&scheme.Role{Origin: role.Origin, Requirement: knowledge.Requirement{alternative}}, site)
		return convertToMilliseconds(arrivals[role.Origin] + delay)
	}
	fastest := slices.MinFunc(role.Requirement, func(a, b knowledge.Alternative) int { return cmp.Compare(getKnownTime(a), getKnownTime(b)) })
	spread := Spread{
		Site: site, Origin: role.Origin, AlternativeCount: len(role.Requirement),
		Floor: convertToMilliseconds(m.floors[site]), Commit: getKnownTime(fastest),
	}
	for other := range s.Live.All() {
		closeTimes, _ := m.getCloseTimes(s, role, &s.Roles[other], &arrivals)
		step := SpreadStep{
			Site:       other,
			IsAcceptor: fastest.Acceptors.Has(other),
			Arrival:    convertToMilliseconds(arrivals[other]),
			Vote:       getKnownTime(knowledge.Alternative{Acceptors: knowledge.NewSiteSet(other)}),
			Witnessed:  []int{},
			Close:      convertToMilliseconds(m.getRuleOutTime(s, &s.Roles[other], &closeTimes, site, 0)),
		}
		if subjects := fastest.Witnesses[other]; subjects != 0 {
			var confirmation knowledge.Alternative
			confirmation.Witnesses[other] = subjects
			step.Confirmation = getKnownTime(confirmation)
			for subject := range subjects.All() {
				step.Witnessed = append(step.Witnessed, int(subject))
			}
		}
		spread.Steps = append(spread.Steps, step)
	}
	return spread
}
