package bench

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// readinessInterval is the period of the health checks of Options.ShouldFollowReadiness.
const readinessInterval = 100 * time.Millisecond

// followReadiness keeps new requests from member while its /readyz fails, until ctx ends.
func (r *run) followReadiness(ctx context.Context, member *node) {
	client := admin.Client{Address: member.adminAddress, Credentials: r.Credentials}
	for timer.SleepFor(ctx, readinessInterval) == nil {
		isWithdrawn := client.CheckReadiness(ctx) != nil
		for class := range member.pools {
			member.pools[class].isWithdrawn.Store(isWithdrawn)
		}
	}
}
