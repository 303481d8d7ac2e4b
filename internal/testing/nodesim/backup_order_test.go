//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCutsHavePrefixes reads cuts through coordinator, while one client of m alternately increments a key of each partition.
// Any prefix of its writes has counts that differ by at most one.
func (p procedure) checkCutsHavePrefixes(coordinator, m *Machine) (violation error) {
	for _, key := range counterKeys {
		p.waitForReply(m, "OK", "SET", key, 0)
	}
	ctx, stopWriter := context.WithCancel(p.t.Context())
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
	for index := 0; index < 20 && violation == nil; index++ {
		time.Sleep(time.Duration(index) * 17 * time.Millisecond)
		values, err := readNewCut(p.t.Context(), coordinator)
		testutil.RequireNoError(p.t, err)
		first, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[0]]))
		if second, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[1]])); first == 0 || first != second && first != second+1 {
			violation = fmt.Errorf("a cut has the counts %d and %d, which no instant had", first, second)
		}
	}
	stopWriter()
	testutil.RequireNoError(p.t, writer.Wait())
	return violation
}

func TestBackupCutHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer(t *testing.T) {
	for _, skew := range []time.Duration{350 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				p.restartSecondPartition(skew)
				testutil.RequireNoError(t, p.checkCutsHavePrefixes(p.Sites[0][0], p.Sites[0][0]))
			})
		})
	}
}

// The coordinating node has no link to the client's site, whose replicas serve through a relay.
func TestBackupCutHasAPrefixOfWritesAtAnUnreachableSite(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.restartSecondPartition(380 * time.Millisecond)
		time.Sleep(settlingDuration)
		p.ChangeLinks(func(from, to int) bool { return min(from, to) == 0 && max(from, to) == 1 }, func(link *simnet.Condition) { link.IsCut = true })
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkCutsHavePrefixes(p.Sites[0][0], p.Sites[1][0]))
	})
}
