package faults

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

func (c *testCluster) setScheme(target, name string) {
	c.t.Helper()
	c.waitUntil("the switch to "+name, func(ctx context.Context) error { return c.getAdmin(target).SetScheme(ctx, name) })
	if actual := c.getStatus(target).Policy; actual != name {
		c.t.Fatalf("the policy is %s, expected %s", actual, name)
	}
}

func TestEverySchemeOnHotKeys(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.workload.Hot.WriteShare, c.workload.Hot.ReadShare, c.workload.Hot.InitialStock = 0.8, 0.8, 800
	for _, name := range synthesis.Names {
		c.setScheme("tokyo", name)
		report := c.runUnderLoad(2*time.Second, func() {})
		if report.Checks.Stock.ConcurrentCount == 0 {
			t.Errorf("under %s, no operation on a hot key was concurrent with another site's", name)
		}
	}
}

func TestFault17ContinuousSchemeSwitchesWithCrashes(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(12*time.Second, func() {
		for index, name := range synthesis.Names {
			// Even rounds kill the node that requested the switch, and odd rounds another one.
			requester, target, survivor := c.sites[index], c.sites[(index+index%2)%7], c.sites[(index+3)%7]
			go func() { _ = c.getAdmin(requester).SetScheme(t.Context(), name) }() // The crash may interrupt it.
			time.Sleep(time.Duration(10+index*90) * time.Millisecond)
			c.ApplyFault("kill", target)
			c.setScheme(survivor, name)
			c.ApplyFault("start", target)
			c.waitUntilReady(target)
		}
	})
}
