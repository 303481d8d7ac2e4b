package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// AcceptTimePath is the path of the route that returns an AcceptedTime.
const AcceptTimePath = "/accept-time"

// ClockStep is how many milliseconds most wall clocks have stepped ahead, or back if negative.
type ClockStep int64

func (s ClockStep) String() string {
	step := time.Duration(s) * time.Millisecond
	if step < 0 {
		return fmt.Sprint(-step, " back")
	}
	return fmt.Sprint(step, " ahead")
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

// describeClockStep returns a paragraph for the table if a partition has a pending step.
func (s *Status) describeClockStep() string {
	for _, p := range s.Partitions {
		if p.PendingClockStep != 0 {
			return fmt.Sprintf("\nMost wall clocks have stepped %v, so absolute deadlines are refused.\n"+
				"Repair the clocks, or run 'onetrip accept-time' if they are right.\n", p.PendingClockStep)
		}
	}
	return ""
}
