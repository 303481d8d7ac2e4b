package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	onetrip "github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/examples/onetripexec"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

var (
	holdRate     = flag.Float64("hold-rate", 0, "holds a second from all sites in TestHoldLatencyByClient, which is skipped without it")
	holdDuration = flag.Duration("hold-duration", 12*time.Second, "length of each load of TestHoldLatencyByClient, of which the first third is not measured")
)

const (
	heldShowCount, heldSeatCount, heldCustomerLimit = 600, 1_000_000, 6
	// holdPoolSize exceeds the holds that one node has in flight at one share.
	holdPoolSize = 1024
)

// holdPlacer holds seats of the show with the hash tag showName.
type holdPlacer func(ctx context.Context, showName string, hold booking.Hold, duration time.Duration) error

// placeHoldWithGoRedis sends the recipe of docs/booking.md.
func placeHoldWithGoRedis(client redis.Cmdable) holdPlacer {
	return func(ctx context.Context, showName string, hold booking.Hold, duration time.Duration) error {
		show, count := booking.Show{Name: showName}, len(hold.Seats)
		unsold, available, customer := onetripexec.Key(show.GetUnsoldKey()), onetripexec.Key(show.GetAvailableKey()), onetripexec.Key(show.GetCustomerKey(hold.Customer))
		commands := []onetripexec.Command{
			{"CHECK", unsold, "EXISTS"}, {"CHECK", unsold, "GE", count}, {"CHECK", customer, "LE", heldCustomerLimit - count}, {"CHECK", available, "GE", count},
			{"TOKEN", available, hold.ID}, {"DECRBY", available, count}, {"INCRBY", customer, count},
		}
		for _, number := range hold.Seats {
			seat := onetripexec.Key(show.GetSeatKey(number))
			commands = append(commands, []onetripexec.Command{
				{"CHECK", seat, "ABSENT"}, {"SET", seat, "held:" + hold.ID + ":" + hold.Customer, "PX", duration.Milliseconds()},
				{"ONEXPIRE", seat, available, 1}, {"ONEXPIRE", seat, customer, -1},
			}...)
		}
		_, err := onetripexec.RunCommands(ctx, client, commands...)
		return err
	}
}

// sendHolds sends holds from every site in an open loop. It returns their sorted latencies in floors, from the time at which each was due.
func sendHolds(t *testing.T, load *workload.Workload, placers []holdPlacer) (floors []float64, failureCount int) {
	var running sync.WaitGroup
	var mutex sync.Mutex
	start := time.Now()
	for due := time.Duration(0); due < *holdDuration; due += time.Duration(rand.ExpFloat64() / *holdRate * float64(time.Second)) {
		if rand.N(*holdDuration/4) > due {
			continue // The rate rises for a quarter of the load, while the pools connect.
		}
		time.Sleep(time.Until(start.Add(due)))
		running.Go(func() {
			site, firstSeat := rand.N(len(placers)), rand.N(heldSeatCount-workload.MaxAmount)
			hold := booking.NewHold(strconv.Itoa(rand.N(heldSeatCount)), []int{firstSeat, firstSeat + 1, firstSeat + 2, firstSeat + 3}[:1+rand.N(workload.MaxAmount)]...)
			err := placers[site](t.Context(), strconv.Itoa(rand.N(heldShowCount)), hold, 5*time.Second)
			latency := time.Since(start) - due
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && !redis.HasErrorPrefix(err, "CHECKFAILED") && !isBookingRefusal(err) {
				failureCount++
			} else if due >= *holdDuration/3 {
				floors = append(floors, float64(latency)/float64(load.Topology.GetFloor(knowledge.Site(site))))
			}
		})
	}
	running.Wait()
	slices.Sort(floors)
	return floors, failureCount
}

func isBookingRefusal(err error) bool {
	return errors.Is(err, booking.ErrSeatTaken) || errors.Is(err, booking.ErrCustomerLimit)
}

func newStockClient(t *testing.T, node clusterfile.Node) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{node.ShardAddress}, ClusterStateReloadInterval: time.Second, PoolSize: holdPoolSize})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func newOwnClient(t *testing.T, node clusterfile.Node) *onetrip.Client {
	client, err := onetrip.New(onetrip.Options{Sites: []onetrip.Site{{ClientAddresses: []string{node.ClientAddress}, ShardAddresses: []string{node.ShardAddress}}}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func connectFullDuplex(t *testing.T, node clusterfile.Node) holdPlacer {
	pipeliner, err := newStockClient(t, node).AutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true, FullDuplexMaxHold: time.Hour})
	testutil.RequireNoError(t, err)
	return placeHoldWithGoRedis(pipeliner)
}

var holdClientKinds = []struct {
	name    string
	connect func(*testing.T, clusterfile.Node) holdPlacer
}{
	{"go-redis full duplex", connectFullDuplex},
	{"go-redis pool", func(t *testing.T, node clusterfile.Node) holdPlacer {
		return placeHoldWithGoRedis(newStockClient(t, node))
	}},
	{"package client", func(t *testing.T, node clusterfile.Node) holdPlacer {
		client := newOwnClient(t, node)
		return func(ctx context.Context, showName string, hold booking.Hold, duration time.Duration) error {
			return booking.Show{Client: client, Name: showName, SeatCount: heldSeatCount, CustomerLimit: heldCustomerLimit}.PlaceHold(ctx, hold, duration)
		}
	}},
}

// TestHoldLatencyByClient measures the same holds through the benchmark, go-redis and package client, on ring7 with two nodes a site.
func TestHoldLatencyByClient(t *testing.T) {
	if *holdRate == 0 {
		t.Skip("needs -hold-rate")
	}
	load, err := workload.Load("../../workloads/booking.json")
	testutil.RequireNoError(t, err)
	load.WritesPerSecond, load.ReadsPerSecond, load.KeyCount, load.DurationSeconds = *holdRate, 0, 10_000, holdDuration.Seconds()
	load.Hot.KeyCount, load.Hot.WriteShare, load.Hot.ZipfTheta = heldShowCount, 1, 0
	load.Booking.WriteMix = map[string]float64{"hold": 1}
	load.Booking.SeatMapsPerSecond, load.Booking.SelloutShare, load.Booking.ContendedShare = 0, 0, 0
	load.Booking.RetryShare, load.Booking.LateConfirmationShare, load.Booking.SaleSeconds = 0, 0, holdDuration.Seconds()
	cluster := clustertest.Start(t, localcluster.Options{Topology: load.Topology, NodesPerSite: 2, ShardTopology: config.ShardTopologyOwners})

	printResult := func(name string, mean, p99 float64, failureCount int, forwardedCount float64) {
		fmt.Printf("%-22s %.3f / %.3f floors, %d failed, %.0f forwarded\n", name, mean, p99, failureCount, forwardedCount)
	}
	t.Run("open the sales", func(t *testing.T) {
		client := newOwnClient(t, cluster.GetFile().Nodes[0])
		var opening errgroup.Group
		for index := range heldShowCount {
			opening.Go(func() error {
				return booking.Show{Client: client, Name: strconv.Itoa(index)}.OpenSale(t.Context(), heldSeatCount)
			})
		}
		testutil.RequireNoError(t, opening.Wait())
	})
	for _, kind := range holdClientKinds {
		t.Run(kind.name, func(t *testing.T) {
			var placers []holdPlacer
			for _, name := range load.Topology.Sites {
				placers = append(placers, kind.connect(t, cluster.GetFile().GetSiteNodes(name)[0]))
			}
			forwardedBefore := countForwardedOperations(t, cluster.GetFile().Nodes)
			floors, failureCount := sendHolds(t, load, placers)
			var sum float64
			for _, value := range floors {
				sum += value
			}
			printResult(kind.name, sum/float64(len(floors)), floors[len(floors)*99/100], failureCount, countForwardedOperations(t, cluster.GetFile().Nodes)-forwardedBefore)
		})
	}
	report, err := bench.Run(t.Context(), bench.Options{
		Cluster: cluster.GetFile(), Workload: load, Routing: bench.RoutingTopology, Warmup: *holdDuration / 3, Progress: io.Discard, MaxConnections: bench.DefaultMaxConnections,
		HistoryLimit: bench.DefaultHistoryLimit, ReplyTimeout: bench.DefaultReplyTimeout, RecoveryTimeout: bench.DefaultRecoveryTimeout,
	})
	testutil.RequireNoError(t, err)
	floors, errorCounts := report.Overall.Latency["all_writes"].Floors, report.Overall.Errors
	printResult("onetrip bench", floors.Mean, floors.P99, int(errorCounts.Overloaded+errorCounts.NoQuorum+errorCounts.Unknown+errorCounts.NotSent), report.Cluster.ForwardedCount)
	if report.Checks.Verdict != history.VerdictPassed {
		t.Errorf("the benchmark's checks did not pass:\n%s", report.FormatText(false))
	}
}
