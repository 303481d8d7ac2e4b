//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// One client alternately increments a key of each partition, so any prefix of its writes has counts that differ by at most one.
func TestBackupCutHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer(t *testing.T) {
	for _, skew := range []time.Duration{350 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				m := p.Sites[0][0]
				p.restartSecondPartition(skew)
				for _, key := range counterKeys {
					p.waitForReply(m, "OK", "SET", key, 0)
				}
				ctx, stopWriter := context.WithCancel(t.Context())
				defer stopWriter()
				var writer errgroup.Group
				writer.Go(func() error {
					for index := 0; ctx.Err() == nil; index++ {
						if reply, expected := p.runCommand(m, "INCR", counterKeys[index%2]), strconv.Itoa(index/2+1); reply != expected {
							return fmt.Errorf("INCR replied %q; expected %q", reply, expected)
						}
					}
					return nil
				})
				for index := range 20 {
					time.Sleep(time.Duration(index) * 17 * time.Millisecond)
					values, err := readNewCut(t.Context(), m)
					testutil.RequireNoError(t, err)
					first, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[0]]))
					if second, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[1]])); first == 0 || first != second && first != second+1 {
						t.Errorf("the cut has the counts %d and %d, which no instant had", first, second)
					}
				}
				stopWriter()
				testutil.RequireNoError(t, writer.Wait())
			})
		})
	}
}
