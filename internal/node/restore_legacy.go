package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// Release 358d835 had no restore phase. So the replicas in one of its data directories serve no client until
// the node has once read the restore's job, and has raised the phase if that is unfinished. A node that joins
// a cluster with an empty disk waits too, unless a peer has finished that check.

const (
	methodIsRestoreChecked method = "is-restore-checked"

	legacyRestorePollInterval  = 100 * time.Millisecond
	restoreMarkerFormatVersion = 1
	// restoreCheckedMarker takes precedence over restoreUncheckedMarker.
	restoreCheckedMarker, restoreUncheckedMarker = "restore-checked", "restore-unchecked"
)

// setUpLegacyRestore precedes the opening of the replicas. Every node writes restoreCheckedMarker, because a new one
// can later get a clock file from its peers.
func (s *dataServer) setUpLegacyRestore() {
	n := s.node
	addMethod(n, methodIsRestoreChecked, func(context.Context, struct{}) (bool, error) {
		return n.getMembership().Version > 0 && !n.isRestoreUnchecked.Load(), nil
	})
	if n.hasRestoreMarker(restoreCheckedMarker) {
		return
	}
	_, err := n.host.getFileSystem().Stat(n.getLegacyClockPath())
	hasClockFile := !errors.Is(err, fs.ErrNotExist)
	n.isRestoreUnchecked.Store(hasClockFile || n.hasRestoreMarker(restoreUncheckedMarker))
	n.addTask(func(ctx context.Context) {
		isChecked := func() (bool, error) {
			if n.getMembership().Version == 0 {
				return false, nil
			}
			return !n.isRestoreUnchecked.Load() || s.refuseClientsIfRestoring(ctx) == nil || !hasClockFile && n.hasCheckedPeer(ctx), nil
		}
		if isStopped := timer.PollUntil(ctx, legacyRestorePollInterval, isChecked) != nil; isStopped {
			return
		}
		if err := n.writeRestoreMarker(restoreCheckedMarker); err != nil {
			n.reportFailure(err)
		}
		n.isRestoreUnchecked.Store(false)
	})
}

// requireRestoreCheck precedes the storing of first, the node's first membership. One of an earlier release has no BootstrapMembers.
func (n *node) requireRestoreCheck(first *membership.Membership) error {
	if len(first.Partitions[0].BootstrapMembers) > 0 || n.hasRestoreMarker(restoreCheckedMarker) {
		return nil
	}
	n.isRestoreUnchecked.Store(true)
	return n.writeRestoreMarker(restoreUncheckedMarker)
}

func (n *node) hasRestoreMarker(name string) bool {
	_, err := n.host.getFileSystem().Stat(filepath.Join(n.storage.directory, name))
	return err == nil
}

func (n *node) writeRestoreMarker(name string) error {
	return diskfile.Write(n.host.getFileSystem(), filepath.Join(n.storage.directory, name), restoreMarkerFormatVersion, func(*codec.Coder) {})
}

func (n *node) hasCheckedPeer(ctx context.Context) bool {
	outcomes := callNodes[bool](ctx, n, n.getPlacement().GetPeers(n.self), methodIsRestoreChecked, struct{}{})
	return slices.ContainsFunc(outcomes, func(outcome callOutcome[bool]) bool { return outcome.result })
}

// refuseClientsIfRestoring has no effect after the restore has finished, which takes a higher phase.
func (s *dataServer) refuseClientsIfRestoring(ctx context.Context) error {
	state, err := s.GetJobState(ctx, admin.RestoreJobName)
	if err == nil && isUnfinishedJob(state) {
		_, err = s.RaiseRestorePhase(ctx, firstRestoringPhase)
	}
	return err
}

// isUnfinishedJob reports whether a job's record, which may be nil, is of a restore that may have rows left to write.
func isUnfinishedJob(state []byte) bool {
	var job struct {
		IsFinished bool `json:"is_finished"`
		Progress   struct {
			IsLoaded bool `json:"is_loaded"`
		} `json:"progress"`
	}
	return json.Unmarshal(state, &job) == nil && !job.IsFinished && !job.Progress.IsLoaded
}

// isUnfinishedLegacyJob is isUnfinishedJob for the records of release 358d835, which lack uncertainty_ns.
func isUnfinishedLegacyJob(state []byte) bool {
	var job struct {
		Uncertainty time.Duration `json:"uncertainty_ns"`
	}
	return isUnfinishedJob(state) && json.Unmarshal(state, &job) == nil && job.Uncertainty == 0
}

// gateLocals makes locals return their operations while isRestoreUnchecked is set.
func (n *node) gateLocals(locals map[placement.PartitionID]router.Local) map[placement.PartitionID]router.Local {
	if n.isRestoreUnchecked.Load() {
		for id, local := range locals {
			locals[id] = gatedLocal{local, &n.isRestoreUnchecked}
		}
	}
	return locals
}

type gatedLocal struct {
	local    router.Local
	isClosed *atomic.Bool
}

func (g gatedLocal) IsServing() bool { return !g.isClosed.Load() && g.local.IsServing() }

func (g gatedLocal) Submit(session router.Session, operation command.Operation, done func(router.Reply)) {
	if g.isClosed.Load() {
		done(router.NewReturnedReply(router.ReplyNoQuorum))
	} else {
		g.local.Submit(session, operation, done)
	}
}
