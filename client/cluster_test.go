package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/client"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const roundTrip = 60 * time.Millisecond

func startCluster(t *testing.T) *clustertest.Cluster {
	return clustertest.Start(t, localcluster.Options{Topology: clustertest.NewTopology(3, roundTrip), NodesPerSite: 2, ShardTopology: config.ShardTopologyOwners})
}

// distantConnection delays each request by roundTrip.
type distantConnection struct{ net.Conn }

func (c distantConnection) Write(request []byte) (int, error) {
	time.Sleep(roundTrip)
	return c.Conn.Write(request)
}

// connectClient returns a client with default settings at the first of siteNames. The others are roundTrip away.
func connectClient(t *testing.T, cluster *clustertest.Cluster, siteNames ...string) *client.Client {
	var options client.Options
	for _, name := range siteNames {
		var site client.Site
		for _, node := range cluster.GetFile().GetSiteNodes(name) {
			site.ClientAddresses, site.ShardAddresses = append(site.ClientAddresses, node.ClientAddress), append(site.ShardAddresses, node.ShardAddress)
		}
		options.Sites = append(options.Sites, site)
	}
	localAddresses := slices.Concat(options.Sites[0].ClientAddresses, options.Sites[0].ShardAddresses)
	options.Redis.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || slices.Contains(localAddresses, address) {
			return connection, err
		}
		time.Sleep(roundTrip)
		return distantConnection{connection}, nil
	}
	return newClient(t, options)
}

func TestStepsAndTokensOnCluster(t *testing.T) {
	c := connectClient(t, startCluster(t), "site0")
	ctx, token := t.Context(), c.NewToken("{a}stock")
	requireReplies := func(expected string) func([]any, error) {
		return func(replies []any, err error) {
			t.Helper()
			if err != nil || fmt.Sprint(replies) != expected {
				t.Fatalf("the result is %v, %v; expected %s", replies, err, expected)
			}
		}
	}
	cart := []client.Step{client.CheckAbsent("{b}seat"), client.IncrementBy("{a}stock", 5), client.NewStep("HSET", client.Key("{b}order"), []byte("field"), 1.5), client.Set("{b}seat", "held")}
	requireReplies("[OK 5 1 OK]")(c.RunWithToken(ctx, token, cart...))
	requireReplies("[OK 5 1 OK]")(c.RunWithToken(ctx, token, cart...))
	requireReplies("[OK 5 1 OK]")(c.Resolve(ctx, token))
	requireReplies("[5 <nil>]")(c.Read(ctx, client.Get("{a}stock"), client.Get("{b}absent")))

	_, err := c.Run(ctx, client.CheckAtLeast("{a}stock", 5), client.Delete("{a}stock"), client.CheckAtMost("{a}stock", 4))
	if failed, _ := errors.AsType[*client.CheckFailedError](err); failed == nil || *failed != (client.CheckFailedError{Index: 2, Key: "{a}stock"}) {
		t.Errorf("the error is %v, expected the failed check 2", err)
	}
	unused := c.NewToken("{a}stock")
	_, resolveErr := c.Resolve(ctx, unused)
	if _, err = c.RunWithToken(ctx, unused, client.Delete("{a}stock")); !errors.Is(resolveErr, client.ErrAborted) || !errors.Is(err, client.ErrAborted) {
		t.Errorf("Resolve and the later write gave %v and %v, expected ErrAborted", resolveErr, err)
	}
	if _, err = c.Read(ctx, client.Delete("{a}stock")); err == nil {
		t.Error("Read ran a write")
	}
	requireReplies("[5]")(c.Read(ctx, client.Get("{a}stock")))
}

func TestClientUsesTLSAndLogin(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{IsSecure: true})
	credentials, err := localcluster.LoadCredentials(cluster.GetDataDirectory())
	testutil.RequireNoError(t, err)
	runWrite := func(tlsConfig *tls.Config, password string, retryTimeout time.Duration) error {
		options := client.Options{Sites: []client.Site{{ClientAddresses: []string{cluster.GetFile().Nodes[0].ClientAddress}}}, RetryTimeout: retryTimeout, HedgeDelay: time.Hour}
		options.Redis.TLSConfig, options.Redis.Username, options.Redis.Password = tlsConfig, credentials.User, password
		_, err := newClient(t, options).Run(t.Context(), client.Delete("a"))
		return err
	}
	testutil.RequireNoError(t, runWrite(credentials.TLS, string(credentials.Password), client.MaxRetryTimeout))
	if err := runWrite(credentials.TLS, "wrong", client.MaxRetryTimeout); !redis.HasErrorPrefix(err, "WRONGPASS") {
		t.Errorf("a wrong password gave %v, expected WRONGPASS", err)
	}
	err = runWrite(&tls.Config{RootCAs: x509.NewCertPool()}, string(credentials.Password), time.Millisecond)
	if !errors.As(err, new(*client.RefusedError)) || !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("an unknown CA gave %v, expected a refusal that names it", err)
	}
}

// appender appends 0, 1, 2 and so on to its lists, each after the reply to the last.
type appender struct {
	keys        []string
	count       int
	slowestCall time.Duration
}

func (a *appender) appendUntil(t *testing.T, c *client.Client, isStopped *atomic.Bool) error {
	for ; !isStopped.Load(); a.count++ {
		var steps []client.Step
		for _, key := range a.keys {
			steps = append(steps, client.NewStep("RPUSH", client.Key(key), a.count))
		}
		start := time.Now()
		replies, err := c.Run(t.Context(), steps...)
		if err != nil || replies[0] != int64(a.count+1) {
			return errors.Join(fmt.Errorf("write %d of %v replied %v, expected the length %d", a.count, a.keys, replies, a.count+1), err)
		}
		a.slowestCall = max(a.slowestCall, time.Since(start))
	}
	return nil
}

func (a *appender) checkLists(t *testing.T, c *client.Client) {
	var expected []any
	for value := range a.count {
		expected = append(expected, strconv.Itoa(value))
	}
	for _, key := range a.keys {
		if replies, err := c.Read(t.Context(), client.NewStep("LRANGE", client.Key(key), 0, -1)); err != nil || !slices.Equal(replies[0].([]any), expected) {
			t.Errorf("%s is %v with error %v, expected each value below %d once and in order", key, replies, err, a.count)
		}
	}
}

// The lists are read after the site has returned, and so after its delayed attempts.
func TestCallsCompleteElsewhereExactlyOnce(t *testing.T) {
	const maxCallDuration = 1500 * time.Millisecond
	for fault, recovery := range map[string][]string{"kill": {"start", "site0"}, "pause": {"resume", "site0"}, "partition": {"heal"}} {
		t.Run(fault, func(t *testing.T) {
			cluster := startCluster(t)
			c, controlClient := connectClient(t, cluster, "site0", "site1", "site2"), connectClient(t, cluster, "site1")
			var isStopped atomic.Bool
			var group errgroup.Group
			appenders := make([]*appender, 16)
			for index := range appenders {
				appenders[index] = &appender{keys: []string{fmt.Sprint("list", index)}}
				if index%4 == 0 {
					appenders[index].keys = []string{fmt.Sprint("{a}", index), fmt.Sprint("{b}", index)}
				}
				group.Go(func() error { return appenders[index].appendUntil(t, c, &isStopped) })
			}
			control := &appender{keys: []string{"{a}control", "{b}control"}}
			group.Go(func() error { return control.appendUntil(t, controlClient, &isStopped) })
			time.Sleep(time.Second)
			cluster.ApplyFault(fault, "site0")
			time.Sleep(2 * maxCallDuration)
			cluster.ApplyFault(recovery[0], recovery[1:]...)
			time.Sleep(maxCallDuration)
			isStopped.Store(true)
			testutil.RequireNoError(t, group.Wait())
			var slowestCall time.Duration
			for _, current := range appenders {
				current.checkLists(t, c)
				slowestCall = max(slowestCall, current.slowestCall)
			}
			t.Logf("the slowest call took %v, and %v at a surviving site", slowestCall, control.slowestCall)
			// On an overloaded machine, the surviving sites are slow too.
			if limit := max(maxCallDuration, client.DefaultHedgeDelay+2*control.slowestCall); slowestCall > limit {
				t.Errorf("a call took %v, expected at most %v", slowestCall, limit)
			}
		})
	}
}
