// Package pacing limits the rate at which backups and comparisons scan the replicas of a node.
package pacing

import (
	"context"

	"golang.org/x/time/rate"
)

// A scanned row costs its size plus ScanRowCost. See journal/design/data-transfers.md for the rate.
const (
	ScanRowCost       = 128
	scanCostPerSecond = 256 << 20
	// scanSliceCost is the work between two waits for the limiter, well under a millisecond.
	scanSliceCost = 256 << 10
)

// NewScanLimiter returns the limiter that all scans of a node's replicas share.
func NewScanLimiter() *rate.Limiter { return rate.NewLimiter(scanCostPerSecond, scanSliceCost) }

// ScanPacer charges the rows of one scan to a node's limiter.
type ScanPacer struct {
	Limiter *rate.Limiter
	Speed   float64
	// SendKeepAlive tells the requester that the scan continues.
	SendKeepAlive func() error
	pendingCost   int
}

// ChargeRow counts a row of size bytes, and waits for the limiter after each scanSliceCost.
func (p *ScanPacer) ChargeRow(ctx context.Context, size int) error {
	if p.pendingCost += size + ScanRowCost; p.pendingCost < scanSliceCost {
		return nil
	}
	cost := int(float64(p.pendingCost) / p.Speed)
	p.pendingCost = 0
	if err := p.SendKeepAlive(); err != nil {
		return err
	}
	return WaitForCost(ctx, p.Limiter, cost)
}

// WaitForCost waits until limiter admits cost, which may exceed its burst.
func WaitForCost(ctx context.Context, limiter *rate.Limiter, cost int) error {
	for ; cost > 0; cost -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(cost, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
