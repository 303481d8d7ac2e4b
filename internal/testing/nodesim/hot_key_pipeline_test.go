//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPipelineOfWritesOnCommonKeysInTwoPartitionsGetsNoError(t *testing.T) {
	const commandCount = 2000
	runOnEquidistantSites(t, 100*time.Millisecond, func(t *testing.T, p procedure) {
		p.setDelayInsideSites(500 * time.Microsecond) // With localDelay, the partitions keep up with the pipeline.
		write := []any{"MSET", "a", 1, "b", 1}
		p.waitForReply(p.Sites[0][0], "OK", write...)
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkRepeatedPipeline(commandCount, []any{"MSET", "{a}a", 1, "{a}b", 1}))
		testutil.RequireNoError(t, p.checkRepeatedPipeline(replica.InitialPieceWindow, write))
		knownissue.ExpectFailure(t, func() error { return p.checkRepeatedPipeline(commandCount, write) })
	})
}

func TestPipelineOfWritesBetweenReadsOfTwoPartitionsGetsNoError(t *testing.T) {
	runOnEquidistantSites(t, 100*time.Millisecond, func(t *testing.T, p procedure) {
		p.setDelayInsideSites(500 * time.Microsecond)
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", 1, "b", 1)
		time.Sleep(settlingDuration)
		read, write := []any{"MGET", "a", "b"}, []any{"INCR", "a"}
		testutil.RequireNoError(t, p.checkRepeatedPipeline(100, read, write))
		knownissue.ExpectFailure(t, func() error { return p.checkRepeatedPipeline(1000, read, write) })
	})
}
