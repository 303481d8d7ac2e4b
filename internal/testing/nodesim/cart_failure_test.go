//go:build linux

package nodesim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var crashedCartCount = flag.Int("crashed-cart-count", 1000, "carts in flight when their node or site crashes")

// partitionTags has a hash tag of each of three partitions, in their order. Partition i is on node i of each site.
var partitionTags = []string{"{b}", "{c}", "{a}"}

// startCarts sends cartCount transactions to m over duration. Each sets the seat with its index for each of tags.
// The result waits for their replies, and returns those that are OK.
func (p procedure) startCarts(m *Machine, tags []string, cartCount int, duration time.Duration) (waitForReplies func() (isAcknowledged []bool)) {
	const connectionCount = 50
	client := redis.NewClient(&redis.Options{Addr: m.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: ReplyLimit, PoolSize: connectionCount})
	var senders sync.WaitGroup
	replies := make([]*redis.Cmd, 0, cartCount)
	for range connectionCount {
		pipeline := client.Pipeline()
		for range cartCount / connectionCount {
			arguments := []any{"MSET"}
			for _, tag := range tags {
				arguments = append(arguments, fmt.Sprint(tag, len(replies)), "held")
			}
			replies = append(replies, pipeline.Do(p.t.Context(), arguments...))
		}
		senders.Go(func() { _, _ = pipeline.Exec(p.t.Context()) })
		time.Sleep(duration / connectionCount)
	}
	return func() (isAcknowledged []bool) {
		senders.Wait()
		_ = client.Close()
		for _, reply := range replies {
			isAcknowledged = append(isAcknowledged, reply.Val() == "OK")
		}
		return isAcknowledged
	}
}

// readCarts reads each partition on its own, and requires that they have the same carts.
func (p procedure) readCarts(site int, tags []string, cartCount int) (seats []any) {
	p.t.Helper()
	client := p.newSiteClient(site)
	defer func() { _ = client.Close() }()
	pipeline := client.Pipeline()
	var replies []*redis.SliceCmd
	for _, tag := range tags {
		keys := make([]string, cartCount)
		for index := range keys {
			keys[index] = fmt.Sprint(tag, index)
		}
		replies = append(replies, pipeline.MGet(p.t.Context(), keys...))
	}
	_, err := pipeline.Exec(p.t.Context())
	testutil.RequireNoError(p.t, err)
	for index, reply := range replies {
		if !slices.Equal(reply.Val(), replies[0].Val()) {
			p.t.Fatalf("the seats of %s are %v, but those of %s are %v", tags[index], reply.Val(), tags[0], replies[0].Val())
		}
	}
	return replies[0].Val()
}

// requireAcknowledgedCarts also requires that the fault has hit carts in flight.
func (p procedure) requireAcknowledgedCarts(seats []any, isAcknowledged []bool) {
	p.t.Helper()
	heldCount, acknowledgedCount := 0, 0
	for index, seat := range seats {
		if seat != nil {
			heldCount++
		}
		if isAcknowledged[index] {
			if acknowledgedCount++; seat == nil {
				p.t.Fatalf("the acknowledged cart %d is lost", index)
			}
		}
	}
	if p.t.Logf("of %d carts, %d are held and %d were acknowledged", len(seats), heldCount, acknowledgedCount); heldCount == 0 || acknowledgedCount == len(seats) {
		p.t.Error("expected both held and unacknowledged carts")
	}
}

func TestCartsInFlightAreDecidedWithinASecondOfACrash(t *testing.T) {
	t.Parallel()
	for name, crashedNodeCount := range map[string]int{"node": 1, "site": len(partitionTags)} {
		t.Run(name, func(t *testing.T) {
			runBootstrappedProcedure(t, siteCount, len(partitionTags), func(t *testing.T, p procedure) {
				site := int(p.scenario.Seed % siteCount)
				time.Sleep(settlingDuration)
				waitForReplies := p.startCarts(p.Sites[site][0], partitionTags, *crashedCartCount, 100*time.Millisecond)
				crashTime := time.Now()
				for _, m := range p.Sites[site][:crashedNodeCount] {
					m.PowerOff()
					time.Sleep(time.Millisecond)
				}
				time.Sleep(200 * time.Millisecond) // The pieces reach the reader's site, so that its reads wait for them.
				seats := p.readCarts((site+1)%siteCount, partitionTags, *crashedCartCount)
				if t.Logf("all seats were read %v after the crash", time.Since(crashTime)); time.Since(crashTime) > time.Second {
					t.Error("expected at most 1s")
				}
				p.requireAcknowledgedCarts(seats, waitForReplies())
			})
		})
	}
}

const (
	outageSiteCount = 5
	outageCartCount = 200
)

// failPartner applies fail to the nodes of the last partition at a majority of the sites, with carts on it and the first in flight.
func (p procedure) failPartner(fail func(*Machine)) (tags []string, isAcknowledged []bool) {
	tags = []string{partitionTags[0], partitionTags[2]}
	time.Sleep(settlingDuration)
	time.AfterFunc(600*time.Millisecond, func() {
		for _, machines := range p.Sites[2:] {
			fail(machines[2])
		}
	})
	isAcknowledged = p.startCarts(p.Sites[0][0], tags, outageCartCount, 700*time.Millisecond)()
	p.waitForReply(p.Sites[1][0], "NOQUORUM", "GET", fmt.Sprint(tags[0], outageCartCount-1))
	return tags, isAcknowledged
}

func (p procedure) requirePromptReply(m *Machine, expected string, arguments ...any) {
	p.t.Helper()
	start := time.Now()
	if reply := p.runCommand(m, arguments...); !strings.HasPrefix(reply, expected) || time.Since(start) > failoverWriteLimit {
		p.t.Fatalf("%v replies %q after %v, expected %q within %v", arguments, reply, time.Since(start), expected, failoverWriteLimit)
	}
}

func TestPartitionServesOtherKeysWhileItsPartnerHasNoMajority(t *testing.T) {
	runBootstrappedProcedure(t, outageSiteCount, len(partitionTags), func(t *testing.T, p procedure) {
		m, blockedKey := p.Sites[1][0], fmt.Sprint("{b}", outageCartCount-1)
		p.waitForReply(m, "[", "FCALL", "onetrip_exec", 4, blockedKey, "{b}hold", "{b}free", "{b}returned", // Keys with refunds share a sweep.
			5, "SET", 1, "expiring", "PX", 8000, 4, "ONEXPIRE", 1, 4, 1, 5, "SET", 2, "held", "PX", 8000, 2, "DECR", 3, 4, "ONEXPIRE", 2, 3, 1)
		tags, isAcknowledged := p.failPartner((*Machine).Kill)
		for index := range 20 {
			p.requirePromptReply(m, "OK", "MSET", "{b}other", index, "{c}other", index)
			p.requirePromptReply(m, "NOQUORUM", "STALEGET", blockedKey)
			time.Sleep(storeFlushDuration / 20)
		}
		p.requirePromptReply(m, "0", "GET", "{b}free") // The sweep has passed the blocked key.
		verification, err := m.GetAdminClient().Verify(t.Context())
		if testutil.RequireNoError(t, err); !strings.Contains(verification.Partitions[0].Replicas[0].Error, "wait for another partition") {
			t.Errorf("the comparison of partition 0 has the result %+v, expected a refusal", verification.Partitions[0])
		}
		for _, machines := range p.Sites {
			machines[0].Kill()
		}
		for _, stopped := range slices.DeleteFunc(p.ListMachines(), (*Machine).IsRunning) {
			stopped.Start()
			time.Sleep(500 * time.Millisecond)
		}
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), p.ListMachines()...))
		time.Sleep(time.Second)
		p.requireAcknowledgedCarts(p.readCarts(0, tags, outageCartCount), isAcknowledged)
		testutil.RequireNoError(t, p.verifyReplicas(t.Context()))
	})
}

// This follows the steps of docs/backup.md for a partition that has lost a majority of its disks.
func TestSalvageDropsTheCartsThatWaitForALostPartition(t *testing.T) {
	runBootstrappedProcedure(t, outageSiteCount, len(partitionTags), func(t *testing.T, p procedure) {
		m, directory := p.Sites[0][0], t.TempDir()
		tags, isAcknowledged := p.failPartner(func(lost *Machine) { restartEmpty(lost) })
		p.requirePromptReply(m, "OK", "SET", "{b}later", "sold")
		time.Sleep(time.Second)
		options := backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: t.Output()}
		_, err := backup.SalvageBackup(t.Context(), backup.SalvageOptions{Options: options}, directory)
		testutil.RequireNoError(t, err)
		restartEmpty(p.ListMachines()...)
		p.waitForSuccess(func(ctx context.Context) error { return m.GetAdminClient().InitializeForRestore(ctx) })
		_, err = backup.RestoreBackup(t.Context(), options, directory)
		testutil.RequireNoError(t, cmp.Or(err, p.verifyReplicas(t.Context())))
		p.requirePromptReply(m, "sold", "GET", "{b}later")
		p.requireAcknowledgedCarts(p.readCarts(0, tags, outageCartCount), isAcknowledged)
	})
}

func (p procedure) restartSecondPartition(clockSkew time.Duration) {
	for _, machines := range p.Sites {
		machines[1].PowerOff()
		machines[1].SetClockSkew(clockSkew)
	}
	for _, machines := range p.Sites {
		machines[1].Start()
	}
}

func TestCartsResumeAfterOnePartitionRestartsWithAnotherTime(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		p.restartSecondPartition(time.Minute)
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", "held", "b", "held")
		time.Sleep(settlingDuration)
		p.requirePromptReply(p.Sites[1][0], "OK", "MSET", "a", "sold", "b", "sold")
	})
}
