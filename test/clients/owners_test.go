package clients

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// ownersCluster has shard_topology = "owners". Its clients are at site0.
type ownersCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startOwnersCluster(t *testing.T, nodesPerSite int) ownersCluster {
	c := ownersCluster{clustertest.Start(t, localcluster.Options{NodesPerSite: nodesPerSite, ShardTopology: config.ShardTopologyOwners}), t}
	c.waitForMasters(nodesPerSite)
	return c
}

func (c ownersCluster) listNodes() []clusterfile.Node { return c.GetFile().GetSiteNodes("site0") }

func (c ownersCluster) listShardAddresses() (addresses []string) {
	for _, node := range c.listNodes() {
		addresses = append(addresses, node.ShardAddress)
	}
	return addresses
}

// waitForMasters returns once each node shows masterCount masters.
func (c ownersCluster) waitForMasters(masterCount int) {
	for _, address := range c.listShardAddresses() {
		client := newPlainClient(c.t, &redis.Options{Addr: address})
		testutil.WaitUntil(c.t, address+" shows every master", func() bool { return len(client.ClusterShards(c.t.Context()).Val()) == masterCount })
	}
}

func countForwardedOperations(t *testing.T, nodes []clusterfile.Node) (count float64) {
	for _, node := range nodes {
		client := admin.Client{Address: node.AdminAddress}
		metrics, err := client.GetMetrics(t.Context())
		testutil.RequireNoError(t, err)
		count += metrics[`onetrip_forwarded_operations_total{destination="own_site"}`]
	}
	return count
}

func (c ownersCluster) startAppenders() []*listAppender {
	t, addresses := c.t, c.listShardAddresses()
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip("the Node.js libraries are not installed: run 'npm ci' in test/clients")
	}
	skipWithoutPythonModule(t, "redis")
	appenders := []*listAppender{{library: "go-redis", run: newGoRedisRunner(t, addresses)}}
	for _, library := range []string{"ioredis", "node-redis", "valkey-glide"} {
		appenders = append(appenders, &listAppender{library: library, run: startWorker(t, "node", append([]string{"node/owners_worker.js", library}, addresses...)...)})
	}
	for _, mode := range []string{"pipeline", "single"} {
		appenders = append(appenders, &listAppender{library: "redis-py-" + mode, run: startWorker(t, "python3", append([]string{"python/owners_worker.py", mode}, addresses...)...)})
	}
	return appenders
}

// appendDuring runs rounds of every appender during action, and one that starts after it.
func appendDuring(t *testing.T, appenders []*listAppender, action func()) {
	var isFinished atomic.Bool
	var group errgroup.Group
	for _, appender := range appenders {
		group.Go(func() (err error) {
			for isLast := false; !isLast && err == nil; time.Sleep(20 * time.Millisecond) {
				isLast = isFinished.Load()
				err = appender.runRound()
			}
			return err
		})
	}
	defer func() {
		isFinished.Store(true)
		testutil.RequireNoError(t, group.Wait())
	}()
	action()
}

// requireDirectRouting waits until a round of each appender has no forwarded command.
func (c ownersCluster) requireDirectRouting(appenders []*listAppender) {
	for _, appender := range appenders {
		testutil.WaitUntil(c.t, appender.library+" sends each command to its owner", func() bool {
			countBefore := countForwardedOperations(c.t, c.listNodes())
			testutil.RequireNoError(c.t, appender.run([][]execCall{}))
			testutil.RequireNoError(c.t, appender.runRound())
			return countForwardedOperations(c.t, c.listNodes()) == countBefore
		})
	}
}

var refusalPattern = regexp.MustCompile(`NOQUORUM|OVERLOADED|UNKNOWN`)

// checkLists requires each value once. The rounds before firstCrashRound may fail only with refusals, and are otherwise in order.
func (a *listAppender) checkLists(t *testing.T, client *redis.Client, firstCrashRound int) {
	for round, errs := range a.roundErrors[:firstCrashRound] {
		if index := slices.IndexFunc(errs, func(err error) bool { return !refusalPattern.MatchString(err.Error()) }); index >= 0 {
			t.Errorf("%s: round %d failed with %v, expected only refusals", a.library, round, errs[index])
		}
	}
	for listIndex := range appendedListCount {
		values, err := client.LRange(t.Context(), a.getKey(listIndex), 0, -1).Result()
		if err != nil || len(values) != 2*len(a.roundErrors) {
			t.Fatalf("%s has %d values and the error %v, expected %d values", a.getKey(listIndex), len(values), err, 2*len(a.roundErrors))
		}
		for round, errs := range a.roundErrors {
			actual, first, second := values[2*round:][:2], strconv.Itoa(2*round), strconv.Itoa(2*round+1)
			mayBeSwapped := len(errs) > 0 || round >= firstCrashRound
			if !slices.Equal(actual, []string{first, second}) && (!mayBeSwapped || !slices.Equal(actual, []string{second, first})) {
				t.Fatalf("round %d of %s has the values %v, expected %s and %s", round, a.getKey(listIndex), actual, first, second)
			}
		}
	}
}

func TestLibrariesFollowOwnersThroughResizeAndNodeFailure(t *testing.T) {
	t.Parallel()
	cluster := startOwnersCluster(t, 2)
	appenders := cluster.startAppenders()
	appendDuring(t, appenders, func() {})
	cluster.requireDirectRouting(appenders)

	appendDuring(t, appenders, func() { cluster.ApplyFault("resize", "3") })
	cluster.requireDirectRouting(appenders)

	firstCrashRounds := map[*listAppender]int{}
	for _, appender := range appenders {
		firstCrashRounds[appender] = len(appender.roundErrors)
	}
	appendDuring(t, appenders, func() {
		time.Sleep(200 * time.Millisecond)
		cluster.ApplyFault("kill", "site0/1")
	})
	cluster.ApplyFault("start", "site0/1")
	cluster.waitForMasters(3)
	cluster.requireDirectRouting(appenders)

	client := newPlainClient(t, &redis.Options{Addr: cluster.listNodes()[0].ClientAddress})
	for _, appender := range appenders {
		appender.checkLists(t, client, firstCrashRounds[appender])
	}
}

func TestPhpredisClusterRunsNoPartOfAnInterruptedMultiAtOwners(t *testing.T) {
	t.Parallel()
	cluster, executable := startOwnersCluster(t, 3), clustertest.BuildExecutable(t)
	for index, foreignKey := range []string{"a", "b", "b"} {
		address := cluster.listShardAddresses()[index]
		client := newPlainClient(t, &redis.Options{Addr: address})
		// A node that was a substitute during the start redirects nothing for some time.
		testutil.WaitUntil(t, address+" redirects", func() bool { return redis.HasErrorPrefix(client.Get(t.Context(), foreignKey).Err(), "MOVED") })
	}
	seed := cluster.listShardAddresses()[1]
	// The keys are in the slots 3300 and 15495, of the first and the last master.
	for _, seat := range []string{"{b}closed", "{a}closed"} {
		requireNoOutput(t, runPHPScript(t, "interrupted_multi.php", seat, seed))
	}
	requireNoOutput(t, runPHPScript(t, "interrupted_multi.php", "{b}killed", seed, executable, "fault", "--data-dir", cluster.GetDataDirectory(), "kill", "site0/0"))
}
