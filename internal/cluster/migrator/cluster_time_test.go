package migrator

import (
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestClusterTimesAreComparedOnlyWithUpperEnds(t *testing.T) {
	const now, later = order.Timestamp(time.Hour), order.Timestamp(3 * time.Hour)
	for name, test := range map[string]struct {
		source, destination order.Interval
		isAccepted          bool
	}{
		"equal times":                      {order.NewInstant(now), order.NewInstant(now), true},
		"later destination":                {order.NewInstant(now), order.NewInstant(later), false},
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
	source := order.Interval{Earliest: order.Timestamp(time.Hour), Latest: order.Timestamp(3 * time.Hour)}
	knownissue.ExpectFailure(t, func() error {
		if checkSameClusterTime(source, order.NewInstant(source.Latest), source) == nil {
			return errors.New("checkSameClusterTime accepted a destination whose lower end is two hours beyond that of the source")
		}
		return nil
	})
}
