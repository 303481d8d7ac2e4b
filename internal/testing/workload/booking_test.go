package workload

import (
	"bytes"
	"math"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/workloads"
)

func TestSalesMatchTheirArrivals(t *testing.T) {
	load, err := Parse(workloads.Booking)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, load.Scale(0.003))
	schedule, holdCounts := NewSaleSchedule(load), map[Sale]float64{}
	for site := range load.Topology.Sites {
		generator := NewGenerator(load, knowledge.Site(site), 1)
		for operation, hasNext := generator.GenerateOperation(); hasNext; operation, hasNext = generator.GenerateOperation() {
			if operation.Kind != KindHold {
				continue
			}
			sale, exists := schedule.GetSale(SaleID{operation.Key, schedule.FindSequence(operation.Key, operation.Due)})
			if !exists || operation.Due < sale.Start || operation.Due >= sale.End {
				t.Fatalf("%+v is outside its sale %+v", operation, sale)
			}
			holdCounts[sale]++
		}
	}
	if expected := 4*load.Hot.KeyCount - 1; len(holdCounts) != expected {
		t.Errorf("got %d sales, expected %d", len(holdCounts), expected)
	}
	for sale, count := range holdCounts {
		if math.Abs(count-sale.HoldCount) > 5*math.Sqrt(sale.HoldCount) {
			t.Errorf("got %v holds in %+v", count, sale)
		}
	}
}

func TestInvalidBookingFieldIsNamed(t *testing.T) {
	for _, test := range [][3]string{
		{`"hold": 46`, `"reserve": 46`, `booking.write_mix has unknown operation "reserve"`},
		{`"hold_s": 5,`, ``, "booking.hold_s is 0"},
		{`"customer_limit": 6`, `"customer_limit": 3`, "booking.customer_limit is 3"},
		{`"key_count": 60000000`, `"key_count": 100`, "key_count is 100, expected 448"},
		{`"seats_per_hold": 20`, `"seats_per_hold": 1000`, "lower booking.sale_s"},
	} {
		_, err := Parse(bytes.Replace(workloads.Booking, []byte(test[0]), []byte(test[1]), 1))
		testutil.RequireError(t, err, test[2])
	}
}
