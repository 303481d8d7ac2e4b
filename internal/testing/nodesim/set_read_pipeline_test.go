//go:build linux

package nodesim

import (
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkSetReadPipeline returns an error unless all of a pipeline succeeds, which alternates an EXISTS of existsKey
// and of two partitions with a SUNION of {s}1 and {s}2.
func (p procedure) checkSetReadPipeline(existsKey string) error {
	return p.checkRepeatedPipeline(1000, []any{"EXISTS", existsKey, "a", "b"}, []any{"SUNION", "{s}1", "{s}2"})
}

func TestPipelineOfAlternatingExistsAndSunionGetsNoError(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", "1", "b", "1")
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkSetReadPipeline("{s}3"))
		testutil.RequireNoError(t, p.checkSetReadPipeline("{s}1"))
	})
}

// No key of the EXISTS is written. See journal/bugs/exists-before-sunion-is-refused.md.
func TestPipelineOfExistsAndSunionGetsNoErrorWhileASetIsWritten(t *testing.T) {
	const pairCount = 1000
	runOnEquidistantSites(t, 100*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", "1", "b", "1")
		time.Sleep(settlingDuration)
		checkDuringWrites := func(writtenKey string) error {
			var writing sync.WaitGroup
			defer writing.Wait()
			for member := range 40 {
				writing.Go(func() {
					time.Sleep(time.Duration(member) * 25 * time.Millisecond)
					p.runCommand(p.Sites[1][0], "SADD", writtenKey, member)
				})
			}
			time.Sleep(500 * time.Millisecond)
			replies := p.runRepeatedPipeline(pairCount, []any{"EXISTS", "{s}1", "a", "b"}, []any{"SUNION", "{s}1", "{s}2"})
			testutil.RequireNoError(t, replies.checkCodes(2*pairCount, "OK", "OVERLOADED", "NOQUORUM"))
			return replies.checkCodes(2*pairCount, "OK")
		}
		testutil.RequireNoError(t, checkDuringWrites("{s}3"))
		testutil.RequireNoError(t, checkDuringWrites("{s}2"))
	})
}
