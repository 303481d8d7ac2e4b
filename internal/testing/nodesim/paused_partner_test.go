//go:build linux

package nodesim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCartsDuringPartnerPause sends carts on partitions 0 and 1 through the node of partition 2 at clientSite, and pauses
// the node of partition 1 at site 0 meanwhile. Every partition keeps a majority, so it returns an error unless all get OK.
func (p procedure) checkCartsDuringPartnerPause(clientSite int) error {
	const cartCount, interval, pauseDuration = 100, 10 * time.Millisecond, 3 * time.Second
	const cartCountBeforePause = 20
	m, partner := p.Sites[clientSite][2], p.Sites[0][1]
	time.Sleep(settlingDuration)
	p.waitForReply(m, "OK", "MSET", "{b}", 1, "{c}", 1)
	client := p.newNodeClient(m, cartCount)
	defer func() { _ = client.Close() }()
	var tasks sync.WaitGroup
	var replies replyCounts
	for index := range cartCount {
		time.Sleep(interval)
		if index == cartCountBeforePause {
			partner.SetPaused(true)
			tasks.Go(func() {
				time.Sleep(pauseDuration)
				partner.SetPaused(false)
			})
		}
		tasks.Go(func() {
			replies.addReply(client.MSet(p.t.Context(), fmt.Sprint("{b}", index), 1, fmt.Sprint("{c}", index), 1).Err())
		})
	}
	tasks.Wait()
	p.t.Logf("the replies are %v", replies.counts)
	return replies.checkCodes(cartCount, "OK")
}

func TestPausedPartnerNodeCausesNoNoquorumAtItsSite(t *testing.T) {
	runBootstrappedProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartsDuringPartnerPause(0))
	})
}

// This is the control of TestPausedPartnerNodeCausesNoNoquorumAtItsSite.
func TestPausedPartnerNodeCausesNoNoquorumAtAnotherSite(t *testing.T) {
	runBootstrappedProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkCartsDuringPartnerPause(1))
	})
}
