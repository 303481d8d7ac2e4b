//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkRepeatedPipeline returns an error unless all of a pipeline succeeds, which has commands repeatCount times.
func (p procedure) checkRepeatedPipeline(repeatCount int, commands ...[]any) error {
	replies := p.runRepeatedPipeline(repeatCount, commands...)
	testutil.RequireNoError(p.t, replies.checkCodes(repeatCount*len(commands), "OK", "OVERLOADED"))
	return replies.checkCodes(repeatCount*len(commands), "OK")
}

func (p procedure) runRepeatedPipeline(repeatCount int, commands ...[]any) *replyCounts {
	client := p.newNodeClient(p.Sites[0][0], 1)
	defer func() { _ = client.Close() }()
	pipeline := client.Pipeline()
	for range repeatCount {
		for _, arguments := range commands {
			pipeline.Do(p.t.Context(), arguments...)
		}
	}
	calls, _ := pipeline.Exec(p.t.Context()) // Each call has its own error.
	var replies replyCounts
	for _, call := range calls {
		replies.addReply(call.Err())
	}
	return &replies
}

// checkPublicationPipeline returns an error unless all of a pipeline of transactions succeed, which each publish on both channels.
func (p procedure) checkPublicationPipeline(commandName, firstChannel, secondChannel string) error {
	return p.checkRepeatedPipeline(3000, []any{"MULTI"}, []any{commandName, firstChannel, 1}, []any{commandName, secondChannel, 1}, []any{"EXEC"})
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
