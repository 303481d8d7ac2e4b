//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkPublicationPipeline returns an error unless all of a pipeline of transactions succeed, which each publish on both channels.
func (p procedure) checkPublicationPipeline(commandName, firstChannel, secondChannel string) error {
	const transactionCount = 3000
	client := p.newNodeClient(p.Sites[0][0], 1)
	defer func() { _ = client.Close() }()
	pipeline := client.Pipeline()
	for range transactionCount {
		for _, arguments := range [][]any{{"MULTI"}, {commandName, firstChannel, 1}, {commandName, secondChannel, 1}, {"EXEC"}} {
			pipeline.Do(p.t.Context(), arguments...)
		}
	}
	calls, _ := pipeline.Exec(p.t.Context()) // Each call has its own error.
	var replies replyCounts
	for _, call := range calls {
		if call.Name() == "exec" {
			replies.addReply(call.Err())
		}
	}
	testutil.RequireNoError(p.t, replies.checkCodes(transactionCount, "OK", "OVERLOADED"))
	return replies.checkCodes(transactionCount, "OK")
}

func TestPipelineOfPublicationsInTwoPartitionsGetsNoError(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.setDelayInsideSites(500 * time.Microsecond) // With localDelay, the partitions keep up with the pipeline.
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkPublicationPipeline("PUBLISH", "{a}a", "{a}b"))
		testutil.RequireNoError(t, p.checkPublicationPipeline("PUBLISH", "a", "b"))
	})
}

func TestPipelineOfShardPublicationsInTwoPartitionsGetsNoError(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.setDelayInsideSites(500 * time.Microsecond)
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkPublicationPipeline("SPUBLISH", "{a}a", "{a}b"))
		testutil.RequireNoError(t, p.checkPublicationPipeline("SPUBLISH", "a", "b"))
	})
}

func TestPipelineOfPublicationsOnLongLinksGetsNoError(t *testing.T) {
	runOnEquidistantSites(t, 600*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "1", "{b}", "1")
		time.Sleep(5 * time.Second)
		testutil.RequireNoError(t, p.checkPublicationPipeline("PUBLISH", "a", "b"))
	})
}
