//go:build linux

package nodesim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The replicas of partitions 0 and 1 at the client's site get no offers from each other, and return their pieces. Both have a majority throughout.
func TestCartsWhoseOffersTimeOutGetOverloaded(t *testing.T) {
	runBootstrappedProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		const cartCount, interval, cutDuration = 20, 50 * time.Millisecond, 2500 * time.Millisecond
		machines := p.Sites[0]
		setCut := func(isCut bool) {
			for from := range 2 {
				p.network.ChangeCondition(machines[from].address, machines[1-from].address, func(link *simnet.Condition) { link.IsCut = isCut })
			}
		}
		time.Sleep(settlingDuration)
		p.waitForReply(machines[2], "OK", "MSET", "{b}", 1, "{c}", 1)
		setCut(true)
		time.AfterFunc(cutDuration, func() { setCut(false) })
		client := p.newNodeClient(machines[2], cartCount)
		defer func() { _ = client.Close() }()
		var senders sync.WaitGroup
		var replies replyCounts
		for index := range cartCount {
			time.Sleep(interval)
			senders.Go(func() {
				replies.addReply(client.MSet(t.Context(), fmt.Sprint("{b}", index), 1, fmt.Sprint("{c}", index), 1).Err())
			})
		}
		senders.Wait()
		if t.Logf("the replies are %v", replies.counts); replies.counts["OK"] == cartCount {
			t.Error("expected the cut to delay some carts beyond their start deadline")
		}
		testutil.RequireNoError(t, replies.checkCodes(cartCount, "OK", "OVERLOADED"))
	})
}
