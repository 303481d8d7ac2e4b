//go:build linux

package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Each MGET shares a key with the next one, and an INCR of its other key follows it.
func TestPipelinedChainOfReadsAndWritesGetsNoError(t *testing.T) {
	runBootstrappedProcedure(t, 3, 4, func(t *testing.T, p procedure) {
		time.Sleep(settlingDuration)
		client := p.newNodeClient(p.Sites[2][0], 1)
		defer func() { _ = client.Close() }()
		checkChain := func(chainLength int) error {
			pipeline := client.Pipeline()
			getKey := func(index int) string { return fmt.Sprint(chainLength, ":", index) }
			var reads []*redis.SliceCmd
			for index := range chainLength {
				reads = append(reads, pipeline.MGet(t.Context(), getKey(index), getKey(index+1)))
				pipeline.Incr(t.Context(), getKey(index))
			}
			_, err := pipeline.Exec(t.Context())
			for _, read := range reads {
				if read.Err() == nil && (read.Val()[0] != nil || read.Val()[1] != nil) {
					t.Errorf("%v shows a later write; expected two nulls", read)
				}
			}
			return err
		}
		testutil.RequireNoError(t, checkChain(200))
		testutil.RequireNoError(t, checkChain(600))
	})
}
