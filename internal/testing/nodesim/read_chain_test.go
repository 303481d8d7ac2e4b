//go:build linux

package nodesim

import (
	"fmt"
	"slices"
	"sync"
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

// See journal/bugs/write-behind-long-chain-is-refused.md.
func TestWriteBehindALongChainOfReadsGetsNoErrorOnLongLinks(t *testing.T) {
	runOnEquidistantSites(t, 600*time.Millisecond, func(t *testing.T, p procedure) {
		p.waitForReply(p.Sites[0][0], "OK", "MSET", "a", "1", "b", "1")
		time.Sleep(settlingDuration)
		checkPipelines := func(readCount int) error {
			var writing sync.WaitGroup
			defer writing.Wait()
			for index := range 200 {
				writing.Go(func() {
					time.Sleep(time.Duration(index) * 50 * time.Millisecond)
					p.runCommand(p.Sites[1][0], "SET", "b", index)
				})
			}
			commands := slices.Concat([][]any{{"MSET", "a", 1, "b", 1}}, slices.Repeat([][]any{{"MGET", "a", "b"}}, readCount), [][]any{{"SET", "a", 2}})
			for range 5 {
				if err := p.runRepeatedPipeline(1, commands...).checkCodes(len(commands), "OK"); err != nil {
					return err
				}
			}
			return nil
		}
		testutil.RequireNoError(t, checkPipelines(10))
		testutil.RequireNoError(t, checkPipelines(20))
	})
}
