package workload

import (
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	// OrderBlockSize is the number of consecutive order records that share a hash tag and are deleted together.
	OrderBlockSize = 64
	// MaxSeatCount bounds the seats and the customers of one sale.
	MaxSeatCount   = 1 << 29
	maxSeatMapSize = 16384
	// stockShare is a sale's stock as a share of the expected demand, so that the last takes are refused.
	stockShare = 0.9
)

// Booking turns a workload into the flow of docs/booking.md. Its hot keys are then shows, each with
// one sale after another, and its ordinary keys are order records. docs/benchmark.md describes the fields.
type Booking struct {
	WriteMix              map[string]float64 `json:"write_mix"`
	ReadMix               map[string]float64 `json:"read_mix"`
	SeatMapsPerSecond     float64            `json:"seat_maps_per_second"`
	SeatMapSize           int                `json:"seat_map_size"`
	SaleSeconds           float64            `json:"sale_s"`
	HoldSeconds           float64            `json:"hold_s"`
	SeatsPerHold          float64            `json:"seats_per_hold"`
	CustomersPerHold      float64            `json:"customers_per_hold"`
	CustomerLimit         int                `json:"customer_limit"`
	SelloutShare          float64            `json:"sellout_share"`
	SelloutQuotaShare     float64            `json:"sellout_quota_share"`
	ContendedShare        float64            `json:"contended_share"`
	CartShare             float64            `json:"cart_share,omitempty"`
	RetryShare            float64            `json:"retry_share"`
	LateConfirmationShare float64            `json:"late_confirmation_share"`
	EarlyExpirySeconds    float64            `json:"early_expiry_s"`
	LateExpirySeconds     float64            `json:"late_expiry_s"`
	RefundTimeoutSeconds  float64            `json:"refund_timeout_s"`
	MaxStalenessSeconds   float64            `json:"max_staleness_s"`
}

var (
	bookingWriteKinds = map[string]Kind{"hold": KindHold, "extend": KindExtend, "confirm": KindConfirm, "release": KindRelease, "take_stock": KindTakeStock}
	bookingReadKinds  = map[string]Kind{"seat": KindGetSeat, "unsold": KindGetUnsold, "available": KindGetAvailable, "customer": KindGetCustomer, "stock": KindGetStock}
)

func (w *Workload) checkBooking() error {
	b := w.Booking
	err := errors.Join(
		checkMix("booking.write_mix", b.WriteMix, bookingWriteKinds),
		checkMix("booking.read_mix", b.ReadMix, bookingReadKinds),
		checkRange("key_count", w.KeyCount, OrderBlockSize*len(w.Topology.Sites), MaxKeyCount),
		checkRange("hot.key_count", w.Hot.KeyCount, 1, MaxHotKeyCount),
		checkRange("booking.seat_maps_per_second", b.SeatMapsPerSecond, 0, maxRate),
		checkRange("booking.seat_map_size", b.SeatMapSize, 1, maxSeatMapSize),
		checkRange("booking.sale_s", b.SaleSeconds, 0.001, maxSeconds),
		checkRange("booking.hold_s", b.HoldSeconds, 0.001, maxSeconds),
		checkRange("booking.seats_per_hold", b.SeatsPerHold, 0.001, 1e6),
		checkRange("booking.customers_per_hold", b.CustomersPerHold, 0.001, 1e6),
		checkRange("booking.customer_limit", b.CustomerLimit, MaxAmount, math.MaxInt8),
		checkRange("booking.sellout_share", b.SelloutShare, 0, 1),
		checkRange("booking.sellout_quota_share", b.SelloutQuotaShare, 0, 1),
		checkRange("booking.contended_share", b.ContendedShare, 0, 1),
		checkRange("booking.cart_share", b.CartShare, 0, 1),
		checkRange("booking.retry_share", b.RetryShare, 0, 1),
		checkRange("booking.late_confirmation_share", b.LateConfirmationShare, 0, 1),
		checkRange("booking.early_expiry_s", b.EarlyExpirySeconds, 0, maxSeconds),
		checkRange("booking.late_expiry_s", b.LateExpirySeconds, 0.001, maxSeconds),
		checkRange("booking.refund_timeout_s", b.RefundTimeoutSeconds, 0.001, maxSeconds),
		checkRange("booking.max_staleness_s", b.MaxStalenessSeconds, 0.001, maxSeconds),
	)
	if size := w.WritesPerSecond * min(b.SaleSeconds, w.DurationSeconds) * max(b.SeatsPerHold, b.CustomersPerHold, MaxAmount); err == nil && size > MaxSeatCount {
		return fmt.Errorf("a sale may need %.0f seats or customers, expected at most %d; lower booking.sale_s", size, MaxSeatCount)
	}
	return err
}

// GetHoldRate returns the holds per second of a booking workload.
func (w *Workload) GetHoldRate() float64 {
	return w.WritesPerSecond * w.Hot.WriteShare * newKindMix(w.Booking.WriteMix, bookingWriteKinds)[KindHold]
}

// SaleID identifies a sale: the sales of a show follow each other without a gap.
type SaleID struct {
	Show     KeyIndex
	Sequence uint32
}

// Sale holds the parameters of one sale. They depend only on the workload, so all generators agree on them.
type Sale struct {
	SaleID
	Start, End                                            time.Duration // of its arrivals, from the start of the load
	SeatCount, CustomerCount, Quota, CustomerLimit, Stock int
	// HoldCount and OperationCount are expected values.
	HoldCount, OperationCount float64
	HoldDuration              time.Duration
	// A hold may end EarlyExpiry before its deadline, and last until LateExpiry after it.
	EarlyExpiry, LateExpiry time.Duration
	// RefundTimeout is how long after its expiry a hold may still count in the quota and for its customer.
	RefundTimeout time.Duration
	MaxStaleness  time.Duration // of a seat map
}

// SaleSchedule derives the sales of a booking workload.
type SaleSchedule struct {
	workload   *Workload
	period     time.Duration
	showShares []float64
}

// NewSaleSchedule returns the schedule of a workload whose Booking is not nil.
func NewSaleSchedule(w *Workload) *SaleSchedule {
	shares := make([]float64, w.Hot.KeyCount)
	for rank, show := range w.ListHotKeys(1) {
		shares[show] = math.Pow(float64(rank+1), -w.Hot.ZipfTheta)
	}
	normalizeWeights(shares)
	return &SaleSchedule{w, convertSeconds(w.Booking.SaleSeconds), shares}
}

// getPhase staggers the shows, so that their sales end at an even rate.
func (s *SaleSchedule) getPhase(show KeyIndex) time.Duration {
	return s.period / time.Duration(len(s.showShares)) * time.Duration(show)
}

// FindSequence returns the sequence number of the sale of show that takes the arrivals at due.
func (s *SaleSchedule) FindSequence(show KeyIndex, due time.Duration) uint32 {
	return uint32((due + s.getPhase(show)) / s.period)
}

// GetSale returns a sale whose size is proportional to its expected demand, or false if the load has no such sale.
func (s *SaleSchedule) GetSale(id SaleID) (Sale, bool) {
	w, b := s.workload, s.workload.Booking
	if int(id.Show) >= len(s.showShares) || id.Sequence > s.FindSequence(id.Show, w.GetDuration()-1) {
		return Sale{}, false
	}
	start := time.Duration(id.Sequence)*s.period - s.getPhase(id.Show)
	sale := Sale{
		SaleID: id, Start: max(start, 0), End: min(start+s.period, w.GetDuration()), CustomerLimit: b.CustomerLimit,
		HoldDuration: convertSeconds(b.HoldSeconds).Round(time.Millisecond), EarlyExpiry: convertSeconds(b.EarlyExpirySeconds), LateExpiry: convertSeconds(b.LateExpirySeconds),
		RefundTimeout: convertSeconds(b.RefundTimeoutSeconds), MaxStaleness: convertSeconds(b.MaxStalenessSeconds),
	}
	seconds, mix := (sale.End-sale.Start).Seconds()*s.showShares[id.Show], newKindMix(b.WriteMix, bookingWriteKinds)
	writeCount := seconds * w.WritesPerSecond * w.Hot.WriteShare
	sale.HoldCount, sale.OperationCount = seconds*w.GetHoldRate(), writeCount+seconds*w.ReadsPerSecond*w.Hot.ReadShare
	// The minimums leave room for a hold in each site's part of the seats and customers.
	sale.SeatCount = max(int(math.Round(sale.HoldCount*b.SeatsPerHold)), MaxAmount*len(w.Topology.Sites))
	sale.CustomerCount = max(int(sale.HoldCount*b.CustomersPerHold), len(w.Topology.Sites))
	sale.Stock = int(math.Ceil(stockShare * writeCount * mix[KindTakeStock] * (1 + MaxAmount) / 2))
	sale.Quota = sale.SeatCount
	// Multiples of the golden ratio spread the sellouts evenly over shows and time.
	if _, fraction := math.Modf((float64(id.Show) + float64(id.Sequence) + 1) * math.Phi); fraction < b.SelloutShare {
		sale.Quota = max(int(float64(sale.SeatCount)*b.SelloutQuotaShare), MaxAmount)
	}
	return sale, true
}
