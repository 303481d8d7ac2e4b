package datadir

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// buildSiteFile returns a file with one node at each of sites. NODE and SITE in directoryPattern stand for their names.
func buildSiteFile(directoryPattern string, sites ...string) *config.Cluster {
	file := &config.Cluster{
		Name: "shop", Scheme: config.DefaultScheme, PartitionCount: 1, IsInsecure: true,
		StatusInterval: config.DefaultStatusInterval, TokenRetention: config.DefaultTokenRetention, StaleReadLimit: config.DefaultStaleReadLimit,
	}
	for _, site := range sites {
		name := site + "-0"
		file.Sites = append(file.Sites, config.Site{Name: site, Weight: 1})
		file.Nodes = append(file.Nodes, config.Node{
			Name: name, Site: site, DataDirectory: strings.NewReplacer("NODE", name, "SITE", site).Replace(directoryPattern),
			ClientAddress: name + ":1", PeerAddress: name + ":2", AdminAddress: name + ":3", ShardAddress: name + ":4",
			ClientListenAddress: "0.0.0.0:5", PeerListenAddress: "0.0.0.0:6", AdminListenAddress: "0.0.0.0:7", ShardListenAddress: "0.0.0.0:8",
		})
	}
	return file
}

func storeFirstEntry(t *testing.T, fileSystem vfs.FS, file *config.Cluster) {
	testutil.RequireNoError(t, fileSystem.MkdirAll(file.Nodes[0].DataDirectory, 0o700))
	_, saveError := saveEntry(fileSystem, file, 0)
	testutil.RequireNoError(t, saveError)
}

func TestNodeOfReplacedSiteFindsItsStoredEntry(t *testing.T) {
	for _, pattern := range []string{"/data", "/data/NODE", "/data/SITE/", "/srv/NODE/data"} {
		fileSystem, earlier := vfs.NewMem(), buildSiteFile(pattern, "tokyo", "milan", "oregon")
		storeFirstEntry(t, fileSystem, earlier)
		cluster, self, err := FindEntry(fileSystem, buildSiteFile(pattern, "osaka", "milan", "oregon"), "tokyo-0")
		testutil.RequireNoError(t, err)
		if cluster.Nodes[self] != earlier.Nodes[0] || !slices.Equal(cluster.Sites, earlier.Sites) {
			t.Errorf("%s: the entry is %+v of the sites %v, expected %+v of %v", pattern, cluster.Nodes[self], cluster.Sites, earlier.Nodes[0], earlier.Sites)
		}
	}
}

func TestStoredEntryMustBeUniqueAndValid(t *testing.T) {
	fileSystem, file := vfs.NewMem(), buildSiteFile("/data/NODE", "osaka", "milan", "oregon")
	expectResult := func(expected string) {
		t.Helper()
		if _, _, err := FindEntry(fileSystem, file, "tokyo-0"); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("FindEntry returned %v, expected %q", err, expected)
		}
	}
	otherCluster := buildSiteFile("/data/other", "tokyo", "milan", "oregon")
	otherCluster.Name = "other"
	storeFirstEntry(t, fileSystem, otherCluster)
	expectResult("0 of its data directories")

	earlier := buildSiteFile("/data/NODE", "tokyo", "milan", "oregon")
	storeFirstEntry(t, fileSystem, earlier)
	testutil.RequireNoError(t, fileSystem.Rename("/data/tokyo-0", "/data/copy"))
	storeFirstEntry(t, fileSystem, earlier)
	expectResult("<nil>")

	file.Nodes[1].PeerAddress = earlier.Nodes[0].PeerAddress
	expectResult("conflicts with the file")

	storeFirstEntry(t, fileSystem, buildSiteFile("/data/SITE", "tokyo", "milan", "oregon"))
	expectResult("2 of its data directories")
}

func TestRemovedNodeFindsAnyDataDirectoryThroughItsStateDirectory(t *testing.T) {
	const stateDirectory = "/var/lib/onetrip/tokyo-0"
	t.Setenv(StateDirectoryVariable, stateDirectory+":/other")
	for _, history := range [][]string{{"/mnt/disk/onetrip"}, {stateDirectory}, {"/mnt/first/data", "/srv/second/data"}, {"/mnt/first/data", stateDirectory}} {
		fileSystem := vfs.NewMem()
		testutil.RequireNoError(t, fileSystem.MkdirAll(stateDirectory, 0o700))
		for _, directory := range history {
			earlier := buildSiteFile(directory, "tokyo", "milan", "oregon")
			storeFirstEntry(t, fileSystem, earlier)
			testutil.RequireNoError(t, SaveEntryPointer(fileSystem, earlier, 0))
		}
		cluster, self, err := FindEntry(fileSystem, buildSiteFile("/data/NODE", "osaka", "milan", "oregon"), "tokyo-0")
		if testutil.RequireNoError(t, err); cluster.Nodes[self].DataDirectory != history[len(history)-1] {
			t.Errorf("the data directory is %s, expected the last of %v", cluster.Nodes[self].DataDirectory, history)
		}
	}
}

func TestRemovedNodeFindsUnrelatedDataDirectory(t *testing.T) {
	t.Setenv(StateDirectoryVariable, "")
	fileSystem := vfs.NewMem()
	storeFirstEntry(t, fileSystem, buildSiteFile("/mnt/disk/onetrip", "tokyo", "milan", "oregon"))
	knownissue.ExpectFailure(t, func() error {
		_, _, err := FindEntry(fileSystem, buildSiteFile("/data/NODE", "osaka", "milan", "oregon"), "tokyo-0")
		return err
	})
}
