package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The patterns of a node's files, relative to its data directory.
const (
	logSegments = "wal/*.segment"
	storeTables = "partition-0/generation-*/rows-*"
)

func (c *testCluster) waitForFiles(site, pattern string) (paths []string) {
	c.t.Helper()
	c.waitUntil(pattern+" at "+site, func(context.Context) (err error) {
		if paths, err = filepath.Glob(filepath.Join(c.getNode(site).DataDirectory, pattern)); len(paths) == 0 {
			return errors.Join(err, os.ErrNotExist)
		}
		return nil
	})
	return paths
}

// waitForStoreFlush waits until each of sites has completed a flush, which rewrites its state file.
// A table exists earlier, but is not part of the store until then.
func (c *testCluster) waitForStoreFlush(sites ...string) {
	c.t.Helper()
	readState := func(site string) string {
		content, err := os.ReadFile(filepath.Join(c.getNode(site).DataDirectory, "partition-0", "STATE"))
		testutil.RequireNoError(c.t, err)
		return string(content)
	}
	initialStates := map[string]string{}
	for _, site := range sites {
		initialStates[site] = readState(site)
	}
	for _, site := range sites {
		c.waitUntil("a store flush at "+site, func(context.Context) error {
			if readState(site) == initialStates[site] {
				return errors.New("the state file is unchanged")
			}
			return nil
		})
	}
}

func (c *testCluster) damageFiles(site, pattern string, damage func(content []byte) []byte) {
	c.t.Helper()
	for _, path := range c.waitForFiles(site, pattern) {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(c.t, err)
		if len(content) > 0 {
			testutil.RequireNoError(c.t, os.WriteFile(path, damage(content), 0o600))
		}
	}
}

func flipBit(content []byte) []byte {
	content[min(100, len(content)-1)] ^= 4
	return content
}

func truncateContent(content []byte) []byte { return content[:len(content)/2] }

// backUpDirectory kills site, copies its data directory and starts it. The result kills it and restores the copy.
func (c *testCluster) backUpDirectory(site string) (rollBack func()) {
	c.t.Helper()
	directory, backup := c.getNode(site).DataDirectory, c.t.TempDir()
	c.ApplyFault("kill", site)
	testutil.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(directory)))
	c.ApplyFault("start", site)
	return func() {
		c.ApplyFault("wipe", site)
		testutil.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(backup)))
	}
}

// forceQuorumOf checks that the two repaired sites serve every write when no majority can do without them.
func (c *testCluster) forceQuorumOf(repaired ...string) {
	c.t.Helper()
	c.waitUntilReady(repaired...)
	stopped := c.getOtherSites(repaired...)[:len(c.sites)/2]
	c.ApplyFault("kill", stopped...)
	c.waitForCommits(repaired...)
	c.checkWrites(repaired...)
	c.ApplyFault("start", stopped...)
}

func TestFault06TwoWipedSitesLoseNothing(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(8*time.Second, func() {
		c.waitForCommits(c.sites...)
		c.ApplyFault("wipe", "tokyo", "singapore")
		c.waitForCommits(c.getOtherSites("tokyo", "singapore")...)
		c.ApplyFault("start", "tokyo", "singapore")
		c.forceQuorumOf("tokyo", "singapore")
	})
}

func TestFault04DamagedLogAndStoreAtTwoSitesAreRepaired(t *testing.T) {
	t.Parallel()
	type fileDamage struct{ site, pattern, quarantined string }
	logAndStore := []fileDamage{{"tokyo", logSegments, "wal.damaged"}, {"mumbai", storeTables, "partition-0.damaged"}}
	both := append([]fileDamage{{"mumbai", logSegments, "wal.damaged"}, {"tokyo", storeTables, "partition-0.damaged"}}, logAndStore...)
	for _, test := range []struct {
		name   string
		files  []fileDamage
		damage func([]byte) []byte
	}{
		{"BitFlipInOneEach", logAndStore, flipBit},
		{"BitFlipInBoth", both, flipBit},
		{"TruncationOfOneEach", logAndStore, truncateContent},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, 5, localcluster.Options{})
			c.runUnderLoad(9*time.Second, func() {
				c.waitForCommits(c.sites...)
				c.waitForStoreFlush("tokyo", "mumbai")
				c.ApplyFault("kill", "tokyo", "mumbai")
				for _, file := range test.files {
					c.damageFiles(file.site, file.pattern, test.damage)
				}
				c.ApplyFault("start", "tokyo", "mumbai")
				c.checkDigests(c.sites...) // This reads every block of the stores.
				for _, file := range test.files {
					c.waitForFiles(file.site, file.quarantined)
				}
				c.forceQuorumOf("tokyo", "mumbai")
			})
		})
	}
}

func TestFault06WipedOrRolledBackVoterDoesNotVoteUntilCaughtUp(t *testing.T) {
	t.Parallel()
	for name, prepareLoss := range map[string]func(*testCluster) func(){
		"Wiped":      func(c *testCluster) func() { return func() { c.ApplyFault("wipe", "mumbai") } },
		"RolledBack": func(c *testCluster) func() { return c.backUpDirectory("mumbai") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, localcluster.Options{})
			c.runUnderLoad(8*time.Second, func() {
				loseData := prepareLoss(c)
				c.waitUntilReady("mumbai")
				c.waitForCommits(c.sites...)
				c.ApplyFault("partition", "singapore")
				c.waitForCommits("tokyo", "mumbai")
				// Only the paused site now has those writes, so the other two must not form a majority.
				c.ApplyFault("pause", "tokyo")
				loseData()
				c.ApplyFault("heal")
				c.ApplyFault("start", "mumbai")
				c.checkRefusals("mumbai", "singapore")
				c.ApplyFault("resume", "tokyo")
				c.waitUntilReady("singapore")
				c.forceQuorumOf("mumbai")
			})
		})
	}
}

func TestFault05FailedWriteStopsNodeWithoutAcknowledgement(t *testing.T) {
	// A write past this file size fails with EFBIG. It is less than one group of the log.
	const fileSizeLimit = 3584
	c := startCluster(t, 3, localcluster.Options{})
	c.runUnderLoad(6*time.Second, func() {
		failing := []string{"tokyo", "mumbai"}
		getLogPath := func(site string) string { return localcluster.GetLogPath(c.GetDataDirectory(), c.getNode(site).Name) }
		for _, site := range failing {
			testutil.RequireNoError(c.t, os.Truncate(getLogPath(site), 0)) // The limit applies to the node's output too.
			processID, _ := c.GetProcessID(c.getNodeIndex(site))
			testutil.RequireNoError(c.t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fileSizeLimit, Max: fileSizeLimit}, nil))
		}
		if counts := c.writeAtTargets(20, c.sites...); counts[outcomeAcknowledged] > 0 {
			t.Errorf("with a majority of failing disks, the outcomes are %v", counts)
		}
		for _, site := range failing {
			c.waitUntil("the exit of "+site, func(context.Context) error {
				if _, isRunning := c.GetProcessID(c.getNodeIndex(site)); isRunning {
					return errors.New("the process is running")
				}
				return nil
			})
			output, err := os.ReadFile(getLogPath(site))
			testutil.RequireNoError(c.t, err)
			for _, expected := range []string{"the node has stopped", "file too large", c.getNode(site).DataDirectory} {
				if !strings.Contains(string(output), expected) {
					t.Errorf("the output of %s lacks %q:\n%s", site, expected, output)
				}
			}
		}
		c.ApplyFault("start", failing...)
	})
}

func TestFault15DeleteWithSiteDownSurvivesCompaction(t *testing.T) {
	// With this cache, replicas retain their minimum of 96 MiB for a disconnected site.
	c := startCluster(t, 3, localcluster.Options{CacheBytes: 512 << 20})
	c.runUnderLoad(12*time.Second, func() {
		client := c.connectClient("mumbai")
		var keys []string
		var pairs []any
		for index := range 500 {
			keys = append(keys, fmt.Sprintf("{deleted}:%d", index))
			pairs = append(pairs, keys[index], "value")
		}
		c.waitUntil("the keys", func(ctx context.Context) error { return client.MSet(ctx, pairs...).Err() })
		c.readKeys("tokyo", keys...)
		c.waitForStoreFlush("tokyo")
		// A paused node keeps its state and the messages in its sockets, and handles them when it resumes.
		c.ApplyFault("pause", "tokyo")
		c.waitUntil("the deletion", func(ctx context.Context) error { return client.Del(ctx, keys...).Err() })
		c.fillLogUntilCompacted(client, "mumbai", "singapore")
		c.ApplyFault("resume", "tokyo")
		c.forceQuorumOf("tokyo")
		for index, value := range c.readKeys("tokyo", keys...) {
			if value != nil {
				t.Fatalf("the deleted key %s is %v", keys[index], value)
			}
		}
		if c.getMetric("tokyo", "onetrip_snapshots_total") == 0 {
			t.Error("the site caught up without a snapshot, so the log was not compacted")
		}
	})
}

// fillLogUntilCompacted writes more than a replica retains for a disconnected site, and waits until
// sites have discarded most of it.
func (c *testCluster) fillLogUntilCompacted(client *redis.Client, sites ...string) {
	c.t.Helper()
	const valueSize, valueCount = 1 << 20, 120
	value := strings.Repeat("x", valueSize)
	for index := range valueCount {
		c.waitUntil("a large write", func(ctx context.Context) error {
			return client.Set(ctx, fmt.Sprint("filler:", index%8), value, 0).Err()
		})
	}
	for _, site := range sites {
		c.waitUntil("compaction at "+site, func(context.Context) error {
			if retained := c.getMetric(site, "onetrip_retained_bytes"); retained >= valueSize*valueCount/4 {
				return fmt.Errorf("the replica retains %.0f bytes", retained)
			}
			return nil
		})
	}
}
