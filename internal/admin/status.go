package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"text/tabwriter"

	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
)

// HealthPath is the path of the route that calls every node, and returns a health.Cluster.
const HealthPath = "/health"

// Status describes a cluster as one node sees it.
type Status struct {
	Cluster string   `json:"cluster"`
	Node    string   `json:"node"`
	Site    string   `json:"site"`
	IsReady bool     `json:"ready"`
	Sites   []string `json:"sites"`
	// RoundTrips are measured, in milliseconds, with 0 for a link that is cut or unknown.
	RoundTrips [][]float64       `json:"rtt_ms"`
	Partitions []PartitionStatus `json:"partitions"`
	// Version is that of Node's binary.
	Version version.Build `json:"version"`
	// ClusterVersion is zero until Node has a membership.
	ClusterVersion formats.Cluster `json:"cluster_version"`
	// Health is set only by Client.GetStatusWithHealth, since it waits for nodes that do not answer.
	Health *health.Cluster `json:"health,omitempty"`
}

// GetStatusWithHealth is GetStatus with the document of HealthPath added.
func (c Client) GetStatusWithHealth(ctx context.Context) (Status, error) {
	status, err := c.GetStatus(ctx)
	if err == nil {
		err = c.callWithTimeout(ctx, http.MethodGet, HealthPath, nil, &status.Health)
	}
	return status, err
}

// PartitionStatus describes a partition as the replica on Node sees it.
type PartitionStatus struct {
	ID        int         `json:"id"`
	Epoch     order.Epoch `json:"epoch"`
	Scheme    string      `json:"scheme"`
	LiveSites []string    `json:"live_sites"`
	Policy    string      `json:"policy"`
	Reason    string      `json:"reason"`
	// Coordinator is the site that runs the background jobs.
	Coordinator string `json:"coordinator"`
	// IsFallback is set while an any-majority scheme is the fallback after a change of the live sites, or a cut to a delegate.
	IsFallback   bool    `json:"fallback"`
	Node         string  `json:"node"`
	IsServing    bool    `json:"serving"`
	ConflictRate float64 `json:"conflict_rate"`
	// The mean write latencies at Node's site, in milliseconds. MeasuredLatency is 0 without recent writes.
	PredictedLatency float64          `json:"predicted_ms"`
	MeasuredLatency  float64          `json:"measured_ms"`
	Comparison       ComparisonStatus `json:"comparison,omitzero"`
	Error            string           `json:"error,omitempty"`
	// ProtocolTime is Node's protocol clock, which only the nodes with a partition in common share.
	ProtocolTime order.Timestamp `json:"protocol_time,omitempty"`
	// PendingClockStep is zero unless absolute deadlines are refused.
	PendingClockStep ClockStep `json:"pending_clock_step_ms,omitempty"`
	// HasLocalReads is set if the epoch is leased, and Node trusts its clock.
	HasLocalReads bool `json:"local_reads,omitempty"`
}

// describeFailure returns "" for a partition that serves clients, and whose replicas agree.
func (p *PartitionStatus) describeFailure() string {
	switch {
	case len(p.Comparison.DifferingSites) > 0:
		return "THE DATA DIFFERS at " + strings.Join(p.Comparison.DifferingSites, ", ")
	case !p.IsServing:
		return cmp.Or(p.Error, "no replica is serving")
	}
	return p.Error
}

// Check returns an error for each partition that is not known to serve clients, or whose replicas differ.
func (s *Status) Check() error {
	var errs []error
	for _, p := range s.Partitions {
		if failure := p.describeFailure(); failure != "" {
			errs = append(errs, fmt.Errorf("partition %d: %s", p.ID, failure))
		}
	}
	if s.Health != nil { // It has every node's reports, while a replica forgets its comparison at a restart.
		for _, condition := range s.Health.Conditions {
			if condition.Kind == health.KindReplicasDiffer || condition.Kind == health.KindHalted {
				errs = append(errs, errors.New(condition.Summary))
			}
		}
	}
	return errors.Join(errs...)
}

// WriteTable writes the status as aligned text.
func (s *Status) WriteTable(output io.Writer) error {
	var text strings.Builder
	readiness := "ready"
	if !s.IsReady {
		readiness = "not ready"
	}
	fmt.Fprintf(&text, "Cluster %s, node %s: %s\n%s; the cluster version is %d\n\n", s.Cluster, s.Node, readiness, s.Version, s.ClusterVersion)
	if s.Health != nil {
		text.WriteString(s.Health.FormatText() + "\n")
	}
	fmt.Fprintf(&text, "Round trip (ms)\t%s\n", strings.Join(s.Sites, "\t"))
	for index, row := range s.RoundTrips {
		text.WriteString(s.Sites[index])
		for _, roundTrip := range row {
			text.WriteString("\t" + formatMilliseconds(roundTrip))
		}
		text.WriteString("\n")
	}
	text.WriteString("\nPartition\tNode\tEpoch\tPolicy\tScheme\tLive sites\tPredicted (ms)\tMeasured (ms)\tReason\n")
	for _, p := range s.Partitions {
		reason := cmp.Or(p.describeFailure(), p.Reason)
		if p.HasLocalReads {
			p.Scheme += ", local reads"
		}
		fmt.Fprintf(&text, "%d\t%s\t%d\t%s\t%s\t%d of %d\t%s\t%s\t%s\n", p.ID, p.Node, p.Epoch, p.Policy, p.Scheme,
			len(p.LiveSites), len(s.Sites), formatMilliseconds(p.PredictedLatency), formatMilliseconds(p.MeasuredLatency), reason)
	}
	return writeAligned(output, text.String())
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", milliseconds)
}

func writeAligned(output io.Writer, text string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}
