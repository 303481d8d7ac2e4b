package synthesis

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// LatencyRow is a cold write latency in milliseconds: its mean by site weight, and its value at each site.
type LatencyRow struct {
	Mean  float64   `json:"mean_ms"`
	Sites []float64 `json:"site_ms"`
}

// SchemeRow is the prediction for one policy.
type SchemeRow struct {
	LatencyRow
	ContendedMean float64 `json:"contended_mean_ms"`
	// Scheme is the name of the built scheme, which differs from the policy's for Auto.
	Scheme string `json:"scheme"`
	// EarlyVotes reports that conflicting writes can collide, which ContendedMean does not include.
	EarlyVotes bool `json:"early_votes"`
}

// Plan compares every policy on one topology. Its JSON form is the output of `onetrip plan --json`.
type Plan struct {
	Floor   LatencyRow           `json:"floor"`
	Schemes map[string]SchemeRow `json:"schemes"`

	siteNames []string
}

// NewPlan builds and predicts the scheme of every policy, with all sites live and no jitter.
func NewPlan(t *topology.Topology, conflictRate float64) (*Plan, error) {
	input := Input{RoundTrips: t.RoundTrips, Weights: t.Weights, Live: knowledge.NewFullSiteSet(len(t.Sites)), ConflictRate: conflictRate}
	plan := &Plan{Schemes: make(map[string]SchemeRow), siteNames: t.Sites}
	for _, name := range Names {
		built, err := Build(name, input)
		if err != nil {
			return nil, err
		}
		prediction := Predict(&built, input)
		plan.Schemes[name] = SchemeRow{
			LatencyRow:    newLatencyRow(prediction.Mean, prediction.SiteLatencies),
			ContendedMean: convertToMilliseconds(prediction.ContendedMean),
			Scheme:        built.Name,
			EarlyVotes:    built.EarlyVotes,
		}
	}
	m := newModel(input)
	plan.Floor = newLatencyRow(m.weights.getMean(&m.floors), m.floors[:m.siteCount])
	return plan, nil
}

func newLatencyRow(mean time.Duration, latencies []time.Duration) LatencyRow {
	row := LatencyRow{Mean: convertToMilliseconds(mean)}
	for _, latency := range latencies {
		row.Sites = append(row.Sites, convertToMilliseconds(latency))
	}
	return row
}

// convertToMilliseconds rounds duration to microseconds.
func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(time.Microsecond).Microseconds()) / 1000
}

// WriteTable writes the plan as an aligned table with a legend.
func (p *Plan) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Predicted write latency in ms, with no processing time.\n\nscheme\tmean\tfloors\tcontended\t%s\n",
		strings.Join(p.siteNames, "\t"))
	p.writeRow(table, "(floor)", p.Floor, "-")
	for _, name := range Names {
		row := p.Schemes[name]
		contended := fmt.Sprintf("%5.1f", row.ContendedMean)
		if row.EarlyVotes {
			contended += " *"
		}
		p.writeRow(table, name, row.LatencyRow, contended)
	}
	fmt.Fprintf(table, "\nauto chooses %s.\n", p.Schemes[Auto].Scheme)
	fmt.Fprintln(table, "contended: the mean on a key that every site writes. The other columns have no conflicts.")
	fmt.Fprintf(table, "*: until a key is seen as contended, writes can collide, and then take about %d floors.\n", collisionFloors)
	return table.Flush()
}

func (p *Plan) writeRow(table io.Writer, label string, row LatencyRow, contended string) {
	floors := "-"
	if p.Floor.Mean > 0 {
		floors = fmt.Sprintf("%.2f", row.Mean/p.Floor.Mean)
	}
	fmt.Fprintf(table, "%s\t%5.1f\t%s\t%s", label, row.Mean, floors, contended)
	for _, latency := range row.Sites {
		fmt.Fprintf(table, "\t%5.1f", latency)
	}
	fmt.Fprintln(table)
}
