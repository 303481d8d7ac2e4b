package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/storage/store/storetest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestInitBootstrapsOnceAndOnlyWithEveryNode(t *testing.T) {
	d := newDeployment(t)
	d.startNodes(0, 1)
	d.expectOutput(1, "not every node was running within 1s", "init", "--config", "cluster.toml", "--timeout", "1s")
	d.startNodes(2)
	if err := d.connectClient(0).Set(t.Context(), "early", "value", 0).Err(); !redis.HasErrorPrefix(err, "NOQUORUM") {
		t.Fatalf("SET before init returned %v, expected NOQUORUM", err)
	}
	d.expectOutput(1, "not initialized", "status", "--address", d.getAdminAddress(0))

	d.expectOutput(0, "initialized cluster shop", "init", "--config", "cluster.toml", "--node", "oregon-0")
	d.storeSeat(0)
	d.expectSeat(2)
	if count, err := d.connectClient(0).Exists(t.Context(), "early").Result(); count != 0 || err != nil {
		t.Errorf("EXISTS of the refused key returned %d, %v", count, err)
	}
	d.expectOutput(1, "already initialized", "init", "--config", "cluster.toml")
}

func TestInitNeverBootstrapsOverExistingData(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(1)
	d.stopNodes(0, 1, 2)
	testutil.RequireNoError(d.t, os.RemoveAll(filepath.Join(d.directory, "tokyo")))
	d.startNodes(0)
	d.expectOutput(1, "not every node was running", "init", "--config", "cluster.toml", "--timeout", "1s")
	d.startNodes(1, 2)
	d.expectOutput(1, "already initialized", "init", "--config", "cluster.toml")
	d.waitUntilReady(0)
	d.expectSeat(0)
}

func TestServeRefusesOtherClusterAndKeepsData(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(0)
	d.expectOutput(1, "address already in use", getServeArguments(0)...)
	d.stopNodes(0)
	d.writeConfiguration(`name = "other"`)
	d.expectOutput(1, `\"other\"`, getServeArguments(0)...)
	d.writeConfiguration(`name = "shop"`)
	d.startNodes(0)
	d.expectSeat(0)
}

func TestSchemeSetShowsInStatusAndSurvivesRestart(t *testing.T) {
	d := startDeployment(t)
	address := d.getAdminAddress(1)
	d.expectOutput(0, "Cluster shop, node milan-0: ready", "status", "--address", address)
	d.expectOutput(1, `"paxos"`, "scheme", "set", "paxos", "--address", address)
	d.expectOutput(0, "every partition runs leader", "scheme", "set", "leader", "--address", address)
	var status struct {
		Partitions []struct {
			Epoch     int      `json:"epoch"`
			Scheme    string   `json:"scheme"`
			LiveSites []string `json:"live_sites"`
		} `json:"partitions"`
	}
	testutil.RequireNoError(d.t, json.Unmarshal([]byte(d.expectOutput(0, "partitions", "status", "--json", "--address", address)), &status))
	if p := status.Partitions; len(p) != 1 || p[0].Epoch < 2 || p[0].Scheme != "leader" || !slices.Equal(p[0].LiveSites, siteNames) {
		t.Errorf("the partitions are %+v, expected one that runs leader at every site after the first epoch", p)
	}
	d.stopNodes(0, 1, 2)
	d.startNodes(0, 1, 2)
	d.waitUntilReady(1)
	d.expectOutput(0, `"policy": "leader"`, "status", "--json", "--address", address)
}

func TestVerifyReportsAgreementAbsenceAndDifference(t *testing.T) {
	d := startDeployment(t)
	verify := []string{"verify", "--address", d.getAdminAddress(0)}
	d.storeSeat(0)
	d.expectOutput(0, "tokyo, milan, oregon", verify...)
	d.stopNodes(2)
	d.expectOutput(0, "not compared", verify...)
	d.stopNodes(1)
	d.expectOutput(1, "of 3 replicas answered", verify...)

	d.replaceStoredValue("oregon")
	d.startNodes(1, 2)
	d.waitUntilReady(0, 1, 2)
	d.expectOutput(1, "partition 0: replicas differ", verify...)
	d.expectOutput(1, "oregon has halted", verify...)
}

// replaceStoredValue changes the seat in the store of a stopped node.
func (d *deployment) replaceStoredValue(site string) {
	storetest.ReplaceValue(d.t, filepath.Join(d.directory, site, "partition-0"), seatValue, "carol")
}

func TestErrorsNameTheirCause(t *testing.T) {
	d := newDeployment(t)
	unused := d.getAdminAddress(0)
	for expected, arguments := range map[string][]string{
		"missing.toml":         {"serve", "--config", "missing.toml", "--node", "tokyo-0"},
		`\"paris-0\"`:          {"serve", "--config", "cluster.toml", "--node", "paris-0"},
		"the earlier file":     {"serve", "--config", "cluster.toml", "--node", "tokyo-1"},
		`"node" not set`:       {"serve", "--config", "cluster.toml"},
		`"rome-0"`:             {"init", "--config", "cluster.toml", "--node", "rome-0"},
		`"address" not set`:    {"status"},
		unused + "/status":     {"status", "--address", unused},
		"connection refused":   {"verify", "--address", unused},
		"accepts 1 arg":        {"scheme", "set", "--address", unused},
		`unknown command "st"`: {"st"},
		`unknown command "se"`: {"scheme", "se"},
		`"topology" not set`:   {"plan"},
		`"workload" not set`:   {"bench", "--cluster", "cluster.json"},
	} {
		d.expectOutput(1, expected, arguments...)
	}
}
