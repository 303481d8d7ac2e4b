package router

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

const (
	// CreditGrowth is the most that one reply adds to the credits, and so their growth in a round trip.
	CreditGrowth = 32
	// One reply closes at most 1/creditSmoothing of the distance to operation.MaxCreditCost, so a preempted execution has little effect.
	creditSmoothing = 8
	// creditLifetime is how long credits remain while less than 1/CreditGrowth of them is used.
	creditLifetime = 10 * time.Second
)

// Credits limits a connection's operations in flight whose cost shows only at their execution. The replicas grant
// credits by the costs in their replies. See journal/design/measured-costs.md.
type Credits struct {
	usedCount atomic.Int64
	// countOffset is the number of credits minus InitialCreditCount.
	countOffset atomic.Int64
	expiryTime  time.Time // owned by the caller of TakeCredit
}

func (c *Credits) getCount() int64 { return operation.InitialCreditCount + c.countOffset.Load() }

// HasCredit reports whether a further operation may be submitted.
func (c *Credits) HasCredit() bool { return c.usedCount.Load() < c.getCount() }

// TakeCredit precedes a submission. It must not be called concurrently.
func (c *Credits) TakeCredit(now time.Time) {
	if now.After(c.expiryTime) {
		c.countOffset.Store(0)
	}
	if CreditGrowth*c.usedCount.Add(1) >= c.getCount() {
		c.expiryTime = now.Add(creditLifetime)
	}
}

// ReturnCredit follows the reply.
func (c *Credits) ReturnCredit() { c.usedCount.Add(-1) }

// RecordCost takes a Reply.Cost above 0, before ReturnCredit. Unused credits do not grow, and at least one remains.
func (c *Credits) RecordCost(cost uint16) {
	count, usableCount := c.getCount(), max(CreditGrowth*c.usedCount.Load(), operation.InitialCreditCount)
	// With a weight in proportion to cost, the credits converge to MaxCreditCost divided by the mean cost.
	weight := min(float64(cost)*CreditGrowth/operation.MaxCreditCost, 1.0/creditSmoothing)
	change := min(int64(math.Ceil(weight*float64(operation.MaxCreditCost/int64(cost)-count))), max(usableCount-count, 0))
	c.countOffset.Store(count + change - operation.InitialCreditCount)
}
