package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/vurelia/onetrip/internal/admin/health"
)

// StopCheckPath is the path of the route that takes a StopCheckRequest and returns a StopCheck.
const StopCheckPath = "/safe-to-stop"

// StopCheckRequest names the nodes that would stop together. It defaults to the answering node.
type StopCheckRequest struct {
	Nodes []string `json:"nodes"`
}

// StopCheck describes what would remain of each partition that has a replica on Nodes, or of all if none has.
type StopCheck struct {
	Nodes      []string                 `json:"nodes"`
	Partitions []health.PartitionMargin `json:"partitions"`
	// CanMoveReplicas is set if a site of Nodes has a further node, to which a reconfiguration may be moving their replicas.
	CanMoveReplicas bool `json:"can_move_replicas,omitempty"`
}

// CheckStop asks what would remain if nodes stopped.
func (c Client) CheckStop(ctx context.Context, nodes ...string) (*StopCheck, error) {
	var check StopCheck
	return &check, c.callWithTimeout(ctx, http.MethodPost, StopCheckPath, StopCheckRequest{nodes}, &check)
}

// Check returns an error for each partition whose margin is below minMargin.
func (s *StopCheck) Check(minMargin int) error {
	if len(s.Partitions) == 0 {
		return fmt.Errorf("not safe to stop %s: the check covered no partition", strings.Join(s.Nodes, ", "))
	}
	var errs []error
	for _, p := range s.Partitions {
		if p.Margin < minMargin && p.HasCutLinks {
			errs = append(errs, fmt.Errorf("not safe to stop %s: cut links among the %d caught-up voters of partition %d leave a margin of %d, and it needs %d",
				strings.Join(s.Nodes, ", "), len(p.Voters), p.ID, p.Margin, minMargin))
		} else if p.Margin < minMargin {
			errs = append(errs, fmt.Errorf("not safe to stop %s: partition %d would have %d caught-up voters, and needs %d",
				strings.Join(s.Nodes, ", "), p.ID, len(p.Voters), len(p.Voters)-p.Margin+minMargin))
		}
	}
	if len(errs) > 0 && !s.CanReachMargin(minMargin) {
		errs = append(errs, fmt.Errorf("the margin cannot reach %d: it is %d if all other replicas vote", minMargin, s.ComputeMaxMargin()))
	}
	return errors.Join(errs...)
}

// CanReachMargin reports whether a later check may have minMargin without an added node.
func (s *StopCheck) CanReachMargin(minMargin int) bool {
	return s.CanMoveReplicas || minMargin <= s.ComputeMaxMargin()
}

// ComputeMaxMargin returns the least margin of the partitions without cut links, once all their remaining replicas vote.
func (s *StopCheck) ComputeMaxMargin() int {
	margin := math.MaxInt
	for _, p := range s.Partitions {
		if !p.HasCutLinks {
			margin = min(margin, p.Margin+len(p.Unusable))
		}
	}
	return margin
}

// WriteTable writes the check as aligned text.
func (s *StopCheck) WriteTable(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Without %s:\n\nPartition\tCaught-up voters\tMargin\tNot counted\n", strings.Join(s.Nodes, ", "))
	for _, p := range s.Partitions {
		fmt.Fprintf(&text, "%d\t%d\t%d\t%s\n", p.ID, len(p.Voters), p.Margin, p.DescribeUnusable())
	}
	return writeAligned(output, text.String())
}
