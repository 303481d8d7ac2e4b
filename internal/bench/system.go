package bench

import (
	"context"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/security"
	"github.com/vurelia/onetrip/internal/timer"
)

// system provides what waits in the kernel. Tests replace it, to run on a simulated clock.
type system interface {
	dialAddress(ctx context.Context, address string) (net.Conn, error)
	newSleeper() sleeper
}

// sleeper has the methods of timer.Sleeper.
type sleeper interface {
	SleepUntil(deadline time.Time) bool
	Close()
}

type operatingSystem struct{ credentials security.Credentials }

func (s operatingSystem) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	return s.credentials.DialContext(ctx, "tcp", address)
}

func (operatingSystem) newSleeper() sleeper { return timer.NewSleeper() }
