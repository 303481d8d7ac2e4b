package cli

import (
	"encoding/json"
	"fmt"
	"math"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The writes of {a} are spread over keys and sites, and some are in carts with {b}. The key hot has more writes than any of those keys.
func TestSlotsTopRanksTagsOverAllSites(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	nodes := clustertest.Start(t, localcluster.Options{Executable: executable, NodesPerSite: 2}).GetFile().Nodes
	var clients []*redis.Client
	for _, node := range nodes {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
		t.Cleanup(func() { _ = client.Close() })
		clients = append(clients, client)
	}
	// The rates are sampled, so the load continues until their ratios are right.
	const expected = "[a 15495 1 4 0] [hot 6093 0 3 0] [b 3300 0 2 2] "
	var actual string
	for deadline := time.Now().Add(testutil.Timeout); actual != expected && time.Now().Before(deadline); {
		for index, client := range clients {
			pipeline := client.Pipeline()
			for _, suffix := range []string{fmt.Sprint(index, "x"), fmt.Sprint(index, "y")} {
				pipeline.MSet(t.Context(), "{a}seat"+suffix, 1, "{a}other"+suffix, 1)
				pipeline.MSet(t.Context(), "{a}cart"+suffix, 1, "{b}cart"+suffix, 1)
				pipeline.Get(t.Context(), "{b}cart"+suffix)
				pipeline.Incr(t.Context(), "hot")
			}
			pipeline.Incr(t.Context(), "hot")
			_, _ = pipeline.Exec(t.Context()) // A refusal only delays the result.
		}
		actual = formatTopTags(t, executable, nodes[0].AdminAddress)
	}
	if actual != expected {
		t.Errorf("the tags have the names, slots, partitions, and relative writes and reads %s, expected %s", actual, expected)
	}
}

// formatTopTags scales the rates so that the first tag has 4 writes.
func formatTopTags(t *testing.T, executable, address string) (text string) {
	output, err := exec.CommandContext(t.Context(), executable, "slots", "top", "--address", address, "--json").Output()
	var tags []map[string]any
	if err != nil || json.Unmarshal(output, &tags) != nil {
		t.Fatalf("slots top printed %s with error %v, expected an array", output, err)
	}
	scaleRate := func(rate any) float64 { return math.Round(4 * rate.(float64) / tags[0]["writes_per_second"].(float64)) }
	for _, tag := range tags {
		text += fmt.Sprint([]any{tag["tag"], tag["slot"], tag["partition"], scaleRate(tag["writes_per_second"]), scaleRate(tag["reads_per_second"])}, " ")
	}
	return text
}
