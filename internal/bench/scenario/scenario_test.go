package scenario

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
)

func TestEveryCommandHasACase(t *testing.T) {
	words := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(commandCases, " "), ";", "")) + " auth quit reset")
	for _, spec := range command.ListSpecs() {
		if spec.Class != command.ClassUnsupported && !slices.Contains(words, spec.Name) {
			t.Errorf("commandCases lacks %s", spec.Name)
		}
	}
}

func TestScenariosPassOnACluster(t *testing.T) {
	cluster := Cluster{File: clustertest.Start(t, localcluster.Options{PartitionCount: 2}).GetFile()}
	for name, run := range map[string]func() (*Report, error){
		"commands": func() (*Report, error) {
			return RunCommands(t.Context(), CommandOptions{Cluster: cluster, RepeatCount: 1, Filter: regexp.MustCompile("")})
		},
		"expiry": func() (*Report, error) {
			return RunExpiry(t.Context(), ExpiryOptions{Cluster: cluster, HoldCount: 5000, CounterCount: 7, Window: time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := run()
			if err != nil {
				t.Fatal(err)
			}
			if report.ViolationCount > 0 || len(report.Rows) < 3 {
				t.Fatalf("the report is %+v, expected at least 3 rows and no violation", report)
			}
		})
	}
}

func TestCheckerFindsWrongAnswers(t *testing.T) {
	origin := time.Now()
	newCall := func(second int, result error) call {
		start := origin.Add(time.Duration(second) * time.Second)
		return call{start, start.Add(100 * time.Millisecond), result}
	}
	newSession := func(second int, result error, customer string, seats ...int) *session {
		return &session{hold: booking.NewHold(customer, seats...), placement: newCall(second, result)}
	}
	// The first hold has 4 seats of a quota of 8, from second 0 to second 10.
	for name, test := range map[string]struct {
		confirmations, releases []call
		second                  *session
		isWrong                 bool
	}{
		"seat granted twice":         {nil, nil, newSession(5, nil, "bob", 3), true},
		"seat granted after expiry":  {nil, nil, newSession(11, nil, "bob", 3), false},
		"sold seat granted":          {[]call{newCall(1, nil)}, nil, newSession(11, nil, "bob", 3), true},
		"quota exceeded":             {nil, nil, newSession(5, nil, "bob", 4, 5, 6, 7, 8), true},
		"customer limit exceeded":    {nil, nil, newSession(5, nil, "ann", 4, 5, 6), true},
		"sold out by a hold":         {nil, nil, newSession(5, booking.ErrSoldOut, "bob", 4, 5, 6, 7, 8), true},
		"sold out by a sale":         {[]call{newCall(1, nil)}, nil, newSession(5, booking.ErrSoldOut, "bob", 4, 5, 6, 7, 8), false},
		"expired seat taken":         {nil, nil, newSession(11, booking.ErrSeatTaken, "bob", 3), true},
		"quota held before refund":   {nil, nil, newSession(11, booking.ErrQuotaHeld, "bob", 4, 5, 6, 7, 8), false},
		"quota held after refund":    {nil, nil, newSession(13, booking.ErrQuotaHeld, "bob", 4, 5, 6, 7, 8), true},
		"limit counts released hold": {nil, []call{newCall(1, nil)}, newSession(5, booking.ErrCustomerLimit, "ann", 4, 5, 6), true},
		"valid hold ended":           {[]call{newCall(1, booking.ErrHoldEnded)}, nil, newSession(5, nil, "bob", 9), true},
		"confirmed after expiry":     {[]call{newCall(11, nil)}, nil, newSession(5, nil, "bob", 9), true},
		"sold and released":          {[]call{newCall(1, nil)}, []call{newCall(1, nil)}, newSession(5, nil, "bob", 9), true},
	} {
		r := bookingRun{BookingOptions: BookingOptions{SeatCount: 32, HoldDuration: 10 * time.Second, RefundTimeout: 2 * time.Second}, recorder: newRecorder()}
		first := newSession(0, nil, "ann", 0, 1, 2, 3)
		first.confirmations, first.releases = test.confirmations, test.releases
		r.checkSessions([]*session{first, test.second})
		if isWrong := r.report.ViolationCount > 0; isWrong != test.isWrong {
			t.Errorf("%s: the violations are %q, expected any: %t", name, r.report.Violations, test.isWrong)
		}
	}
}
