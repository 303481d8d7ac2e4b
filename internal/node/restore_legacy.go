package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/diskfile"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/router"
	"github.com/vurelia/onetrip/internal/timer"
)

// Release 358d835 had no restore phase. So the replicas in one of its data directories serve no client until
// the node has once read the restore's job, and has raised the phase if that is unfinished.

const (
	legacyRestorePollInterval  = 100 * time.Millisecond
	restoreMarkerFormatVersion = 1
)

// setUpLegacyRestore precedes the opening of the replicas. Every node writes the marker, because a new one
// can later get a clock file from its peers.
func (s *dataServer) setUpLegacyRestore() {
	n := s.node
	fileSystem, markerPath := n.host.getFileSystem(), filepath.Join(n.storage.directory, "restore-checked")
	if _, err := fileSystem.Stat(markerPath); err == nil {
		return
	}
	_, err := fileSystem.Stat(n.getLegacyClockPath())
	n.isRestoreUnchecked.Store(!errors.Is(err, fs.ErrNotExist))
	n.addTask(func(ctx context.Context) {
		isChecked := func() (bool, error) {
			return !n.isRestoreUnchecked.Load() || s.refuseClientsIfRestoring(ctx) == nil, nil
		}
		if isStopped := timer.PollUntil(ctx, legacyRestorePollInterval, isChecked) != nil; isStopped {
			return
		}
		if err := diskfile.Write(fileSystem, markerPath, restoreMarkerFormatVersion, func(*codec.Coder) {}); err != nil {
			n.reportFailure(err)
		}
		n.isRestoreUnchecked.Store(false)
	})
}

// refuseClientsIfRestoring has no effect after the restore has finished, which takes a higher phase.
func (s *dataServer) refuseClientsIfRestoring(ctx context.Context) error {
	state, err := s.GetJobState(ctx, admin.RestoreJobName)
	if err == nil && isUnfinishedJob(state) {
		_, err = s.RaiseRestorePhase(ctx, firstRestoringPhase)
	}
	return err
}

// isUnfinishedJob reads one field of a job's record, which may be nil.
func isUnfinishedJob(state []byte) bool {
	var job struct {
		IsFinished bool `json:"is_finished"`
	}
	return json.Unmarshal(state, &job) == nil && !job.IsFinished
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
