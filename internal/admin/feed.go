package admin

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// FeedRead asks for the change feed of a partition above a position. It fails with ErrCutLost if no reachable node retains that.
type FeedRead struct {
	Partition slotmap.PartitionID `json:"partition"`
	After     order.Position      `json:"after"`
	// Prefix selects the keys.
	Prefix []byte `json:"prefix,omitempty"`
}

// FeedStatus describes the change feed, as far as one node knows it.
type FeedStatus struct {
	// Retention is the node's change_retention, or zero.
	Retention time.Duration `json:"retention_ns"`
	// Each ID below NextPartition that Partitions lacks is retired.
	Partitions    []slotmap.PartitionID `json:"partitions"`
	NextPartition slotmap.PartitionID   `json:"next_partition"`
}

// GetFeedStatus calls DataServer.GetFeedStatus.
func (c Client) GetFeedStatus(ctx context.Context) (status FeedStatus, err error) {
	err = c.Call(ctx, http.MethodGet, "/data/feed", nil, &status)
	return status, err
}

// ReadFeed returns frames of package changestream, each with a keychange.Batch. The caller must close the stream.
func (c Client) ReadFeed(ctx context.Context, read FeedRead) (io.ReadCloser, error) {
	return c.openStream(ctx, "/data/feed", read)
}
