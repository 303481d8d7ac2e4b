package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// The range of BarrierRequest.MaxReplyDelay.
const (
	MinBarrierReplyDelay = 100 * time.Millisecond
	MaxBarrierReplyDelay = time.Second
)

// BarrierRequest asks for a Barrier, which needs cluster version 3.
type BarrierRequest struct {
	// MaxReplyDelay bounds the time for which the barrier withholds a reply. If that is too short, the result is IsLate.
	MaxReplyDelay time.Duration `json:"max_reply_delay_ns"`
}

// Barrier is the state of the whole cluster at one instant during its request.
type Barrier struct {
	// IsLate means that a partition has passed the barrier after the MaxReplyDelay of another. No other field is then set.
	IsLate    bool          `json:"is_late,omitempty"`
	Positions cut.Positions `json:"positions"`
	// NextPartition is above the ID of each partition so far. The lower ones that Positions lacks are retired.
	NextPartition slotmap.PartitionID `json:"next_partition"`
	// Age is at most the time from that instant to the response.
	Age time.Duration `json:"age_ns"`
	// Clocks has the interval of the true time of each partition, as of the response.
	Clocks PartitionClocks `json:"clocks"`
}

// CreateBarrier calls DataServer.CreateBarrier.
func (c Client) CreateBarrier(ctx context.Context, request BarrierRequest) (created Barrier, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/barrier", request, &created)
	return created, err
}
