package audit

import (
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func (o *lockableOutput) countEvents() (recordCount, eventCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, match := range regexp.MustCompile(`count=(\d+)`).FindAllStringSubmatch(o.text.String(), -1) {
		count, _ := strconv.Atoi(match[1]) // The pattern has only digits.
		recordCount, eventCount = recordCount+1, eventCount+count
	}
	return recordCount, eventCount
}

func TestEachFailedLoginIsWrittenBeforeItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, output := newTestLog()
		for loginCount := 1; loginCount <= 2*maxBatchBurst; loginCount++ {
			log.RecordEvent(Event{Kind: KindFailedLogin, User: "shop", Address: "host:1"})
			log.WriteFailedLogins()
			if _, eventCount := output.countEvents(); eventCount != loginCount {
				t.Fatalf("the log has %d of %d failed logins", eventCount, loginCount)
			}
		}
		log.WriteSummary()
	})
}

func TestFloodOfFailedLoginsTakesBoundedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, duration = 100, 50 * time.Second
		log, output := newTestLog()
		var clients sync.WaitGroup
		var loginCount atomic.Int64
		start := time.Now()
		for host := range hostCount {
			clients.Go(func() {
				for time.Since(start) < duration {
					requestTime := time.Now()
					log.RecordEvent(Event{Kind: KindFailedLogin, User: "shop", Address: fmt.Sprintf("host%d:1", host)})
					if log.WriteFailedLogins(); time.Since(requestTime) > batchInterval {
						t.Errorf("a reply waited %v, expected at most %v", time.Since(requestTime), batchInterval)
					}
					loginCount.Add(1)
				}
			})
		}
		clients.Wait()
		maxRecordCount := hostCount + (maxBatchBurst+int(duration/batchInterval)+1)*(maxBatchGroupCount+1)
		if recordCount, eventCount := output.countEvents(); recordCount > maxRecordCount || eventCount != int(loginCount.Load()) {
			t.Errorf("%d records count %d of %d failed logins, expected all in at most %d", recordCount, eventCount, loginCount.Load(), maxRecordCount)
		}
		log.WriteSummary()
	})
}
