package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

const (
	// probeInterval is the time between the calls that start at a suspected site, to find out whether it has recovered.
	probeInterval = time.Second
	// readTimeout exceeds the 4 s in which a running node answers.
	readTimeout = 5 * time.Second
)

// Site lists nodes of one site. The Client learns of the others from them, so list at least two if the site has several.
type Site struct {
	ClientAddresses []string
	// ShardAddresses is optional. With shard_topology = "owners", a call on one hash slot then goes straight to the slot's owner.
	ShardAddresses []string
}

func (s Site) validateAddresses() error {
	if len(s.ClientAddresses) == 0 {
		return errors.New("ClientAddresses is empty")
	}
	for _, address := range slices.Concat(s.ClientAddresses, s.ShardAddresses) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return err
		}
	}
	return nil
}

// site has the connections to one Site.
type site struct {
	// anyNode uses the client addresses. owners uses the shard addresses, or is anyNode.
	anyNode, owners *redis.ClusterClient
	// probeTime is nil unless the site is suspected of having failed.
	probeTime atomic.Pointer[time.Time]
}

func newSite(addresses Site, template *redis.ClusterOptions) *site {
	s := &site{anyNode: newClusterClient(addresses.ClientAddresses, template)}
	if s.owners = s.anyNode; len(addresses.ShardAddresses) > 0 {
		s.owners = newClusterClient(addresses.ShardAddresses, template)
	}
	return s
}

// newClusterClient returns a client that sends each command once, so that its error describes every attempt.
func newClusterClient(addresses []string, template *redis.ClusterOptions) *redis.ClusterClient {
	options := *template
	options.Addrs, options.ClusterStateReloadInterval = slices.Clone(addresses), cmp.Or(options.ClusterStateReloadInterval, time.Second)
	options.MaxRedirects, options.MaxRetries, options.DialerRetries = -1, -1, 1
	options.ReadOnly, options.RouteByLatency, options.RouteRandomly = false, false, false
	options.PoolSize, options.ReadTimeout = cmp.Or(options.PoolSize, DefaultPoolSize), cmp.Or(options.ReadTimeout, readTimeout)
	// Each of these would cost a new connection to a distant site one more round trip.
	options.DisableIdentity, options.MaintNotificationsConfig = true, &maintnotifications.Config{Mode: maintnotifications.ModeDisabled}
	client := redis.NewClusterClient(&options)
	client.ReloadState(context.Background()) // A failover then finds the topology loaded.
	return client
}

func (s *site) closeClients() error {
	if s.owners == s.anyNode {
		return s.anyNode.Close()
	}
	return errors.Join(s.anyNode.Close(), s.owners.Close())
}

// sendRequest runs encoded at most once.
func (s *site) sendRequest(ctx context.Context, encoded *request) ([]any, error) {
	if !encoded.isMultiSlot {
		replies, err := encoded.sendTo(ctx, s.owners)
		// After -MOVED go-redis reloads the topology. A client address serves the slot meanwhile.
		if _, isMoved := redis.IsMovedError(err); !isMoved {
			return replies, err
		}
	}
	return encoded.sendTo(ctx, s.anyNode)
}

// markSuspected makes later calls start at another site. The reload replaces a failed node.
func (s *site) markSuspected() {
	s.probeTime.Store(new(time.Now().Add(probeInterval)))
	s.anyNode.ReloadState(context.Background())
	s.owners.ReloadState(context.Background())
}

func (s *site) markHealthy() {
	if s.probeTime.Load() != nil {
		s.probeTime.Store(nil)
	}
}

// admitCall reports whether a call may start at the site. For a suspected site it is true once in each probeInterval.
func (s *site) admitCall() bool {
	probeTime := s.probeTime.Load()
	return probeTime == nil || time.Since(*probeTime) >= 0 && s.probeTime.CompareAndSwap(probeTime, new(time.Now().Add(probeInterval)))
}

// orderSites returns the order of a call's attempts: the first site that admits it, then the healthy sites, and then the suspected ones.
func orderSites(sites []*site) []*site {
	firstIndex := max(slices.IndexFunc(sites, (*site).admitCall), 0)
	healthy, suspected := append(make([]*site, 0, len(sites)), sites[firstIndex]), []*site(nil)
	for index, current := range sites {
		switch {
		case index == firstIndex:
		case current.probeTime.Load() == nil:
			healthy = append(healthy, current)
		default:
			suspected = append(suspected, current)
		}
	}
	return append(healthy, suspected...)
}
