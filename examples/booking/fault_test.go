package booking_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/bench/scenario"
	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
)

// TestSevenSitesUnderFaults sells small shows from every site. RunBooking checks that no seat is granted
// twice, that each refusal was true, and that every counter balances at every site.
func TestSevenSitesUnderFaults(t *testing.T) {
	const faultInterval = 2 * time.Second
	faults := []string{
		"skew-clock 5000 site1", "skew-clock -5000 site4",
		"kill site0 site3", "start site0 site3",
		"pause site1", "resume site1",
		"partition site0 site2", "heal",
		"pause site0 site1 site5 site6", "resume site0 site1 site5 site6",
		"skew-clock 0 site1 site4",
	}
	cluster := clustertest.Start(t, localcluster.Options{Topology: clustertest.NewTopology(7, 10*time.Millisecond), StatusInterval: 5 * time.Millisecond})
	ctx, cancel := context.WithCancel(t.Context())
	var report *scenario.Report
	var err error
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		report, err = scenario.RunBooking(ctx, scenario.BookingOptions{
			Cluster: scenario.Cluster{File: cluster.GetFile()}, Duration: time.Duration(len(faults)+2) * faultInterval,
			SessionsPerSecond: 60, SeatCount: 160, SessionsPerShow: 200, HoldDuration: time.Second,
			RefundTimeout: 6 * time.Second, // No hold is refunded while a majority is paused.
		})
	}()
	for _, fault := range faults {
		time.Sleep(faultInterval)
		words := strings.Fields(fault)
		cluster.ApplyFault(words[0], words[1:]...)
	}
	if <-done; err != nil {
		t.Fatal(err)
	}
	if err := report.WriteTable(t.Output()); err != nil {
		t.Fatal(err)
	}
	if report.ViolationCount > 0 {
		t.Errorf("%d answers were wrong", report.ViolationCount)
	}
	for _, outcome := range []string{
		booking.ErrSoldOut.Error(), booking.ErrSeatTaken.Error(), booking.ErrQuotaHeld.Error(), booking.ErrCustomerLimit.Error(),
		booking.ErrHoldEnded.Error(), "holds resolved at another site",
	} {
		if report.Counts[outcome] == 0 {
			t.Errorf("the run never had the outcome %q", outcome)
		}
	}
}
