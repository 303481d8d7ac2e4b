package migrator

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestClusterTimesAreComparedOnlyWithUpperEnds(t *testing.T) {
	const now, later = order.Timestamp(time.Hour), order.Timestamp(3 * time.Hour)
	for name, test := range map[string]struct {
		source, destination order.Interval
		isAccepted          bool
	}{
		"equal times":                      {order.NewInstant(now), order.NewInstant(now), true},
		"later destination":                {order.NewInstant(now), order.NewInstant(later), false},
		"destination later by 1.5 s":       {order.NewInstant(now), order.NewInstant(now.Add(1500 * time.Millisecond)), false},
		"later source":                     {order.NewInstant(later), order.NewInstant(now), false},
		"source without an upper end":      {order.Interval{Earliest: now}, order.NewInstant(later), false},
		"destination without an upper end": {order.NewInstant(later), order.Interval{Earliest: now}, false},
	} {
		if err := checkSameClusterTime(test.source, test.destination, test.source); (err == nil) != test.isAccepted {
			t.Errorf("%s: checkSameClusterTime returned %v; expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}

func TestSlotsDoNotMoveFromOpenIntervalToLaterClusterTime(t *testing.T) {
	open := order.Interval{Earliest: order.Timestamp(time.Hour), Latest: order.Timestamp(3 * time.Hour)}
	for lead, isAccepted := range map[time.Duration]bool{2 * time.Hour: false, 3 * time.Second: false, time.Second: true} {
		closed := order.NewInstant(open.Earliest.Add(lead))
		if err := checkSameClusterTime(open, closed, open); (err == nil) != isAccepted {
			t.Errorf("checkSameClusterTime returned %v for a destination with lead %v; expected acceptance to be %t", err, lead, isAccepted)
		}
		if err := checkSameClusterTime(closed, open, closed); (err == nil) != isAccepted {
			t.Errorf("checkSameClusterTime returned %v for a source with lead %v; expected acceptance to be %t", err, lead, isAccepted)
		}
	}
}
