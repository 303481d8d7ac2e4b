//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkSetReadPipeline returns an error unless all of a pipeline succeeds, which alternates an EXISTS of existsKey
// and of two partitions with a SUNION of {s}1 and {s}2.
func (p procedure) checkSetReadPipeline(existsKey string) error {
	const pairCount = 1000
	client := p.newNodeClient(p.Sites[0][0], 1)
	defer func() { _ = client.Close() }()
	pipeline := client.Pipeline()
	for range pairCount {
		pipeline.Exists(p.t.Context(), existsKey, "a", "b")
		pipeline.SUnion(p.t.Context(), "{s}1", "{s}2")
	}
	calls, _ := pipeline.Exec(p.t.Context()) // Each call has its own error.
	var replies replyCounts
	for _, call := range calls {
		replies.addReply(call.Err())
	}
	testutil.RequireNoError(p.t, replies.checkCodes(2*pairCount, "OK", "OVERLOADED"))
	return replies.checkCodes(2*pairCount, "OK")
}

func TestPipelineOfAlternatingExistsAndSunionGetsNoError(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", "1", "b", "1")
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkSetReadPipeline("{s}3"))
		knownissue.ExpectFailure(t, func() error { return p.checkSetReadPipeline("{s}1") })
	})
}
