//go:build linux

package nodesim

import (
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
