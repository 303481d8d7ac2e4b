// Command demo runs each booking recipe once against a cluster, and prints its result and latency.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/examples/booking"
)

func main() {
	address := flag.String("address", "127.0.0.1:7400", "client address of a node")
	flag.Parse()
	if err := runDemo(*address); err != nil {
		log.Fatal(err)
	}
}

func runDemo(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	cluster, err := client.New(client.Options{Sites: []client.Site{{ClientAddresses: []string{address}}}})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Close() }()
	show := booking.Show{Client: cluster, Name: "demo:" + rand.Text(), SeatCount: 5000, CustomerLimit: 6}
	ann, bob, cai := booking.NewHold("ann", 0, 1, 2, 3), booking.NewHold("bob", 4, 5, 6, 7), booking.NewHold("cai", 8, 9)
	placeHold := func(hold booking.Hold, duration time.Duration) func() error {
		return func() error { return show.PlaceHold(ctx, hold, duration) }
	}
	for _, step := range []struct {
		description string
		expected    error
		run         func() error
	}{
		{"open a sale with a quota of 8", nil, func() error { return show.OpenSale(ctx, 8) }},
		{"ann holds seats 0 to 3", nil, placeHold(ann, time.Minute)},
		{"the same request is resent", nil, placeHold(ann, time.Minute)},
		{"its outcome is resolved", nil, func() error { return show.ResolveHold(ctx, ann) }},
		{"bob asks for seats 3 and 4", booking.ErrSeatTaken, placeHold(booking.NewHold("bob", 3, 4), time.Minute)},
		{"ann asks for three more", booking.ErrCustomerLimit, placeHold(booking.NewHold("ann", 10, 11, 12), time.Minute)},
		{"ann extends", nil, func() error { return show.ExtendHold(ctx, ann, 10*time.Minute) }},
		{"ann confirms", nil, func() error { return show.ConfirmHold(ctx, ann) }},
		{"bob holds seats 4 to 7 for 2 s", nil, placeHold(bob, 2*time.Second)},
		{"cai asks for two seats", booking.ErrQuotaHeld, placeHold(booking.NewHold("cai", 8, 9), time.Minute)},
		{"bob abandons the hold", nil, func() error { time.Sleep(3 * time.Second); return nil }},
		{"cai holds seats 8 and 9", nil, placeHold(cai, time.Minute)},
		{"bob confirms too late", booking.ErrHoldEnded, func() error { return show.ConfirmHold(ctx, bob) }},
		{"cai releases", nil, func() error { return show.ReleaseHold(ctx, cai) }},
		{"cai asks for five seats", booking.ErrTooFewUnsold, placeHold(booking.NewHold("cai", 4, 5, 6, 7, 8), time.Minute)},
		{"read the map of 5,000 seats", nil, func() error { _, err := show.GetSeatMap(ctx); return err }},
	} {
		start := time.Now()
		if err := step.run(); !errors.Is(err, step.expected) {
			return errors.Join(fmt.Errorf("%s: expected the result %q", step.description, formatResult(step.expected)), err)
		}
		fmt.Printf("%-32s %5d ms  %s\n", step.description, time.Since(start).Milliseconds(), formatResult(step.expected))
	}
	return nil
}

func formatResult(err error) string {
	if err == nil {
		return "OK"
	}
	return err.Error()
}
