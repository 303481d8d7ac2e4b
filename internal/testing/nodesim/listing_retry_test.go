//go:build linux

package nodesim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startReads starts a DBSIZE and a GET of partition 1 at m. The GET shows that the partition answers within the deadline.
func (p procedure) startReads(running *sync.WaitGroup, m *Machine) {
	running.Go(func() {
		if reply := p.runCommand(m, "GET", "{a}"); reply != "cart" {
			p.t.Errorf("GET replies %q, expected cart", reply)
		}
	})
	running.Go(func() {
		if reply := p.runCommand(m, "DBSIZE"); reply != "2" {
			p.t.Errorf("DBSIZE replies %q, expected 2", reply)
		}
	})
}

// While two replicas of partition 1 restart, none serves.
func TestListingWaitsUntilAReplicaServes(t *testing.T) {
	runOnEquidistantSites(t, 40*time.Millisecond, func(_ *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		time.Sleep(settlingDuration)
		p.Sites[1][1].Kill()
		p.Sites[2][1].Kill()
		time.Sleep(500 * time.Millisecond)
		var running sync.WaitGroup
		p.startReads(&running, p.Sites[0][0])
		time.Sleep(100 * time.Millisecond)
		p.Sites[1][1].Start()
		p.Sites[2][1].Start()
		running.Wait()
	})
}

// One of the kills falls between the call that pins a snapshot of partition 1 and the call that reads it.
func TestListingTakesAnotherCutAfterTheLossOfASnapshot(t *testing.T) {
	runOnEquidistantSites(t, 40*time.Millisecond, func(_ *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		p.setDelayInsideSites(10 * time.Millisecond)
		for delay := 230 * time.Millisecond; delay < 340*time.Millisecond; delay += 30 * time.Millisecond {
			time.Sleep(2 * settlingDuration)
			var running sync.WaitGroup
			p.startReads(&running, p.Sites[0][0])
			time.Sleep(delay)
			p.Sites[0][1].Kill()
			running.Wait()
			p.Sites[0][1].Start()
		}
	})
}

// runDuringPartitionOutage calls body with a node of the only site whose replica of partition 1 runs.
func runDuringPartitionOutage(t *testing.T, body func(t *testing.T, p procedure, m *Machine)) {
	runOnEquidistantSites(t, 40*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		time.Sleep(settlingDuration)
		p.Sites[1][1].Kill()
		p.Sites[2][1].Kill()
		time.Sleep(settlingDuration)
		body(t, p, p.Sites[0][0])
	})
}

// checkWriteBehindListing requires that a write of partition 0 is answered promptly behind a DBSIZE on its connection.
func (p procedure) checkWriteBehindListing(m *Machine) error {
	const maxDuration = 500 * time.Millisecond
	client := p.newNodeClient(m, 1)
	defer func() { _ = client.Close() }()
	ctx, pipeline, start := p.t.Context(), client.Pipeline(), time.Now()
	pipeline.DBSize(ctx)
	write := pipeline.Incr(ctx, "{b}count")
	_, _ = pipeline.Exec(ctx) // The listing is refused.
	if duration := time.Since(start); write.Err() != nil || duration > maxDuration {
		return fmt.Errorf("%v took %v; expected a result within %v", write, duration, maxDuration)
	}
	return nil
}

func TestListingDelaysNoWriteDuringALongOutage(t *testing.T) {
	runDuringPartitionOutage(t, func(t *testing.T, p procedure, m *Machine) {
		p.runCommand(m, "DBSIZE")
		for range 3 {
			time.Sleep(500 * time.Millisecond)
			testutil.RequireNoError(t, p.checkWriteBehindListing(m))
		}
	})
}

func TestFirstListingOfAnOutageDelaysNoWrite(t *testing.T) {
	runDuringPartitionOutage(t, func(t *testing.T, p procedure, m *Machine) {
		knownissue.ExpectFailure(t, func() error { return p.checkWriteBehindListing(m) })
	})
}

func TestListingAtASiteWithoutTheReplicaDelaysNoWrite(t *testing.T) {
	runDuringPartitionOutage(t, func(t *testing.T, p procedure, _ *Machine) {
		m := p.Sites[1][0]
		p.runCommand(m, "DBSIZE")
		time.Sleep(settlingDuration)
		knownissue.ExpectFailure(t, func() error { return p.checkWriteBehindListing(m) })
	})
}

func TestListingAfterARefusedOneWaitsUntilAReplicaServes(t *testing.T) {
	runDuringPartitionOutage(t, func(t *testing.T, p procedure, m *Machine) {
		p.runCommand(m, "DBSIZE")
		time.Sleep(settlingDuration)
		replies := make(chan string, 1)
		go func() { replies <- p.runCommand(m, "DBSIZE") }()
		time.Sleep(100 * time.Millisecond)
		p.Sites[1][1].Start()
		p.Sites[2][1].Start()
		reply := <-replies
		p.waitForReply(m, "2", "DBSIZE")
		knownissue.ExpectFailure(t, func() error {
			if reply != "2" {
				return fmt.Errorf("DBSIZE replies %q, expected 2", reply)
			}
			return nil
		})
	})
}
