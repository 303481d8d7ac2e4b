package health

import (
	"errors"
	"fmt"
	"slices"
)

// Readiness is what decides whether a node should get clients.
type Readiness struct {
	// IsMember is set if an initialized cluster has the node, and the node is not leaving.
	IsMember   bool
	IsDraining bool
	// StoppedPartitions have an active replica on the node that does not serve.
	StoppedPartitions []int
	// HasServingRoute is set if the node has a route to a serving replica.
	HasServingRoute bool
	// IsRestoring is set if a replica on the node refuses clients for a restore.
	IsRestoring bool
}

// ErrRestoring is the result of CheckReadiness for a node that is otherwise ready.
var ErrRestoring = errors.New("clients are refused until the restore has finished")

// CheckReadiness returns why the node is not ready, or nil. /readyz needs no login, so the error names no site or node.
func CheckReadiness(r Readiness) error {
	switch {
	case r.IsDraining:
		return errors.New("this node is stopping")
	case !r.IsMember:
		return errors.New("this node is leaving, or is not a member of an initialized cluster")
	case len(r.StoppedPartitions) > 0:
		return fmt.Errorf("partition %d of this node is not serving", slices.Min(r.StoppedPartitions))
	case !r.HasServingRoute:
		return errors.New("this node reaches no serving replica")
	case r.IsRestoring:
		return ErrRestoring
	}
	return nil
}
