// Package replicaset opens, runs and removes the replicas that a membership places on a node, and carries their
// messages and snapshots.
package replicaset

import (
	"fmt"
	"log/slog"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/metrics"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

// ErrStopping refuses a change once HasStopped is true.
var ErrStopping = fmt.Errorf("%w: the node is stopping", admin.ErrUnavailable)

// Dependencies are the parts of a node that the Set uses.
type Dependencies struct {
	WrapMachine func(replica.StateMachine) replica.StateMachine
	Self        config.NodeID
	Logger      *slog.Logger
	Transport   *transport.Transport
	Monitor     *clock.Monitor
	// ReadClockBounds is that of partition.Options.
	ReadClockBounds func() (earliest, latest order.Timestamp)
	Router          *router.Router
	Storage         *datadir.Directory
	Metrics         *metrics.Registry
	Views           *view.Holder
	Calls           *rpc.Endpoint
	// RequestMembership reports a peer that has shown a newer membership. It must not block.
	RequestMembership func(peer config.NodeID)
	// ReportFailure ends the node.
	ReportFailure func(err error)
}

// Set runs the replicas of one node.
type Set struct {
	Dependencies
	// replicasOpened is closed when OpenReplicas returns. Until then only that uses the partitions of Storage, and the view has no replica.
	replicasOpened chan struct{}
	stopped        stoppedSnapshots
	// viewMutex serializes changes of the view, and guards isStopped, malformedStores and the partitions of Storage.
	viewMutex timer.Mutex
	isStopped bool
	// malformedStores has the error of each store that BuildView could neither open nor replace.
	malformedStores map[placement.PartitionID]error
}

// New returns the Set of a node, and registers its call methods.
func New(dependencies Dependencies) *Set {
	s := &Set{Dependencies: dependencies, malformedStores: map[placement.PartitionID]error{}}
	s.replicasOpened, s.stopped.snapshots = make(chan struct{}), map[placement.PartitionID]*stoppedSnapshot{}
	s.registerMethods()
	return s
}

// LockView excludes changes of the view, and other users of the partitions in the data directory.
func (s *Set) LockView() { s.viewMutex.Lock() }

// UnlockView ends LockView.
func (s *Set) UnlockView() { s.viewMutex.Unlock() }

// HasStopped reports whether the view can no longer change. The caller holds the lock of LockView.
func (s *Set) HasStopped() bool { return s.isStopped }

// WaitUntilOpened returns once OpenReplicas has returned.
func (s *Set) WaitUntilOpened() { <-s.replicasOpened }

// StopOnError ends the node unless err is nil, and returns err. The caller holds the lock of LockView.
func (s *Set) StopOnError(err error) error {
	if err != nil {
		s.isStopped = true
		s.ReportFailure(err)
	}
	return err
}

// Close ends all changes of the view, and closes the replicas.
func (s *Set) Close() error {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.isStopped = true
	return view.CloseReplicas(s.Views.Load().Replicas)
}

// IsOpeningReplicas is true until OpenReplicas returns.
func (s *Set) IsOpeningReplicas() bool {
	select {
	case <-s.replicasOpened:
		return false
	default:
		return true
	}
}

// MayBeCopy reports whether the data directory is a copy that has not caught up. It is also true until the log is open.
func (s *Set) MayBeCopy() bool { return s.IsOpeningReplicas() || s.Storage.Log.IsCopy() }
