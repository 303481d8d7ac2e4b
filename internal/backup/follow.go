package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changelog"
	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// changeLeaseInterval is short, because a restarted replica retains changes only from the next renewal.
	changeLeaseInterval    = time.Second
	followSyncInterval     = 250 * time.Millisecond
	followProgressInterval = 2 * time.Second
	// lostChangesTimeout is how long the minority that may still retain a partition's changes is waited for.
	lostChangesTimeout = 10 * time.Second
	// followDrainTimeout bounds the wait for the changes that precede a stop.
	followDrainTimeout = 10 * time.Second
)

// FollowBackup is CreateBackup, and then appends the cluster's changes to the backup until ctx ends, which is no error. It calls
// onFollowing once the backup covers a time. If it cannot continue without a gap, the error names the coverage, which stays restorable.
func FollowBackup(ctx context.Context, options Options, directory string, onFollowing func(*Manifest)) (manifest *Manifest, _ error) {
	if err := checkOutputDirectory(directory); err != nil {
		return nil, err
	}
	c, err := connectCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	lease := admin.CutLease{ID: admin.CutID(rand.Uint64()), IsForChanges: true}
	if err := c.updateLease(ctx, lease); err != nil {
		return nil, err
	}
	defer c.startLeaseRenewal(ctx, lease, changeLeaseInterval)()
	var followErr error
	err = c.downloadCut(ctx, func(d download) error {
		f, err := startFollower(ctx, d, directory)
		if err != nil {
			return err
		}
		defer f.closeLog()
		d.hasChangeLog = true
		if manifest, err = writeBackup(ctx, d, directory, d.cut.KeyCount, false); err != nil {
			_ = os.Remove(filepath.Join(directory, changelog.FileName)) // A restore refuses it without the manifest.
			return err
		}
		if err := cmp.Or(f.runUntilStopped(ctx, manifest, onFollowing), f.recordLength(manifest)); err != nil {
			followErr = fmt.Errorf("the backup in %s covers %v, and cannot be continued; start a new one: %w", directory, manifest.Coverage, err)
		}
		return nil
	})
	return manifest, cmp.Or(err, followErr)
}

// follower appends the changes of every partition to a log.
type follower struct {
	cluster   *cluster
	directory string
	base      cut.Cut
	// isFollowed is owned by followMembers, once that runs.
	isFollowed map[slotmap.PartitionID]bool
	log        *changelog.Writer
	// clock dates the changes of a cluster at version 2. A later one has barriers instead.
	clock    *referenceClock
	barriers *barrierLogger
	// syncedByteCount is the length of the log at its last sync.
	syncedByteCount int64
	// ctx ends with the first error of a stream.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	streams sync.WaitGroup
}

// startFollower precedes the download of the snapshot, which can take longer than the replicas retain changes.
func startFollower(ctx context.Context, d download, directory string) (_ *follower, err error) {
	if err := diskfile.CreateDirectory(cmp.Or(d.cluster.directories, vfs.Default), filepath.Clean(directory)); err != nil {
		return nil, err
	}
	f := &follower{cluster: d.cluster, directory: directory, base: d.cut.Cut, isFollowed: map[slotmap.PartitionID]bool{}}
	if f.log, err = changelog.CreateWriter(directory, d.cut.Cut); err != nil {
		return nil, err
	}
	f.ctx, f.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	ids := changelog.ListPartitions(d.cut.Cut)
	if d.cluster.target.ClusterVersion >= formats.Cluster3 {
		f.barriers = newBarrierLogger(d.cut.Positions)
		_ = f.log.AppendBarrier(changestream.Barrier{}) // Each later call returns the error too.
		f.streams.Go(f.runBarriers)
	} else {
		f.clock = &referenceClock{cluster: d.cluster, ids: ids}
		f.clock.compareClocks(ctx, admin.IdleTimeout)
		f.streams.Go(func() { f.clock.runComparisons(f.ctx) })
	}
	f.startStreams(ids)
	f.streams.Go(func() { f.cancel(f.followMembers()) })
	return f, nil
}

// startStreams starts those of ids that do not run yet. A partition that was created after the cut starts at the zero position.
func (f *follower) startStreams(ids []slotmap.PartitionID) {
	for _, id := range ids {
		if f.isFollowed[id] {
			continue
		}
		read := admin.ChangeRead{Partition: id, After: f.base.Positions[id]}
		if f.isFollowed[id] = true; f.barriers == nil {
			read.Slots = f.base.Slots
		}
		f.streams.Go(func() {
			if err := f.followPartition(read); err != nil {
				f.cancel(err)
			}
		})
	}
}

// refreshMembers also starts the streams of new partitions, if the backup has barriers.
func (f *follower) refreshMembers() error {
	if err := f.cluster.refreshAddresses(f.ctx); err != nil || f.barriers == nil {
		return err
	}
	status, err := queryCluster(f.ctx, f.cluster, admin.Client.GetFeedStatus)
	f.startStreams(status.Partitions)
	return err
}

// followMembers keeps the addresses current while nodes are replaced. It fails once no node has answered for so long that
// every replica has dropped its changes.
func (f *follower) followMembers() error {
	for failureTime := (time.Time{}); timer.SleepFor(f.ctx, changeLeaseInterval) == nil; {
		attemptTime := time.Now()
		if err := f.refreshMembers(); err == nil {
			failureTime = time.Time{}
		} else if failureTime = cmp.Or(failureTime, attemptTime); time.Since(failureTime) > admin.CutLeaseDuration {
			return fmt.Errorf("no node of the cluster has answered for %v: %w", admin.CutLeaseDuration, err)
		}
	}
	return nil
}

func (f *follower) closeLog() {
	f.cancel(nil)
	f.streams.Wait()
	_ = f.log.Close() // The reported coverage has been synced.
}

// recordLength rewrites the manifest with the synced length and the cluster version.
// A rewrite at each sync would make a copy of the running backup count as truncated.
func (f *follower) recordLength(manifest *Manifest) error {
	manifest.ClusterVersion = f.cluster.getClusterVersion()
	b := &backup{directory: f.directory, manifest: *manifest}
	b.manifest.ChangeByteCount = new(f.syncedByteCount)
	return b.writeManifest(cmp.Or(f.cluster.directories, vfs.Default))
}

// runUntilStopped syncs the log and updates manifest.Coverage, until that includes the end of ctx or a stream fails.
func (f *follower) runUntilStopped(ctx context.Context, manifest *Manifest, onFollowing func(*Manifest)) error {
	var progressTime time.Time
	syncLog := func() error {
		streamErr := context.Cause(f.ctx)
		coverage, byteCount, err := f.log.Sync()
		if err != nil || coverage.IsEmpty() {
			return cmp.Or(err, streamErr)
		}
		isFirst := manifest.Coverage.IsEmpty()
		if manifest.Coverage, f.syncedByteCount = coverage, byteCount; isFirst || manifest.ClusterVersion != f.cluster.getClusterVersion() {
			if err := f.recordLength(manifest); err != nil {
				return err
			}
		}
		if isFirst {
			onFollowing(manifest)
		}
		if time.Since(progressTime) >= followProgressInterval {
			progressTime = time.Now()
			fmt.Fprintf(f.cluster.Progress, "changes saved through %s, %.1f s behind, %.1f MiB\n", changelog.FormatTime(coverage.End), max(time.Since(coverage.End), 0).Seconds(), float64(byteCount)/(1<<20))
		}
		return streamErr
	}
	for ctx.Err() == nil {
		if err := syncLog(); err != nil {
			return err
		}
		_ = timer.SleepFor(ctx, followSyncInterval)
	}
	drainContext, cancel := context.WithTimeout(f.ctx, followDrainTimeout)
	defer cancel()
	stopTime, err := f.findStopTime(drainContext)
	if err == nil {
		_, err = f.cluster.fetchTarget(drainContext)
	}
	if err == nil {
		err = timer.PollUntil(drainContext, followSyncInterval/5, func() (bool, error) {
			err := syncLog()
			return manifest.Coverage.End.After(stopTime), err
		})
	}
	if err != nil {
		fmt.Fprintf(f.cluster.Progress, "the last changes before the stop were not received: %v\n", err)
	}
	f.cancel(nil)
	f.streams.Wait()
	if err := syncLog(); !errors.Is(err, context.Canceled) {
		return err
	}
	if manifest.Coverage.IsEmpty() {
		return errors.New("the changes of the partitions have no time in common; check that each has a majority, and that their clocks agree")
	}
	return nil
}

// findStopTime returns a time after which the coverage has every write that was acknowledged before the call.
func (f *follower) findStopTime(ctx context.Context) (time.Time, error) {
	if f.barriers != nil {
		barrierTime, err := f.barriers.waitForBarrier(ctx)
		return barrierTime.Add(-1), err
	}
	err := f.cluster.readClock(ctx)
	if referenceTime, isKnown := f.clock.getLatestTime(); isKnown {
		return referenceTime.Add(f.cluster.target.Uncertainty), err
	}
	return f.cluster.getLatestTime(), err
}

// followPartition returns only if the partition's changes are finished, or cannot be continued. It waits for an unavailable partition without a timeout.
func (f *follower) followPartition(read admin.ChangeRead) error {
	c := f.cluster
	var lostTime time.Time
	for isFirstAttempt := true; ; isFirstAttempt = false {
		client, failoverCount := c.getCurrentClient()
		initialPosition, attemptTime := read.After, time.Now()
		err := f.receiveChanges(f.ctx, client, &read)
		if _, isLocal := errors.AsType[localError](err); isLocal || isRefusal(err) || f.ctx.Err() != nil {
			return err
		}
		if f.barriers != nil && f.log.IsFinished(read.Partition) {
			return nil
		}
		if read.After != initialPosition || isFirstAttempt {
			lostTime = time.Time{}
			fmt.Fprintf(c.Progress, "the changes of partition %d from %s have stopped, so they continue at another node: %v\n", read.Partition, client.Address, err)
		}
		if errors.Is(err, admin.ErrCutLost) {
			if lostTime = cmp.Or(lostTime, time.Now()); time.Since(lostTime) > lostChangesTimeout {
				return fmt.Errorf("no reachable replica retains the next changes of partition %d: the backup has fallen too far behind, all replicas have restarted, or the partition was removed", read.Partition)
			}
		}
		c.failoverCount.CompareAndSwap(failoverCount, failoverCount+1)
		_ = timer.SleepFor(f.ctx, retryDelay-time.Since(attemptTime)) // The next attempt reports the end of f.ctx.
	}
}

// receiveChanges appends the batches of one stream, and advances read.After. It returns the error that ends the stream.
func (f *follower) receiveChanges(ctx context.Context, client admin.Client, read *admin.ChangeRead) error {
	return receiveFrames(ctx, client, func(ctx context.Context) (io.ReadCloser, error) { return client.ReadChanges(ctx, *read) }, func(encoded []byte) error {
		batch, err := changestream.DecodeBatch(encoded)
		if err == nil && batch.UnixOffset != f.cluster.target.UnixOffset {
			err = errors.New("a step of the wall clocks has changed the Unix time of every deadline")
		}
		if err == nil && f.clock != nil {
			encoded = f.clock.convertBatch(ctx, batch, encoded)
		}
		if err == nil {
			err = f.log.AppendBatch(batch, encoded)
		}
		if err != nil {
			return localError{err}
		}
		read.After = batch.Through
		return nil
	})
}
