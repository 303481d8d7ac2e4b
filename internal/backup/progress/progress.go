// Package progress prints progress bars, one line at a time, so that they suit a log as well as a terminal.
package progress

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	barWidth      = 20
	printInterval = 2 * time.Second
)

// FormatBar returns a bar that is filled to fraction, which is clamped to [0, 1].
func FormatBar(fraction float64) string {
	return fmt.Sprintf("[%-*s]", barWidth, strings.Repeat("=", int(min(max(fraction, 0), 1)*barWidth)))
}

// Bar prints the progress of one task until Finish. It is safe for concurrent use.
type Bar struct {
	output      io.Writer
	label, unit string
	total       int64
	startTime   time.Time
	// doneCount includes skippedCount, which does not count toward the rate.
	doneCount, skippedCount atomic.Int64
	stop                    chan struct{}
	printer                 sync.WaitGroup
}

// StartBar starts a bar over total units, such as "keys". The total may be an estimate, or zero if unknown.
func StartBar(output io.Writer, label string, total int64, unit string) *Bar {
	b := &Bar{output: output, label: label, unit: unit, total: total, startTime: time.Now(), stop: make(chan struct{})}
	b.printer.Go(func() {
		ticker := time.NewTicker(printInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				b.printLine(b.total)
			case <-b.stop:
				return
			}
		}
	})
	return b
}

// AddDone records count finished units. A negative count takes back those of a failed attempt.
func (b *Bar) AddDone(count int64) { b.doneCount.Add(count) }

// AddSkipped records count units that an earlier run has finished.
func (b *Bar) AddSkipped(count int64) {
	b.doneCount.Add(count)
	b.skippedCount.Add(count)
}

// Finish stops the bar and prints its last line, which is full if err is nil.
func (b *Bar) Finish(err error) {
	close(b.stop)
	b.printer.Wait()
	if err == nil {
		b.total = b.doneCount.Load()
	}
	b.printLine(b.total)
}

func (b *Bar) printLine(total int64) {
	doneCount := b.doneCount.Load()
	amount := fmt.Sprint(doneCount)
	if total > 0 {
		amount = fmt.Sprintf("%s %d of %d", FormatBar(float64(doneCount)/float64(total)), doneCount, max(total, doneCount))
	}
	rate := float64(doneCount-b.skippedCount.Load()) / time.Since(b.startTime).Seconds()
	fmt.Fprintf(b.output, "%s %s %s, %.0f %s/s\n", b.label, amount, b.unit, rate, b.unit)
}
