package booking_test

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/vurelia/onetrip/examples/booking"
)

func checkDuplicateOfRefusedPayment(ctx context.Context, s testShow) {
	var latestRequest []byte
	show := s.interceptTransactions(func(connection net.Conn, request []byte) {
		latestRequest = request
		_, _ = connection.Write(request) // A failure shows in the next read.
	})
	cart, wallet := booking.Cart{{Show: show, Hold: booking.NewHold("ann", 0)}}, "wallet:"+s.Name
	s.requireResult(cart.PlaceHolds(ctx, time.Hour), nil)
	s.requireResult(cart.ConfirmHolds(ctx, wallet, 90), booking.ErrLowBalance)
	s.requireResult(s.direct.Set(ctx, wallet, 150, 0).Err(), nil)
	if replies := s.deliverRequest(latestRequest); !strings.HasPrefix(replies, "-CHECKFAILED") {
		s.t.Fatalf("the delayed duplicate got %q, expected -CHECKFAILED", replies)
	}
	s.requireCounters("[8 7 1]")
	s.requireResult(cart.ConfirmHolds(ctx, wallet, 90), nil)
	if balance := s.direct.Get(ctx, wallet); balance.Val() != "60" {
		s.t.Errorf("%v, expected 60", balance)
	}
}
