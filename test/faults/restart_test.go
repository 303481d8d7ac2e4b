package faults

import (
	"context"
	"flag"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

var restartScale = flag.Float64("restart-scale", 0, "run the rolling restart of 35 nodes under this share of the on-sale load")

// writeInterval is the period of the test's own writes at each node.
const writeInterval = 50 * time.Millisecond

func TestRollingRestartFailsNoWrite(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	c.runRollingRestart(12*time.Second, 0)
}

func TestRollingRestartOf35Nodes(t *testing.T) {
	if *restartScale == 0 {
		t.Skip("needs -restart-scale")
	}
	load := loadWorkload(t, "onsale")
	if err := load.Scale(*restartScale); err != nil {
		t.Fatal(err)
	}
	c := startWorkloadCluster(t, load, localcluster.Options{NodesPerSite: 5})
	t.Log(c.runRollingRestart(140*time.Second, 2).FormatText(true))
}

// restartedNode is one node of a rolling restart, and the state that its writers need.
type restartedNode struct {
	name, target string
	// generation is odd from the SIGTERM until the node is ready again.
	generation atomic.Int64
}

// runRollingRestart restarts one node after another, each as soon as minMargin allows it.
func (c *testCluster) runRollingRestart(loadDuration time.Duration, minMargin int) *bench.Report {
	var nodes []*restartedNode
	for _, node := range c.GetFile().Nodes {
		nodes = append(nodes, &restartedNode{name: node.Name, target: strings.Replace(node.Name, "-", "/", 1)})
	}
	report := c.runUnderLoad(loadDuration, func() {
		defer c.startWriters(nodes)()
		start := time.Now()
		var stopTimes []time.Duration
		for _, node := range nodes {
			c.waitUntilSafeToStop(node.target, minMargin)
			node.generation.Add(1)
			stopTime := time.Now()
			c.ApplyFault("stop", node.target)
			stopTimes = append(stopTimes, time.Since(stopTime).Round(time.Millisecond))
			c.ApplyFault("start", node.target)
			c.waitUntilReady(node.target)
			node.generation.Add(1)
		}
		c.t.Logf("restarted %d nodes in %v; a stop took %v to %v", len(nodes), time.Since(start), slices.Min(stopTimes), slices.Max(stopTimes))
	})
	c.checkNoErrorReplies(report)
	return report
}

func (c *testCluster) waitUntilSafeToStop(target string, minMargin int) {
	c.waitUntil("a safe stop of "+target, func(ctx context.Context) error {
		check, err := c.getAdmin(target).CheckStop(ctx)
		if err == nil {
			err = check.Check(minMargin)
		}
		return err
	})
}

// startWriters writes to all slots through every node, open loop, until the result is called.
func (c *testCluster) startWriters(nodes []*restartedNode) (stop func()) {
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	for _, node := range nodes {
		writers.Go(func() {
			var client *redis.Client
			for clientGeneration := int64(-1); !isStopped.Load(); time.Sleep(writeInterval) {
				generation := node.generation.Load()
				if generation%2 == 0 && generation != clientGeneration {
					client, clientGeneration = c.connectClient(node.target), generation
				}
				if current := client; current != nil {
					writers.Go(func() { c.writeDuringRestart(current, node, generation) })
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		writers.Wait()
		// A draining node answers every request that it has read, so checkWrites must find no other.
		for key, recorded := range c.writes.outcomes {
			if recorded == outcomeUnanswered {
				c.writes.outcomes[key] = outcomeRefused
			}
		}
	}
}

// writeDuringRestart expects acknowledgements. Only a node that was restarted meanwhile may leave writes
// unanswered, and none may answer with an error.
func (c *testCluster) writeDuringRestart(client *redis.Client, node *restartedNode, generation int64) {
	const keyCount = 4
	counts := c.writeKeys(client, keyCount)
	wasRunning := generation%2 == 0 && node.generation.Load() == generation
	if wasRunning && counts[outcomeUnanswered] > 0 || counts[outcomeRefused]+counts[outcomeUnknown] > 0 {
		c.t.Errorf("the outcomes at %s are %v; it was running throughout: %v", node.name, counts, wasRunning)
	}
}
