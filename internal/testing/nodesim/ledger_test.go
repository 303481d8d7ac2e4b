//go:build linux

package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

const (
	ledgerAccountCount = 8
	// Each writer has two counters that its transfers increment, and a third that it increments alone.
	countersPerWriter = 3
)

// ledger sends transfers between accounts of many slots, and reads of all its keys. Counters only rise, so in a strictly
// serializable history their values in any two reads are ordered, and include each write that was acknowledged before the read.
type ledger struct {
	cluster *Cluster
	// pause is the mean time between two requests of a client.
	pause     time.Duration
	isStopped atomic.Bool
	// allowsErrors lets clients retry after a refusal, an unknown outcome or a lost connection.
	allowsErrors bool

	keys         []string // the accounts, then the counters
	mutex        sync.Mutex
	acknowledged []int // parallel to keys
	readCounters [][]int
}

// startClients returns a function that stops the clients, and returns the result of the checks.
func (l *ledger) startClients(ctx context.Context) (stopClients func() error) {
	var group errgroup.Group
	group.Go(func() error { return l.runClients(ctx) })
	return func() error {
		l.isStopped.Store(true)
		return group.Wait()
	}
}

// runClients runs a writer and a reader at each site until isStopped is set, and then checks the history and the final state.
func (l *ledger) runClients(ctx context.Context) error {
	c := l.cluster
	l.acknowledged = make([]int, ledgerAccountCount+countersPerWriter*len(c.Sites))
	for index := range l.acknowledged {
		l.keys = append(l.keys, fmt.Sprint("ledger:", index))
	}
	var group errgroup.Group
	for index := range 2 * len(c.Sites) {
		site, random := index/2, rand.New(rand.NewPCG(c.scenario.Seed, uint64(index)))
		client := c.newSiteClient(site)
		defer func() { _ = client.Close() }()
		group.Go(func() (err error) {
			for err == nil && !l.isStopped.Load() {
				if time.Sleep(time.Duration(random.ExpFloat64() * float64(l.pause))); index%2 == 0 {
					err = l.sendWrite(ctx, client, random, ledgerAccountCount+countersPerWriter*site)
				} else {
					_, err = l.readKeys(ctx, client)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	client := c.newSiteClient(0)
	defer func() { _ = client.Close() }()
	if values, err := l.readKeys(ctx, client); !slices.Equal(values, l.acknowledged) {
		return cmp.Or(err, fmt.Errorf("the ledger ends as %v, expected %v", values, l.acknowledged))
	}
	return l.checkReadOrder()
}

func (l *ledger) sendUntilAnswered(ctx context.Context, send func(context.Context) error) error {
	if l.allowsErrors {
		return retryUntilSuccess(ctx, send)
	}
	return send(ctx)
}

func (l *ledger) sendWrite(ctx context.Context, client *redis.Client, random *rand.Rand, firstCounter int) error {
	accounts, amount := random.Perm(ledgerAccountCount), 1+random.IntN(9)
	indexes, increments := []int{accounts[0], accounts[1], firstCounter, firstCounter + 1}, []int{-amount, amount, 1, 1}
	if random.IntN(3) == 0 {
		indexes, increments = []int{firstCounter + 2}, []int{1}
	}
	call, body := []any{"FCALL", "onetrip_exec", len(indexes)}, []any{3, "TOKEN", 1, random.Uint64()}
	for number, index := range indexes {
		call, body = append(call, l.keys[index]), append(body, 3, "INCRBY", 1+number, increments[number])
	}
	err := l.sendUntilAnswered(ctx, func(ctx context.Context) error { return client.Do(ctx, slices.Concat(call, body)...).Err() })
	if err != nil {
		return fmt.Errorf("write %v at %v: %w", call, l.cluster.GetOffset(), err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for number, index := range indexes {
		l.acknowledged[index] += increments[number]
	}
	return nil
}

func (l *ledger) readKeys(ctx context.Context, client *redis.Client) (values []int, err error) {
	var earlierCounters []int
	var texts []any
	if err := l.sendUntilAnswered(ctx, func(ctx context.Context) (err error) {
		earlierCounters = l.getAcknowledgedCounters()
		texts, err = client.MGet(ctx, l.keys...).Result()
		return err
	}); err != nil {
		return nil, fmt.Errorf("read the ledger at %v: %w", l.cluster.GetOffset(), err)
	}
	if values, err = parseLedgerValues(texts, earlierCounters); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readCounters = append(l.readCounters, values[ledgerAccountCount:])
	return values, nil
}

func (l *ledger) getAcknowledgedCounters() []int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.acknowledged[ledgerAccountCount:])
}

// parseLedgerValues returns an error if the values of the ledger's keys have half of a transfer, or lack one of earlierCounters.
func parseLedgerValues(texts []any, earlierCounters []int) (values []int, _ error) {
	for _, text := range texts {
		value, _ := strconv.Atoi(fmt.Sprint(text)) // An absent key counts as 0.
		values = append(values, value)
	}
	counters, isWhole := values[ledgerAccountCount:], sumValues(values[:ledgerAccountCount]) == 0
	for writer := range slices.Chunk(counters, countersPerWriter) {
		isWhole = isWhole && writer[0] == writer[1]
	}
	if !isWhole || !includesCounters(counters, earlierCounters) {
		return nil, fmt.Errorf("the read %v shows half of a transfer, or lacks one of the acknowledged counts %v", values, earlierCounters)
	}
	return values, nil
}

func (l *ledger) checkReadOrder() error {
	slices.SortFunc(l.readCounters, func(a, b []int) int { return sumValues(a) - sumValues(b) })
	for index, later := range l.readCounters[1:] {
		if !includesCounters(later, l.readCounters[index]) {
			return fmt.Errorf("the reads %v and %v show writes in different orders", l.readCounters[index], later)
		}
	}
	l.cluster.logger.Warn("simulator: the ledger is consistent", "reads", len(l.readCounters), "counters", l.acknowledged[ledgerAccountCount:])
	return nil
}

func sumValues(values []int) (sum int) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func includesCounters(later, earlier []int) bool {
	return slices.EqualFunc(later, earlier, func(a, b int) bool { return a >= b })
}
