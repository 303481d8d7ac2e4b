package booking_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/examples/booking"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// TestSevenSitesUnderFaults sells small shows from every site. CheckSale checks that no seat is granted
// twice, that each refusal was true, and that every counter balances at every site.
func TestSevenSitesUnderFaults(t *testing.T) {
	const faultInterval, sessionInterval, sessionsPerSale = 2 * time.Second, time.Second / 60, 200
	const clockTolerance = 300 * time.Millisecond
	parameters := workload.Sale{
		SeatCount: 160, Quota: 40, CustomerCount: 40, CustomerLimit: 6, HoldDuration: time.Second, EarlyExpiry: clockTolerance, LateExpiry: clockTolerance,
		RefundTimeout: 6*time.Second - clockTolerance, // No hold is refunded while a majority is paused.
	}
	faults := []string{
		"skew-clock 5000 site1", "skew-clock -5000 site4",
		"kill site0 site3", "start site0 site3",
		"pause site1", "resume site1",
		"partition site0 site2", "heal",
		"pause site0 site1 site5 site6", "resume site0 site1 site5 site6",
		"skew-clock 0 site1 site4",
	}
	cluster := clustertest.Start(t, localcluster.Options{Topology: clustertest.NewTopology(7, 10*time.Millisecond), StatusInterval: 5 * time.Millisecond})
	var clients []*client.Client
	var directClients []*redis.Client
	for _, site := range cluster.GetFile().Sites {
		address := cluster.GetFile().GetSiteNodes(site)[0].ClientAddress
		direct := redis.NewClient(&redis.Options{Addr: address})
		t.Cleanup(func() { _ = direct.Close() })
		directClients = append(directClients, direct)
		clients = append(clients, newClient(t, client.Options{Sites: []client.Site{{ClientAddresses: []string{address}}}}))
	}
	sessionCount := int(time.Duration(len(faults)+2) * faultInterval / sessionInterval)
	sales := make([]*recordedSale, sessionCount/sessionsPerSale+1)
	for index := range sales {
		sale := &recordedSale{t: t, clients: clients, directClients: directClients, epoch: time.Now(), soldValues: map[string]history.HoldID{}}
		sale.Sale, sale.Show, sales[index] = parameters, workload.KeyIndex(index), sale
		testutil.RequireNoError(t, sale.callAnySite(0, func(ctx context.Context, show booking.Show) error { return show.OpenSale(ctx, sale.Quota) }))
	}
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for index := range sessionCount {
		sessions.Go(func() {
			time.Sleep(time.Duration(index) * sessionInterval)
			sales[index/sessionsPerSale].runSession(index)
		})
	}
	for _, fault := range faults {
		time.Sleep(faultInterval)
		words := strings.Fields(fault)
		cluster.ApplyFault(words[0], words[1:]...)
	}
	sessions.Wait()
	time.Sleep(parameters.HoldDuration + parameters.LateExpiry + parameters.RefundTimeout)

	var answerCounts [history.AnswerCount]int
	resolvedCount := 0
	for _, sale := range sales {
		sale.readFinalState()
		for _, finding := range history.CheckSale(&sale.SaleHistory) {
			t.Errorf("show %d: %s", sale.Show, finding.Reason)
		}
		for _, record := range sale.Records {
			answerCounts[record.Answer]++
		}
		resolvedCount += sale.resolvedCount
	}
	for answer := history.AnswerSoldOut; answer <= history.AnswerHoldEnded; answer++ {
		if answerCounts[answer] == 0 {
			t.Errorf("the run never had the answer %v", answer)
		}
	}
	if resolvedCount == 0 {
		t.Error("no hold was resolved at another site")
	}
}

// The periodic reload is disabled in effect, and the client knows only one site. So only its reload after an error can leave the dead node.
func TestClusterClientConfirmsHoldAfterItsMasterDies(t *testing.T) {
	for _, usesShardAddresses := range []bool{false, true} {
		t.Run(fmt.Sprint("shard addresses: ", usesShardAddresses), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2, ShardTopology: config.ShardTopologyOwners})
			nodes := cluster.GetFile().GetSiteNodes(cluster.GetFile().Sites[0])
			site := client.Site{ClientAddresses: []string{nodes[0].ClientAddress, nodes[1].ClientAddress}}
			if usesShardAddresses {
				site.ShardAddresses = []string{nodes[0].ShardAddress, nodes[1].ShardAddress}
			}
			options := client.Options{Sites: []client.Site{site}, RetryTimeout: client.MaxRetryTimeout}
			options.Redis.ClusterStateReloadInterval = time.Hour
			// usedAddress is that of the latest transaction's connection.
			var usedAddress atomic.Value
			options.Redis.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, network, address)
				return interceptedConnection{connection, func(connection net.Conn, request []byte) {
					usedAddress.Store(address)
					_, _ = connection.Write(request) // A failure shows in the next read.
				}}, err
			}
			show, hold := booking.Show{Client: newClient(t, options), Name: "failover", SeatCount: 10, CustomerLimit: 6}, booking.NewHold("ann", 1, 2)
			testutil.RequireNoError(t, show.OpenSale(t.Context(), 10))
			testutil.RequireNoError(t, show.PlaceHold(t.Context(), hold, time.Hour))
			masterIndex := slices.IndexFunc(nodes, func(node clusterfile.Node) bool {
				return usedAddress.Load() == node.ClientAddress || usedAddress.Load() == node.ShardAddress
			})
			cluster.ApplyFault("kill", fmt.Sprintf("%s/%d", cluster.GetFile().Sites[0], masterIndex))
			testutil.RequireNoError(t, show.ConfirmHold(t.Context(), hold))
		})
	}
}
