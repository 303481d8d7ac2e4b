// Package scenario holds the benchmarks that use a stock client instead of a workload file: a mass
// expiry of holds, and every command with small and large inputs.
package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// Cluster is the cluster that a scenario runs on.
type Cluster struct {
	*clusterfile.File
	Credentials security.Credentials
}

// siteClients holds a client for the first node of each site.
type siteClients []*redis.Client

// connectSites returns clients with go-redis's defaults, except for poolSize if it is not zero.
func connectSites(ctx context.Context, cluster Cluster, poolSize int) (siteClients, error) {
	var clients siteClients
	for _, site := range cluster.Sites {
		client := redis.NewClient(&redis.Options{
			Addr: cluster.GetSiteNodes(site)[0].ClientAddress, PoolSize: poolSize,
			Dialer: cluster.Credentials.DialContext, Username: cluster.Credentials.User, Password: string(cluster.Credentials.Password),
		})
		clients = append(clients, client)
		if err := client.Ping(ctx).Err(); err != nil {
			clients.closeAll()
			return nil, fmt.Errorf("connect to site %s: %w", site, err)
		}
	}
	return clients, nil
}

func (c siteClients) closeAll() {
	for _, client := range c {
		_ = client.Close() // every reply has been read
	}
}

// sleepUntil reports whether deadline came before the end of ctx.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return timer.SleepFor(ctx, time.Until(deadline)) == nil
}

// runOpenLoop starts run(0), run(1), ... at a constant rate until end, each on its own goroutine, and
// waits for them.
func runOpenLoop(ctx context.Context, perSecond float64, end time.Time, run func(index int)) {
	var running sync.WaitGroup
	defer running.Wait()
	start := time.Now()
	for index := 0; ; index++ {
		due := start.Add(time.Duration(float64(index) / perSecond * float64(time.Second)))
		if !due.Before(end) || !sleepUntil(ctx, due) {
			return
		}
		running.Go(func() { run(index) })
	}
}
