//go:build linux

package nodesim

import (
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A pipeline is slowed down without errors. The waits of pairCount pairs exceed the 1.5 s after which a listing is refused.
func TestPipelineOfAlternatingWritesAndListingsGetsNoError(t *testing.T) {
	const pairCount = 10
	runOnEquidistantSites(t, 150*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "{a}", "cart", "{b}", "cart")
		time.Sleep(settlingDuration)
		write := []any{"SET", "listed", 1}
		var pipelineErrors []error
		for _, listing := range [][]any{{"KEYS", "*"}, {"DBSIZE"}} {
			testutil.RequireNoError(t, p.checkRepeatedPipeline(1, write, listing))
			pipelineErrors = append(pipelineErrors, p.checkRepeatedPipeline(pairCount, write, listing))
		}
		knownissue.ExpectFailure(t, func() error { return errors.Join(pipelineErrors...) })
	})
}
