package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

const (
	// lookupGracePeriod is how long a dial waits for a current answer before it uses the previous one.
	lookupGracePeriod = 100 * time.Millisecond
	// nextAddressDelay separates the attempts on the addresses of one name, as in RFC 8305.
	nextAddressDelay = 250 * time.Millisecond
)

// nameCache resolves host names in the background, because a lookup can take longer than any dial may.
type nameCache struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	dialIP     func(ctx context.Context, network, address string) (net.Conn, error)

	lookups singleflight.Group
	// answers maps a host name to the []string of its latest successful lookup.
	answers sync.Map
}

// splitHostName reports false for a malformed address, and for one that needs no lookup.
func splitHostName(address string) (host, port string, hasName bool) {
	host, port, _ = net.SplitHostPort(address) // After an error, host is empty.
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}

// startLookup joins a running lookup of host, if there is one. The resolver's own timeouts bound it.
func (c *nameCache) startLookup(host string) <-chan singleflight.Result {
	return c.lookups.DoChan(host, func() (any, error) {
		addresses, err := c.lookUpHost(context.Background(), host)
		if dnsError, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && dnsError.IsNotFound {
			c.answers.Delete(host)
		} else if err == nil {
			c.answers.Store(host, addresses)
		}
		return nil, err
	})
}

// prefetchNames resolves the new names among the peer addresses of cluster, so that the first stream to a node need not wait.
func (c *nameCache) prefetchNames(cluster *config.Cluster) {
	for _, node := range cluster.Nodes {
		host, _, hasName := splitHostName(node.PeerAddress)
		if _, hasAnswer := c.answers.Load(host); hasName && !hasAnswer {
			c.startLookup(host)
		}
	}
}

// resolveHost returns the previous answer if a new lookup is slow, or fails without denying that host exists.
func (c *nameCache) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, hasAnswer := c.answers.Load(host); hasAnswer {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lookupGracePeriod)
		defer cancel()
	}
	var lookupError error
	select {
	case result := <-c.startLookup(host):
		lookupError = result.Err
	case <-ctx.Done():
	}
	if addresses, hasAnswer := c.answers.Load(host); hasAnswer {
		return addresses.([]string), nil
	}
	return nil, cmp.Or[error](lookupError, &net.DNSError{Name: host, Err: "the resolver has not answered yet", IsTimeout: true})
}

// dialAddress is net.Dialer.DialContext with resolveHost.
func (c *nameCache) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, hasName := splitHostName(address)
	if !hasName {
		return c.dialIP(ctx, network, address)
	}
	addresses, err := c.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAnyAddress(ctx, addresses, func(ctx context.Context, ip string) (net.Conn, error) {
		return c.dialIP(ctx, network, net.JoinHostPort(ip, port))
	})
}

// dialAnyAddress returns the first connection to one of addresses, which is not empty. An attempt starts when another
// fails, or after nextAddressDelay.
func dialAnyAddress(ctx context.Context, addresses []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(addresses))
	runAttempt := func(address string) {
		connection, err := dial(ctx, address)
		if err != nil {
			failures <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			failures <- errors.Join(ctx.Err(), connection.Close())
		}
	}
	var firstError error
	for attemptCount, failureCount := 0, 0; failureCount < len(addresses); {
		var nextAttempt <-chan time.Time
		if attemptCount < len(addresses) {
			go runAttempt(addresses[attemptCount])
			attemptCount, nextAttempt = attemptCount+1, time.After(nextAddressDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			failureCount, firstError = failureCount+1, cmp.Or(firstError, err)
		case <-nextAttempt:
		}
	}
	return nil, firstError
}
