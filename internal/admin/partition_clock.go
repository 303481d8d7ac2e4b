package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// ClockBounds bound the Unix time of one partition's clock, with which its replicas date their changes.
type ClockBounds struct {
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
}

// PartitionClocks has the readings of several partitions' clocks at one instant during their request.
type PartitionClocks map[slotmap.PartitionID]ClockBounds

// ReadPartitionClocks calls DataServer.ReadPartitionClocks.
func (c Client) ReadPartitionClocks(ctx context.Context, ids []slotmap.PartitionID) (clocks PartitionClocks, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/clocks", ids, &clocks)
	return clocks, err
}
