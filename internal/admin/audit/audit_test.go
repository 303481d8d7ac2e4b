package audit

import (
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// lockableOutput blocks each Write while its mutex is held.
type lockableOutput struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (o *lockableOutput) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.text.Write(data)
}

func (o *lockableOutput) expectCounts(t *testing.T, expectedCounts map[string]int) {
	t.Helper()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for substring, expected := range expectedCounts {
		if count := strings.Count(o.text.String(), substring); count != expected {
			t.Errorf("the log has %q %d times, expected %d. It starts with:\n%.1000s", substring, count, expected, &o.text)
		}
	}
}

func newTestLog() (*Log, *lockableOutput) {
	output := new(lockableOutput)
	return New(slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError}))), output
}

func TestLoginsOfOnePoolTakeTwoRecordsInEachInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, output := newTestLog()
		for intervalCount := 1; intervalCount <= 2; intervalCount++ {
			for port := range 15_000 {
				log.RecordEvent(Event{Kind: KindLogin, User: "shop", Address: fmt.Sprint("[::1]:", 1000+port), Action: "auth", Outcome: OutcomeOK})
			}
			synctest.Wait()
			output.expectCounts(t, map[string]int{"\n": 2*intervalCount - 1, "msg=audit event=login user=shop client=[::1]:1000 action=auth outcome=ok count=1\n": intervalCount})
			time.Sleep(summaryInterval)
			synctest.Wait()
			output.expectCounts(t, map[string]int{"\n": 2 * intervalCount, "client=::1 action=auth outcome=ok count=14999\n": intervalCount})
		}
	})
}

func TestFloodAtBlockedOutputLosesNoCountAndNoOtherKind(t *testing.T) {
	log, output := newTestLog()
	output.mutex.Lock()
	for _, kind := range []Kind{KindRefusal, KindAction} {
		for host := range maxGroupCount + 100 {
			log.RecordEvent(Event{Kind: kind, Address: fmt.Sprintf("host%d:1", host), Action: "set", Outcome: "NOAUTH"})
		}
	}
	log.RecordEvent(Event{Kind: KindLogin, User: "root", Address: "first:1"})
	log.RecordEvent(Event{Kind: KindLogin, User: "root", Address: "second:1"})
	output.mutex.Unlock()
	log.WriteSummary()
	output.expectCounts(t, map[string]int{
		"event=refusal": maxGroupCount + 2, "client=(other) action=set outcome=NOAUTH count=99\n": 1, "event=action": maxGroupCount + 100, "event=login": 2,
	})
}

func TestActionsAreWrittenInOrderBeforeTheIntervalEnds(t *testing.T) {
	for aggregation, expected := range map[Aggregation]string{
		AggregateAll: "1A 1B ", AggregateConsecutive: "1A 2A 1B 1A ", AggregateNone: "1A 1A 1A 1B 1A ",
	} {
		synctest.Test(t, func(t *testing.T) {
			log, output := newTestLog()
			for _, detail := range "AAABA" {
				log.RecordEvent(Event{Kind: KindAction, Detail: string(detail), Aggregation: aggregation})
				synctest.Wait()
			}
			if actual := regexp.MustCompile(`.*count=(\d+) detail=(.)\n`).ReplaceAllString(output.text.String(), "$1$2 "); actual != expected {
				t.Errorf("aggregation %d wrote the counts and details %q, expected %q", aggregation, actual, expected)
			}
		})
	}
}

func TestTextCannotForgeRecord(t *testing.T) {
	log, output := newTestLog()
	log.RecordEvent(Event{Kind: KindAction, User: "a\nb", Detail: "\r\n\x1b[2J" + strings.Repeat("#", 1<<20)})
	log.WriteSummary()
	output.expectCounts(t, map[string]int{"\n": 1, "\r": 0, "\x1b": 0, "#": maxDetailBytes - len("\r\n\x1b[2J")})
}

func BenchmarkRepeatedRefusal(b *testing.B) {
	log, _ := newTestLog()
	b.ReportAllocs()
	for b.Loop() {
		log.RecordEvent(Event{Kind: KindRefusal, User: "shop", Address: "127.0.0.1:40000", Action: "set", Outcome: "NOPERM"})
	}
}
