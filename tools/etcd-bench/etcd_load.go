package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// drainTimeout is how long after the load an operation may still be answered.
	drainTimeout = 4 * time.Second
	// An arrival that finds maxPendingCount operations of its site in progress stays unanswered.
	maxPendingCount = 10_000
)

// etcdLoad is one load on an etcdCluster.
type etcdLoad struct {
	cluster  *etcdCluster
	workload *workload.Workload
	seed     uint64
	filler   string
	start    time.Time

	mutex                sync.Mutex
	milliseconds, floors []float64
	siteCounts           []int64
	completionCount      int
	unansweredCount      int
	// Warm-up included: units of stock that were granted, and that unanswered operations may have taken.
	grantedUnits, unknownUnits int64
}

func (c *etcdCluster) measureLoad(ctx context.Context, load *workload.Workload, class workload.Class, seed uint64) (measurement, error) {
	l := &etcdLoad{cluster: c, workload: load, seed: seed, siteCounts: make([]int64, len(c.clients))}
	for len(l.filler) < load.ValueBytes[1] {
		l.filler += rand.Text()
	}
	if _, err := c.clients[c.leader][0].Put(ctx, l.getStockKey(), strconv.FormatInt(load.Hot.InitialStock, 10)); err != nil {
		return measurement{}, err
	}
	l.start = time.Now()
	loadContext, cancel := context.WithDeadline(ctx, l.start.Add(load.GetDuration()+drainTimeout))
	defer cancel()
	var group sync.WaitGroup
	for site := range c.clients {
		group.Go(func() { l.generateLoad(loadContext, knowledge.Site(site)) })
	}
	time.Sleep(warmup)
	initialCPU, initialError := c.sumCPUSeconds(ctx)
	group.Wait()
	finalCPU, finalError := c.sumCPUSeconds(ctx)
	if err := errors.Join(initialError, finalError, c.waitUntilReady(ctx)); err != nil {
		return measurement{}, err
	}
	result := measurement{
		latency:               bench.Latency{Count: int64(len(l.floors)), Milliseconds: summarizeValues(l.milliseconds), Floors: summarizeValues(l.floors)},
		goodput:               float64(l.completionCount) / (load.GetDuration() - warmup).Seconds(),
		unansweredShare:       float64(l.unansweredCount) / float64(max(l.unansweredCount+len(l.floors), 1)),
		siteCounts:            l.siteCounts,
		cpuSecondsPerThousand: 1000 * (finalCPU - initialCPU) / float64(max(len(l.floors), 1)),
	}
	if class == workload.ClassHotWrite {
		return result, l.checkStock(ctx)
	}
	return result, nil
}

func (l *etcdLoad) getStockKey() string { return fmt.Sprintf("%d:stock", l.seed) }

// generateLoad starts each operation of site when it is due, and waits for all of them.
func (l *etcdLoad) generateLoad(ctx context.Context, site knowledge.Site) {
	sleeper := timer.NewSleeper()
	defer sleeper.Close()
	var group sync.WaitGroup
	defer group.Wait()
	pending := make(chan struct{}, maxPendingCount)
	generator := workload.NewGenerator(l.workload, site, l.seed)
	for index := 0; ctx.Err() == nil; index++ {
		operation, hasNext := generator.GenerateOperation()
		if !hasNext {
			return
		}
		sleeper.SleepUntil(l.start.Add(operation.Due))
		select {
		case pending <- struct{}{}:
			group.Go(func() {
				l.recordOperation(site, operation, l.executeOperation(ctx, l.cluster.clients[site][index%clientsPerSite], operation) == nil)
				<-pending
			})
		default:
			l.recordOperation(site, operation, false)
		}
	}
}

func (l *etcdLoad) executeOperation(ctx context.Context, client *clientv3.Client, operation workload.Operation) (err error) {
	key := fmt.Sprintf("%010x:r:%d", l.seed, operation.Key)
	switch operation.Kind {
	case workload.KindTakeStock:
		err = takeStock(ctx, client, l.getStockKey(), int64(operation.Amount))
	case workload.KindGet:
		_, err = client.Get(ctx, key) // linearizable by default
	default:
		minSize, maxSize := l.workload.ValueBytes[0], l.workload.ValueBytes[1]
		_, err = client.Put(ctx, key, l.filler[:minSize+int(operation.Key)%(maxSize-minSize+1)])
	}
	return err
}

// takeStock is the fastest compare-and-swap loop: the first read is local, and a failed comparison
// returns the current value in the same round trip.
func takeStock(ctx context.Context, client *clientv3.Client, key string, amount int64) error {
	read, err := client.Get(ctx, key, clientv3.WithSerializable())
	if err == nil && len(read.Kvs) == 0 {
		read, err = client.Get(ctx, key) // This member has not applied the initial stock yet.
	}
	if err != nil {
		return err
	}
	for entries := read.Kvs; ; {
		stock, err := parseStock(entries)
		if err != nil {
			return err
		}
		swap, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", entries[0].ModRevision)).
			Then(clientv3.OpPut(key, strconv.FormatInt(stock-amount, 10))).Else(clientv3.OpGet(key)).Commit()
		if err != nil || swap.Succeeded {
			return err
		}
		entries = swap.Responses[0].GetResponseRange().Kvs
	}
}

func parseStock(entries []*mvccpb.KeyValue) (int64, error) {
	if len(entries) == 0 {
		return 0, errors.New("the stock key is missing")
	}
	return strconv.ParseInt(string(entries[0].Value), 10, 64)
}

func (l *etcdLoad) recordOperation(site knowledge.Site, operation workload.Operation, isAnswered bool) {
	end := time.Since(l.start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isAnswered {
		if l.unknownUnits += int64(operation.Amount); operation.Due >= warmup {
			l.unansweredCount++
		}
		return
	}
	if l.grantedUnits += int64(operation.Amount); end >= warmup && end < l.workload.GetDuration() {
		l.completionCount++
	}
	if latency := end - operation.Due; operation.Due >= warmup {
		l.siteCounts[site]++
		l.milliseconds = append(l.milliseconds, 1000*latency.Seconds())
		l.floors = append(l.floors, float64(latency)/float64(l.workload.Topology.GetFloor(site)))
	}
}

func (l *etcdLoad) checkStock(ctx context.Context) error {
	read, err := l.cluster.clients[l.cluster.leader][0].Get(ctx, l.getStockKey())
	if err != nil {
		return err
	}
	stock, err := parseStock(read.Kvs)
	if taken := l.workload.Hot.InitialStock - stock; err == nil && (taken < l.grantedUnits || taken > l.grantedUnits+l.unknownUnits) {
		return fmt.Errorf("%d units of stock were taken, expected %d to %d", taken, l.grantedUnits, l.grantedUnits+l.unknownUnits)
	}
	return err
}

// summarizeValues sorts values, and returns their mean and p99.
func summarizeValues(values []float64) (summary bench.Summary) {
	if len(values) == 0 {
		return summary
	}
	slices.Sort(values)
	for _, value := range values {
		summary.Mean += value / float64(len(values))
	}
	summary.P99 = values[int(math.Ceil(0.99*float64(len(values))))-1]
	return summary
}
