package faults

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var suspendedImagePath = flag.String("write-suspended", "", "create this archive of a cluster with suspended transactions; an existing file is never replaced")

// acknowledgedCountsFile has the last reply to incrementPair for each index.
const acknowledgedCountsFile = "acknowledged.json"

// buildKeyPair returns a key of each partition of a new cluster with two.
func buildKeyPair(index int) (keys [2]string) {
	for number := 0; keys[0] == "" || keys[1] == ""; number++ {
		key := fmt.Sprint("pair:", index, ":", number)
		keys[2*int(slotmap.GetSlot([]byte(key)))/slotmap.SlotCount] = key
	}
	return keys
}

// incrementPair increments both keys of index in one transaction, and returns their new values.
func incrementPair(ctx context.Context, client *redis.Client, index int) (values []any, err error) {
	keys := buildKeyPair(index)
	return executeTransaction(ctx, client, []any{"INCR", keys[0]}, []any{"INCR", keys[1]})
}

func TestWriteSuspendedImage(t *testing.T) {
	if *suspendedImagePath == "" {
		t.Skip("needs -write-suspended")
	}
	c := &testCluster{Cluster: clustertest.Start(t, localcluster.Options{NodesPerSite: 2}), t: t}
	client, acknowledgedCounts := c.connectClient("site0/0"), make([]int64, 40)
	var writers sync.WaitGroup
	for index := range acknowledgedCounts {
		writers.Go(func() {
			for values, err := incrementPair(t.Context(), client, index); err == nil; values, err = incrementPair(t.Context(), client, index) {
				acknowledgedCounts[index] = values[0].(int64)
			}
		})
	}
	time.Sleep(time.Second)
	c.ApplyFault("kill", "site0/1", "site1/1", "site2/1")
	writers.Wait()
	if count := c.getMetric("site0/0", "onetrip_suspended_proposals"); count == 0 {
		t.Fatal("no transaction is suspended")
	}
	c.ApplyFault("stop", "site0/0") // Its checkpoint has the suspended proposals. The other nodes replay them.
	c.ApplyFault("kill", "site1/0", "site2/0")
	image := t.TempDir()
	content, err := json.Marshal(acknowledgedCounts)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(image, acknowledgedCountsFile), content, 0o600)))
	for _, name := range []string{"nodes", "local.json", "cluster.json"} {
		testutil.RequireNoError(t, os.Rename(filepath.Join(c.GetDataDirectory(), name), filepath.Join(image, name)))
	}
	testutil.WriteArchive(t, *suspendedImagePath, image)
}

func TestSuspendedTransactionsOfReleaseFinishWhole(t *testing.T) {
	for _, name := range []string{"suspended-release-4.zip", "suspended-release-5.zip", "suspended-release-5-06045ccd.zip"} {
		t.Run(name, func(t *testing.T) { checkSuspendedImage(t, filepath.Join("testdata", name)) })
	}
}

func checkSuspendedImage(t *testing.T, path string) {
	acquireClusterSlot(t)
	directory := t.TempDir()
	testutil.ExtractArchive(t, path, directory)
	var acknowledgedCounts []int64
	content, err := os.ReadFile(filepath.Join(directory, acknowledgedCountsFile))
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(content, &acknowledgedCounts)))
	c := &testCluster{Cluster: clustertest.Start(t, localcluster.Options{NodesPerSite: 2, DataDirectory: directory}), t: t}
	client := c.connectClient("site1/1")
	for index, count := range acknowledgedCounts {
		keys := buildKeyPair(index)
		c.waitUntil(fmt.Sprint("the values of ", keys), func(ctx context.Context) error {
			values, err := client.MGet(ctx, keys[:]...).Result()
			if err == nil && (values[0] != values[1] || values[0] != fmt.Sprint(count) && values[0] != fmt.Sprint(count+1)) {
				t.Fatalf("%v have the values %v, expected %d or %d for both", keys, values, count, count+1)
			}
			return err
		})
	}
	c.checkDigests("site0", "site1", "site2")
}
