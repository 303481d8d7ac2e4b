package promises

import (
	"context"
	"time"
)

const clusterClientProbeInterval = 250 * time.Millisecond

// runClusterClientProbes checks what keeps the answers to a cluster client right, until ctx ends. Such a client
// sums DBSIZE over the masters, and can pipeline a CHECK and its write without MULTI.
func (r *run) runClusterClientProbes(ctx context.Context, c *client) {
	defer c.closeConnection()
	for key := getStaticKey(0); ctx.Err() == nil; time.Sleep(clusterClientProbeInterval) {
		slots := newCommand("CLUSTER", "SLOTS")
		unguarded := &operation{kind: kindMalformedWrite, commands: [][]string{{"CHECK", key, "ABSENT"}, {"SET", key, "unguarded"}}}
		if c.sendBatch(slots, unguarded); slots.batch == 0 || !slots.isSuccess() {
			continue
		}
		if ranges := slots.reply.([]any); len(ranges) != 1 || ranges[0].([]any)[0] != int64(0) || ranges[0].([]any)[1] != int64(16383) {
			r.t.Errorf("expected one master with the slots 0 to 16383: %v", slots)
			return
		}
	}
}
