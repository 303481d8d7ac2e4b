//go:build linux

package nodesim

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/backup/changelog"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/mixedload"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	// datingMargin bounds the error of the time that a node gives a write.
	datingMargin = 50 * time.Millisecond
	// maxBarrierAge bounds the time from the instant of a barrier until a node learns that every partition has passed it.
	maxBarrierAge = time.Second
	// inputLogDelay bounds the time from the execution of a transaction to the sync of its inputs (rule X25).
	inputLogDelay = 100 * time.Millisecond
	noEndTime     = time.Duration(math.MaxInt64)
)

// restoreCase is a backup that is restored after the run.
type restoreCase struct {
	name, directory string
	until           *time.Time
	promise         mixedload.RestorePromise
}

// drawBackupPlan draws at most one resize, of the existing nodes.
func drawBackupPlan(random *rand.Rand) mixedPlan {
	plan := drawMixedPlan(random)
	if plan.AddsNodes = false; len(plan.PartitionCounts) > 0 {
		plan.PartitionCounts = [][]int{nil, nil, {3}}[random.IntN(3)]
	}
	return plan
}

func TestBackupsUnderMixedLoadKeepTheirPromises(t *testing.T) {
	if *isInProcess { // The names of temporary files are seeded too, and a collision with another process would change the schedule.
		testutil.RequireNoError(t, os.Setenv("TMPDIR", t.TempDir()))
	}
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r := startMixedRun(t, seed, drawBackupPlan)
		random := rand.New(rand.NewPCG(seed, 2)) // r.random belongs to the goroutine of the faults.
		stopFollower := r.startFollower(random)
		var cutCase restoreCase
		var transfers sync.WaitGroup
		delay, options := time.Duration(random.Int64N(int64(mixedFaultDuration))), r.drawBackupOptions(random)
		transfers.Go(func() {
			time.Sleep(delay)
			cutCase = r.createBackup(options)
		})
		testutil.RequireNoError(t, r.runFaultsAndResizes())
		transfers.Wait()
		cases := []restoreCase{cutCase, stopFollower()}
		time.Sleep(resumptionLimit)

		lossTime, lostIndex := r.losePartition(random)
		var history *mixedload.History
		transfers.Go(func() { history = r.load.Abort() })
		cases = append(cases, r.salvageSurvivors(lossTime, lostIndex))
		transfers.Wait()
		t.Log(history.FormatSummary())
		for _, restored := range cases {
			r.restoreIntoEmptiedCluster(restored.directory, restored.until)
			state, err := r.load.ReadRestoredState()
			if err == nil {
				err = history.CheckRestoredState(state, restored.promise)
			}
			if err != nil {
				t.Errorf("check of %s: %v", restored.name, err)
			}
		}
	})
}

func (r *mixedRun) drawBackupOptions(random *rand.Rand) backup.Options {
	machines := r.ListMachines()
	return backup.Options{Client: machines[random.IntN(len(machines))].GetAdminClient(), Speed: 1, Progress: r.t.Output()}
}

// createBackup repeats the command while its first node is down.
func (r *mixedRun) createBackup(options backup.Options) restoreCase {
	created := restoreCase{name: "the backup", directory: r.t.TempDir()}
	err := retryUntilSuccess(r.t.Context(), func(context.Context) error {
		manifest, err := backup.CreateBackup(r.t.Context(), options, created.directory)
		if err == nil {
			startTime := r.load.ConvertTime(manifest.StartTime)
			created.promise = mixedload.RestorePromise{GetCompleteTime: func(string) time.Duration { return startTime }, EndTime: r.load.GetTime(), IsPrefix: true}
		}
		return err
	})
	if err != nil {
		r.t.Errorf("the backup has failed: %v", err)
	}
	return created
}

// startFollower returns once the backup covers a time. stopFollower draws one of the covered times.
func (r *mixedRun) startFollower(random *rand.Rand) (stopFollower func() restoreCase) {
	ctx, cancel := context.WithCancel(r.t.Context())
	directory, options, following := r.t.TempDir(), r.drawBackupOptions(random), make(chan struct{})
	var manifest *backup.Manifest
	var err error
	var follower sync.WaitGroup
	signalFollowing := sync.OnceFunc(func() { close(following) })
	follower.Go(func() {
		defer signalFollowing()
		manifest, err = backup.FollowBackup(ctx, options, directory, func(*backup.Manifest) { signalFollowing() })
	})
	<-following
	return func() restoreCase {
		cancel()
		if follower.Wait(); err != nil {
			r.t.Fatalf("the follower has failed: %v", err)
		}
		covered := manifest.Coverage
		until := covered.Start.Add(time.Duration(random.Int64N(int64(covered.End.Sub(covered.Start)) + 1)))
		log, err := changelog.OpenLog(r.t.Context(), directory, *manifest.Cut, io.Discard)
		testutil.RequireNoError(r.t, err)
		defer log.Close()
		_, barrierTime, err := log.FindState(until)
		testutil.RequireNoError(r.t, err)
		untilTime, completeTime := r.load.ConvertTime(until), r.load.ConvertTime(barrierTime)-maxBarrierAge
		if barrierTime.Equal(covered.Start) {
			completeTime = r.load.ConvertTime(manifest.StartTime)
		}
		return restoreCase{"the restore to " + untilTime.String(), directory, &until, mixedload.RestorePromise{
			GetCompleteTime: func(string) time.Duration { return completeTime }, EndTime: untilTime + datingMargin, IsPrefix: true,
		}}
	}
}

// losePartition empties the nodes with lostIndex at a majority of the sites. Some other nodes fail before that, with it, or for good.
func (r *mixedRun) losePartition(random *rand.Rand) (lossTime time.Duration, lostIndex int) {
	drawDelay := func(limit time.Duration) { time.Sleep(time.Duration(random.IntN(2) * random.IntN(int(limit)))) }
	lostIndex, sites := random.IntN(r.plan.NodesPerSite), random.Perm(r.plan.SiteCount)
	for _, m := range r.Sites[sites[0]] {
		if random.IntN(4) > 0 {
			m.Kill()
		}
	}
	time.Sleep(time.Duration(random.Int64N(int64(storeFlushDuration / 2))))
	lossTime = r.load.GetTime()
	isCrashShared, isSiteAlone := random.IntN(3) > 0, random.IntN(4) == 0
	for rank, site := range sites {
		for index, m := range r.Sites[site] {
			switch {
			case !m.IsRunning():
			case index == lostIndex && rank >= r.plan.SiteCount/2:
				m.Wipe()
			case isCrashShared || isSiteAlone:
				[]func(){m.Kill, m.PowerOff}[random.IntN(2)]()
			}
		}
	}
	if isSiteAlone {
		sites = sites[:1]
	}
	for _, m := range slices.DeleteFunc(r.ListMachines(sites...), (*Machine).IsRunning) {
		drawDelay(2 * time.Second)
		m.Start()
	}
	if time.Sleep(settlingDuration); random.IntN(3) == 0 { // The first site may have caught up only in part.
		for _, site := range sites[1:] {
			for _, m := range r.Sites[site] {
				m.Kill()
			}
		}
	}
	return lossTime, lostIndex
}

var completeTimePattern = regexp.MustCompile(`partition (\d+): \S+ is complete up to (\d\S+)`)

// salvageSurvivors derives the promise from the command's output. A partition whose nodes all run on their disks must also have the writes before lossTime.
func (r *mixedRun) salvageSurvivors(lossTime time.Duration, lostIndex int) restoreCase {
	m := r.Sites[slices.IndexFunc(r.Sites, func(site []*Machine) bool { return site[1-lostIndex].IsRunning() })][1-lostIndex]
	salvaged := restoreCase{name: "the salvage", promise: mixedload.RestorePromise{EndTime: noEndTime}}
	directory, output, err := r.runSalvage(m, false)
	if err != nil {
		r.requireError(err, "--split-transactions")
		directory, output, err = r.runSalvage(m, true)
		salvaged.promise.MayBeSplit = func(key string) bool {
			return strings.Contains(output, strconv.Quote(key)) || strings.Contains(output, "unlisted keys")
		}
	}
	testutil.RequireNoError(r.t, err)
	survivors, err := m.GetAdminClient().FindSurvivors(r.t.Context())
	testutil.RequireNoError(r.t, err)
	var slots slotmap.Table
	completeTimes := map[string]time.Duration{}
	for _, match := range completeTimePattern.FindAllStringSubmatch(output, -1) {
		printed, err := time.Parse(time.RFC3339Nano, match[2])
		testutil.RequireNoError(r.t, err)
		completeTimes[match[1]] = r.load.ConvertTime(printed)
	}
	for _, survivor := range survivors {
		slots = slots.Merge(survivor.Slots)
		id := strconv.Itoa(int(survivor.Partition))
		if _, isDated := completeTimes[id]; !isDated {
			r.t.Errorf("the salvage has printed no time for partition %s", id)
		}
		isOnLostNode := slices.ContainsFunc(r.Sites, func(site []*Machine) bool { return site[lostIndex].Name == survivor.Node })
		if len(r.plan.PartitionCounts) == 0 && !isOnLostNode && !slices.ContainsFunc(r.ListMachines(), func(m *Machine) bool { return !m.IsRunning() }) {
			completeTimes[id] = max(completeTimes[id], lossTime-inputLogDelay)
		}
	}
	salvaged.directory, salvaged.promise.GetCompleteTime = directory, func(key string) time.Duration {
		return completeTimes[strconv.Itoa(int(slots.FindRun(slotmap.GetSlot([]byte(key))).Owner))]
	}
	return salvaged
}
