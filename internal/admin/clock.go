package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/admin/health"
)

// AcceptTimePath is the path of the route that returns an AcceptedTime.
const AcceptTimePath = "/accept-time"

// ClockStep is how many milliseconds most wall clocks have stepped ahead, or back if negative.
type ClockStep int64

func (s ClockStep) String() string {
	return health.FormatClockStep(time.Duration(s) * time.Millisecond)
}

// AcceptedTime is the result of AcceptTime.
type AcceptedTime struct {
	// Step is zero if none was pending.
	Step ClockStep `json:"step_ms"`
	// WallTime is what most wall clocks showed.
	WallTime time.Time `json:"wall_time"`
}

// AcceptTime states that the wall clocks of most sites are right. It can be repeated.
func (c Client) AcceptTime(ctx context.Context) (accepted AcceptedTime, err error) {
	err = c.callWithTimeout(ctx, http.MethodPost, AcceptTimePath, struct{}{}, &accepted)
	return accepted, err
}
