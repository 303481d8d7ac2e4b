//go:build linux

package nodesim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const shortCutInterval = 170 * time.Millisecond

// clusterReader returns the value of each key, through the admin API of m.
type clusterReader func(ctx context.Context, m *Machine) (values map[string]any, err error)

// errNoCut marks a failure to create or read a cut, which a fault may cause.
var errNoCut = errors.New("no cut")

func getBackupOptions(m *Machine) backup.Options {
	return backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: io.Discard}
}

func readExport(ctx context.Context, m *Machine) (map[string]any, error) {
	var output bytes.Buffer
	_, err := backup.Export(ctx, getBackupOptions(m), []byte("ledger:"), &output)
	values := map[string]any{}
	for decoder := json.NewDecoder(&output); err == nil && decoder.More(); {
		var line struct{ Key, Value string }
		err = decoder.Decode(&line)
		values[line.Key] = line.Value
	}
	return values, err
}

// readNewCut repeats no request.
func readNewCut(ctx context.Context, m *Machine) (values map[string]any, err error) {
	ctx, cancel := context.WithTimeout(ctx, admin.IdleTimeout)
	defer cancel()
	pinned, err := m.GetAdminClient().CreateCut(ctx)
	if err == nil {
		values, err = readCut(ctx, m, pinned)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoCut, err)
	}
	return values, nil
}

func readCut(ctx context.Context, m *Machine, pinned admin.PinnedCut) (map[string]any, error) {
	values := map[string]any{}
	for read := (admin.RowRead{IsKeysOnly: true, Speed: 100}); read.FirstSlot < slotmap.SlotCount; read.FirstSlot = read.LastSlot + 1 {
		read.Snapshot, read.LastSlot = pinned.FindSnapshot(read.FirstSlot)
		stream, err := m.GetAdminClient().ReadRows(ctx, read)
		if err != nil {
			return nil, err
		}
		_, err = rowstream.Read(stream, func(row rowformat.Row) error {
			key, err := row.DecodeKey()
			values[string(key.Name)] = string(key.Value)
			return err
		})
		if err = cmp.Or(err, stream.Close()); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// checkClusterRead requires that read returns whole transfers, and each one that was acknowledged before it.
func (l *ledger) checkClusterRead(ctx context.Context, m *Machine, read clusterReader) error {
	earlierCounters := l.getAcknowledgedCounters()
	values, err := read(ctx, m)
	if err != nil {
		return err
	}
	var texts []any
	for _, key := range l.keys {
		texts = append(texts, values[key])
	}
	_, err = parseLedgerValues(texts, earlierCounters)
	return err
}

// checkCutsDuring runs a ledger during injectFaults. It checks one cut each cutInterval, and consecutive exports, all at the first node of site 0.
func (c *Cluster) checkCutsDuring(ctx context.Context, cutInterval time.Duration, injectFaults func() error) error {
	const minCutCount = 10
	l, m := ledger{cluster: c, pause: cutInterval / 10, allowsErrors: true}, c.Sites[0][0]
	stopClients := l.startClients(ctx)
	c.SleepUntil(time.Second)
	var group errgroup.Group
	cutCount, failureCount := 0, 0 // guarded by l.mutex
	checkCut := func() error {
		err := l.checkClusterRead(ctx, m, readNewCut)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if cutCount++; errors.Is(err, errNoCut) {
			failureCount, err = failureCount+1, nil
		}
		return err
	}
	group.Go(func() error {
		for ; !l.isStopped.Load(); time.Sleep(cutInterval) {
			group.Go(checkCut)
		}
		return nil
	})
	group.Go(func() (err error) {
		for ; err == nil && !l.isStopped.Load(); time.Sleep(3 * cutInterval) {
			err = l.checkClusterRead(ctx, m, readExport)
		}
		return err
	})
	err := errors.Join(injectFaults(), stopClients(), group.Wait())
	if c.logger.Warn("simulator: checked the cuts", "cuts", cutCount, "failures", failureCount); err == nil && cutCount-failureCount < minCutCount {
		return fmt.Errorf("%d of %d cuts failed, expected at least %d successes", failureCount, cutCount, minCutCount)
	}
	return err
}

func newCutScenario(t *testing.T, seed uint64, siteCount, nodesPerSite int, cutInterval time.Duration, injectFaults func(context.Context, *Cluster) error) Scenario {
	return Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 2*time.Second), siteCount), NodesPerSite: nodesPerSite, InjectFaults: func(ctx context.Context, c *Cluster) error {
		return c.checkCutsDuring(ctx, cutInterval, func() error { return injectFaults(ctx, c) })
	}}
}

func TestBackupCutHasWholeTransfersWhileEpochsChange(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runWithoutReplyLimit(t, newCutScenario(t, seed, 3, 3, shortCutInterval, func(ctx context.Context, c *Cluster) (err error) {
			for index := 0; err == nil && c.GetOffset() < 10*time.Second; index++ {
				err = c.Sites[1][0].GetAdminClient().SetScheme(ctx, []string{"leader", "leaderless"}[index%2])
			}
			return err
		}))
	})
}

func TestBackupCutHasWholeTransfersUnderRandomFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		runWithoutReplyLimit(t, newCutScenario(t, seed, 5, 2, shortCutInterval, func(_ context.Context, c *Cluster) error {
			for c.GetOffset() < 10*time.Second {
				if kind, site := faultKind(random.IntN(int(faultKindCount))), 1+random.IntN(4); kind != faultWipe || site == 1 { // Further wipes need an operator.
					endFault := injectFault(c, random, kind, site)
					time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
					endFault()
				}
			}
			return nil
		}))
	})
}

func TestBackupCutHasWholeTransfersWhileTheClusterGrowsAndShrinks(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runScenario(t, newCutScenario(t, seed, 3, 1, 10*shortCutInterval, func(ctx context.Context, c *Cluster) error { return c.growAndShrink(ctx) }))
	})
}

func TestBackupCutHasWholeTransfersWhilePiecesAreSuspended(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runWithoutReplyLimit(t, newCutScenario(t, seed, 3, 2, shortCutInterval, func(_ context.Context, c *Cluster) error {
			for _, isPaused := range []bool{true, false, true, false, true, false} {
				time.Sleep(3 * time.Second)
				for _, machines := range c.Sites {
					machines[1].SetPaused(isPaused)
				}
			}
			return nil
		}))
	})
}

func TestBackupCutLastsUntilItsLeaseOrItsLastReplicaEnds(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		ctx, m := t.Context(), p.Sites[2][0]
		var released, abandoned, renewed admin.PinnedCut
		p.waitForReply(m, "OK", "SET", "seat", "held")
		for _, pinned := range []*admin.PinnedCut{&released, &abandoned, &renewed} {
			p.waitForSuccess(func(ctx context.Context) (err error) {
				*pinned, err = p.Sites[0][0].GetAdminClient().CreateCut(ctx)
				return err
			})
		}
		requireResult := func(pinned admin.PinnedCut, expected error) {
			t.Helper()
			if values, err := readCut(ctx, m, pinned); !errors.Is(err, expected) || err == nil && values["seat"] != "held" {
				t.Fatalf("the cut has the values %v and the error %v, expected the error %v", values, err, expected)
			}
		}
		p.waitForReply(m, "OK", "SET", "seat", "sold")
		testutil.RequireNoError(t, m.GetAdminClient().UpdateCutLease(ctx, admin.CutLease{ID: released.ID, IsReleased: true}))
		time.Sleep(admin.CutLeaseDuration / 2)
		requireResult(released, admin.ErrCutLost)
		requireResult(abandoned, nil)
		requireResult(admin.PinnedCut{ID: abandoned.ID, Cut: renewed.Cut}, admin.ErrCutLost)
		testutil.RequireNoError(t, m.GetAdminClient().UpdateCutLease(ctx, admin.CutLease{ID: renewed.ID}))
		time.Sleep(admin.CutLeaseDuration / 2)
		requireResult(abandoned, admin.ErrCutLost)
		for _, restarted := range p.ListMachines() {
			requireResult(renewed, nil)
			restarted.Stop()
			restarted.Start()
			testutil.RequireNoError(t, WaitUntilReady(ctx, restarted))
		}
		requireResult(renewed, admin.ErrCutLost)
	})
}

func TestBackupCutDoesNotWaitForTheClockOfAnotherPartition(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.restartSecondPartition(time.Hour)
		for _, key := range []string{"a", "b"} {
			p.waitForReply(p.Sites[0][0], "OK", "SET", key, "held")
		}
		if values, err := readNewCut(t.Context(), p.Sites[1][0]); values["a"] != "held" || values["b"] != "held" {
			t.Fatalf("the cut has the values %v and the error %v, expected both keys", values, err)
		}
	})
}

// The transaction steps the clock of the first partition past its position, and commits below that of the second.
func TestBackupCutIsRepeatedIfAClockStepSplitsATransaction(t *testing.T) {
	t.Parallel()
	for _, milliseconds := range []int{0, 20, 50, 100, 150, 200, 250, 300, 400, 500, 700, 1000} {
		delay := time.Duration(milliseconds) * time.Millisecond
		t.Run(delay.String(), func(t *testing.T) { checkCutDuringClockStep(t, delay) })
	}
}

// checkCutDuringClockStep requests a cut delay after the start of the transaction.
func checkCutDuringClockStep(t *testing.T, delay time.Duration) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.restartSecondPartition(time.Hour)
		for _, key := range []string{"a", "b"} {
			p.waitForReply(m, "OK", "SET", key, "held")
		}
		var values map[string]any
		var reader errgroup.Group
		reader.Go(func() (err error) {
			time.Sleep(delay)
			values, err = readNewCut(t.Context(), m)
			return err
		})
		p.waitForReply(m, "OK", "MSET", "a", "sold", "b", "sold")
		if err := reader.Wait(); err != nil || values["a"] != values["b"] {
			t.Fatalf("the cut has the values %v and the error %v, expected equal values", values, err)
		}
	})
}

// The first partition reaches its position with suspended carts. The paused one executes them below its position.
func TestBackupCutIsRefusedIfASnapshotLacksSuspendedResults(t *testing.T) {
	runBootstrappedProcedure(t, outageSiteCount, len(partitionTags), func(t *testing.T, p procedure) {
		var reader errgroup.Group
		reader.Go(func() error {
			time.Sleep(settlingDuration)
			_, err := readNewCut(t.Context(), p.Sites[0][0])
			return err
		})
		p.failPartner(func(m *Machine) { m.SetPaused(true) })
		for _, machines := range p.Sites[2:] {
			machines[2].SetPaused(false)
		}
		err := reader.Wait()
		if testutil.RequireError(t, err, "were waiting for another partition"); !errors.Is(err, admin.ErrUnavailable) {
			t.Fatalf("the error is %v, expected admin.ErrUnavailable, which a backup retries", err)
		}
	})
}
