//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// quotaLoad sends separable transactions that take from or add to the stock of up to three shows, which is mostly near zero. Each also
// increments the sequence number of its shows, so the replies state the serial order on each show.
type quotaLoad struct {
	cluster   *Cluster
	isStopped atomic.Bool

	mutex  sync.Mutex
	events []*quotaEvent
}

// quotaEvent is a transaction with all its retries, or a read of one sequence number.
type quotaEvent struct {
	start, end time.Duration
	// amount is added to the stock of each of shows. It is zero for a read.
	shows  []int
	amount int64
	// stocks and numbers are parallel to shows. They are empty if the check of shows[failedIndex] has failed.
	stocks, numbers []int64
	failedIndex     int

	// successors follow it in the serial order. fixedAt is the first end of it or of an event that follows it.
	successors []*quotaEvent
	fixedAt    time.Duration
	visitState uint8
}

// quotaTags include two in one of three partitions.
var quotaTags = append([]string{"{d}"}, cartTags...)

const quotaClientsPerSite, quotaPipelineLength = 6, 4

// startClients returns a function that stops the clients, and returns the result of the checks.
func (l *quotaLoad) startClients(ctx context.Context) (stopClients func() error) {
	var group errgroup.Group
	for index := range quotaClientsPerSite * len(l.cluster.Sites) {
		client, random := l.cluster.newSiteClient(index/quotaClientsPerSite), rand.New(rand.NewPCG(l.cluster.scenario.Seed, uint64(100+index)))
		group.Go(func() (err error) {
			defer func() { _ = client.Close() }()
			for err == nil && !l.isStopped.Load() {
				time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond)
				err = l.sendPipeline(ctx, client, random)
			}
			return err
		})
	}
	return func() error {
		if l.isStopped.Store(true); group.Wait() != nil {
			return group.Wait()
		}
		return l.checkHistory()
	}
}

func drawQuotaEvent(random *rand.Rand) (event *quotaEvent, request []any) {
	event = &quotaEvent{shows: random.Perm(len(quotaTags))[:1+random.IntN(3)], amount: []int64{0, 0, -1, -1, -2, 3}[random.IntN(6)]}
	if event.amount == 0 {
		event.shows = event.shows[:1]
		return event, []any{"GET", quotaTags[event.shows[0]] + "number"}
	}
	request, body := []any{"FCALL", "onetrip_exec", 2 * len(event.shows)}, []any{3, "TOKEN", 1, random.Uint64()}
	for index, show := range event.shows {
		request = append(request, quotaTags[show]+"stock", quotaTags[show]+"number")
		body = append(body, 4, "CHECK", 2*index+1, "GE", -event.amount, 3, "INCRBY", 2*index+1, event.amount, 2, "INCR", 2*index+2)
	}
	return event, append(request, body...)
}

// sendPipeline repeats each request under its token until it has a result.
func (l *quotaLoad) sendPipeline(ctx context.Context, client *redis.Client, random *rand.Rand) error {
	events, requests := make([]*quotaEvent, 1+random.IntN(quotaPipelineLength)), map[*quotaEvent][]any{}
	for index := range events {
		event, request := drawQuotaEvent(random)
		event.start, events[index], requests[event] = l.cluster.GetOffset(), event, request
	}
	return retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		pipeline, replies := client.Pipeline(), map[*quotaEvent]*redis.Cmd{}
		for _, event := range events {
			if event.end == 0 {
				replies[event] = pipeline.Do(ctx, requests[event]...)
			}
		}
		_, _ = pipeline.Exec(ctx) // Each reply has its own error.
		for _, event := range events {
			if event.end == 0 {
				err = errors.Join(err, l.recordReply(event, replies[event]))
			}
		}
		return err
	})
}

func (l *quotaLoad) recordReply(event *quotaEvent, reply *redis.Cmd) error {
	var failedInstruction int
	switch value := reply.Val(); {
	case event.amount == 0 && (value != nil || errors.Is(reply.Err(), redis.Nil)):
		number, _ := strconv.ParseInt(fmt.Sprint(value), 10, 64) // An absent key counts as 0.
		event.numbers = []int64{number}
	case value != nil:
		for index := range event.shows {
			results := value.([]any)[1+3*index:]
			event.stocks, event.numbers = append(event.stocks, results[1].(int64)), append(event.numbers, results[2].(int64))
		}
	default:
		if _, err := fmt.Sscanf(fmt.Sprint(reply.Err()), "CHECKFAILED %d", &failedInstruction); err != nil {
			return fmt.Errorf("%v has no result", reply)
		}
		event.failedIndex = (failedInstruction - 1) / 3
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event.end, l.events = l.cluster.GetOffset(), append(l.events, event)
	return nil
}

// checkHistory requires that the writes on each show are consecutive, and that a serial order has all shows' orders and the real-time order.
func (l *quotaLoad) checkHistory() error {
	writes, stocks := make([]map[int64]*quotaEvent, len(quotaTags)), make([]map[int64]int64, len(quotaTags))
	for show := range writes {
		writes[show], stocks[show] = map[int64]*quotaEvent{0: {}}, map[int64]int64{0: 0}
	}
	for _, event := range l.events {
		for index, stock := range event.stocks {
			show, number := event.shows[index], event.numbers[index]
			if writes[show][number] != nil {
				return fmt.Errorf("two writes have the number %d of show %d", number, show)
			}
			writes[show][number], stocks[show][number] = event, stock
		}
	}
	for _, event := range l.events {
		for index, number := range event.numbers {
			show := event.shows[index]
			if event.amount != 0 {
				number--
			}
			previous := writes[show][number]
			if previous == nil || event.amount != 0 && (event.stocks[index] != stocks[show][number]+event.amount || event.stocks[index] < 0) {
				return fmt.Errorf("%+v does not follow write %d of show %d, which is %+v", event, number, show, previous)
			}
			previous.successors = append(previous.successors, event)
			if next := writes[show][number+1]; event.amount == 0 && next != nil {
				event.successors = append(event.successors, next)
			}
		}
	}
	for _, event := range l.events {
		if err := event.checkSuccessors(); err != nil {
			return err
		}
	}
	return l.checkFailures(writes, stocks)
}

// checkSuccessors sets fixedAt.
func (e *quotaEvent) checkSuccessors() error {
	const isVisiting, isVisited = 1, 2
	if e.visitState == isVisiting {
		return fmt.Errorf("the write or read of the shows %v with the numbers %v follows itself", e.shows, e.numbers)
	}
	if e.visitState == isVisited {
		return nil
	}
	e.visitState, e.fixedAt = isVisiting, e.end
	for _, successor := range e.successors {
		if err := successor.checkSuccessors(); err != nil {
			return err
		}
		e.fixedAt = min(e.fixedAt, successor.fixedAt)
	}
	if e.visitState = isVisited; e.fixedAt < e.start {
		return fmt.Errorf("the write or read of the shows %v with the numbers %v started at %v, but precedes one that ended at %v", e.shows, e.numbers, e.start, e.fixedAt)
	}
	return nil
}

// checkFailures requires that each failed check was false for a stock that its show can have had meanwhile.
func (l *quotaLoad) checkFailures(writes []map[int64]*quotaEvent, stocks []map[int64]int64) error {
	failureCount := 0
	for _, event := range l.events {
		if len(event.numbers) > 0 {
			continue
		}
		show, isJustified := event.shows[event.failedIndex], false
		for number, write := range writes[show] {
			next := writes[show][number+1]
			isJustified = isJustified || stocks[show][number]+event.amount < 0 && write.start <= event.end && (next == nil || event.start <= next.fixedAt)
		}
		if failureCount++; !isJustified {
			return fmt.Errorf("%+v has failed although show %d had enough stock", event, show)
		}
	}
	if l.cluster.logger.Warn("simulator: the quotas are consistent", "events", len(l.events), "failures", failureCount); failureCount == 0 {
		return errors.New("no check has failed")
	}
	return nil
}
