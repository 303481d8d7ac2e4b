package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The only peers of node 0 at other sites are nodes 2 and 4. Nodes 3 and 5, a majority of the written partition, keep serving.
func TestNodeWithoutRemotePeersReachesAServingPartition(t *testing.T) {
	s := newSimulation(t)
	checkWriteAfterKills := func(nodes ...config.NodeID) error {
		for _, id := range nodes {
			s.killNode(s.nodes[id])
		}
		s.runFor(time.Second)
		write := s.submitWrite(1)
		if s.runFor(replyLimit); !write.isSuccessful() {
			return fmt.Errorf("the write got %.60q; expected a success", write.reply)
		}
		return nil
	}
	testutil.RequireNoError(t, checkWriteAfterKills(1, 2))
	knownissue.ExpectFailure(t, func() error { return checkWriteAfterKills(4) })
}
