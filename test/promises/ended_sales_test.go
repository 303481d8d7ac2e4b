package promises

import (
	"fmt"
	"slices"
	"sync"
	"testing"
)

// Each site opens a sale whose holds need several proposals of the sweep, and whose counter expires just after them.
// Some sites read the seats meanwhile, and the others only the counter.
func TestEndedSalesLeaveNoKeys(t *testing.T) {
	t.Parallel()
	const holdCount = 200
	r := startRun(t, scenario{name: "ended-sales", nodesPerSite: 1}, *maxClockError)
	var group sync.WaitGroup
	for _, node := range r.nodes {
		counter := fmt.Sprintf("{sale:%d}available", node.index)
		commands, seats := [][]string{{"TOKEN", counter, "open"}, {"SET", counter, "0", "PX", "1001"}}, []string{}
		for index := range holdCount {
			seat := fmt.Sprintf("{sale:%d}seat:%d", node.index, index)
			commands, seats = append(commands, []string{"SET", seat, "held", "PX", "1000"}, []string{"ONEXPIRE", seat, counter, "1"}), append(seats, seat)
		}
		c := r.newClient(node)
		readInteger := func(words ...string) int64 {
			reply, _ := r.sendUntilSuccess(c, newCommand(words...))[0].reply.(int64)
			return reply
		}
		group.Go(func() {
			defer c.closeConnection()
			r.sendUntilSuccess(c, &operation{kind: kindOther, commands: wrapTransaction(commands...)})
			r.waitUntil("the end of "+counter, r.progressTimeout, func() bool {
				if node.index%2 == 1 {
					if count := readInteger(slices.Concat([]string{"EXISTS"}, seats)...); count%holdCount != 0 {
						t.Errorf("%d of %d holds with one deadline exist", count, holdCount)
					}
				}
				return readInteger("PTTL", counter) < 0
			})
			if count := readInteger(slices.Concat([]string{"EXISTS", counter}, seats)...); count != 0 {
				t.Errorf("%d keys exist after the deadline of %s; expected none", count, counter)
			}
		})
	}
	group.Wait()
}
