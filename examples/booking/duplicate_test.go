package booking_test

import (
	"context"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/examples/booking"
)

// recordingClient keeps the arguments of its latest FCALL.
type recordingClient struct {
	redis.UniversalClient
	arguments []any
}

func (c *recordingClient) FCall(ctx context.Context, function string, keys []string, arguments ...any) *redis.Cmd {
	command := c.UniversalClient.FCall(ctx, function, keys, arguments...)
	c.arguments = command.Args()
	return command
}

func checkDuplicateOfRefusedPayment(ctx context.Context, s testShow) {
	client, wallet := &recordingClient{UniversalClient: s.Client}, "wallet:"+s.Name
	s.Client = client
	cart := booking.Cart{{Show: s.Show, Hold: booking.NewHold("ann", 0)}}
	s.requireResult(cart.PlaceHolds(ctx, time.Hour), nil)
	s.requireResult(cart.ConfirmHolds(ctx, wallet, 90), booking.ErrLowBalance)
	s.requireResult(client.Set(ctx, wallet, 150, 0).Err(), nil)
	if err := client.Do(ctx, client.arguments...).Err(); !redis.HasErrorPrefix(err, "CHECKFAILED") {
		s.t.Fatalf("the delayed duplicate returned %v, expected CHECKFAILED", err)
	}
	s.requireCounters("[8 7 1]")
	s.requireResult(cart.ConfirmHolds(ctx, wallet, 90), nil)
	if balance := client.Get(ctx, wallet); balance.Val() != "60" {
		s.t.Errorf("%v, expected 60", balance)
	}
}
