package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// procedurePreamble maps the host names and the remote commands of docs/operations.md to a local cluster. It prints a
// line for each node that it stops.
const procedurePreamble = `set -eu
DOMAIN=invalid
ADMIN=site0-0.$DOMAIN:7200
export ONETRIP_CA_FILE=certificates/ca.crt ONETRIP_USER=admin ONETRIP_PASSWORD_FILE=admin.password
run_on_loopback() {
  local name
  for name in $NODES; do set -- "${@//$name.$DOMAIN:7200/${admin_addresses[$name]}}"; done
  command "$@"
}
onetrip() { run_on_loopback "$executable" "$@"; }
curl() { run_on_loopback curl --noproxy '*' "$@"; }
install_node() { onetrip fault --data-dir . start "${1/-//}"; }
ssh() {
  local name=${1%%.*}
  onetrip fault --data-dir . stop "${name/-//}" && echo "systemctl $4 $name" || return
  [ "$4" = stop ] || install_node "$name"
}
`

// readShellBlocks returns the sh blocks of a section of a page in docs.
func readShellBlocks(t *testing.T, pageName, heading string) (blocks []string) {
	page, err := os.ReadFile("../../docs/" + pageName)
	testutil.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("the section %q has no sh block", heading)
	}
	return blocks
}

// runProcedures runs shell code on a new cluster. It returns the output, and the names of the nodes.
func runProcedures(t *testing.T, siteCount int, procedures string) (output string, names []string) {
	return runProceduresOnNodes(t, siteCount, 1, procedures)
}

// runProceduresOnNodes is runProcedures with nodesPerSite nodes at each site.
func runProceduresOnNodes(t *testing.T, siteCount, nodesPerSite int, procedures string) (output string, names []string) {
	cluster := clustertest.Start(t, localcluster.Options{Topology: clustertest.NewTopology(siteCount, 10*time.Millisecond), NodesPerSite: nodesPerSite, IsSecure: true})
	script := fmt.Sprintf("executable=%q SITES= NODES=\ndeclare -A admin_addresses\n", clustertest.BuildExecutable(t))
	for index, node := range cluster.GetFile().Nodes {
		script += fmt.Sprintf("SITES+=' site%d' NODES+=' %[2]s' admin_addresses[%[2]s]=%s\n", index, node.Name, node.AdminAddress)
		names = append(names, node.Name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-c", script+procedurePreamble+procedures)
	command.Dir, command.WaitDelay = cluster.GetDataDirectory(), time.Second
	content, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("the procedures returned %v. The output is:\n%s", err, content)
	}
	return string(content), names
}

func TestDocumentedRestartAndUpgradeRunAsWritten(t *testing.T) {
	t.Parallel()
	deploymentSlots <- struct{}{}
	defer func() { <-deploymentSlots }()
	procedures := readShellBlocks(t, "operations.md", "Stop and restart")[0] + readShellBlocks(t, "upgrades.md", "With a full stop")[0]
	for _, siteCount := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(siteCount, " sites"), func(t *testing.T) {
			output, names := runProcedures(t, siteCount, procedures)
			var restarts, stops []string
			for _, name := range names {
				restarts, stops = append(restarts, "systemctl restart "+name), append(stops, "systemctl stop "+name)
			}
			actions := regexp.MustCompile(`systemctl .*`).FindAllString(output, -1)
			if expected := slices.Concat(restarts, stops); !slices.Equal(actions, expected) {
				t.Fatalf("the actions are %q; expected %q. The output is:\n%s", actions, expected, output)
			}
		})
	}
}

// upgradePreamble gives each node of procedurePreamble a binary of its own.
const upgradePreamble = `cp "$executable" onetrip.previous
for name in $NODES; do install onetrip.previous "onetrip.$name"; done
cp "$next_executable" onetrip
executable=./onetrip
install_node() { install onetrip "onetrip.$1"; }
ssh() {
  local name=${1%%.*}
  onetrip fault --data-dir . upgrade "onetrip.$name" "${name/-//}"
}
`

func TestDocumentedRollingUpgradeRunsAsWritten(t *testing.T) {
	t.Parallel()
	deploymentSlots <- struct{}{}
	defer func() { <-deploymentSlots }()
	readBlock := func(heading string) string { return readShellBlocks(t, "upgrades.md", heading)[0] }
	output, _ := runProcedures(t, 3, strings.Join([]string{
		fmt.Sprintf("next_executable=%q", clustertest.BuildNextExecutable(t)), upgradePreamble, readShellBlocks(t, "operations.md", "Stop and restart")[0],
		readBlock("Upgrade the nodes"), readBlock("Roll back"),
		`cp "$next_executable" onetrip; onetrip upgrade finalize --address "$ADMIN" || echo "exit status $?"`,
		readBlock("Upgrade the nodes"), readBlock("Finalize"), readBlock("Finalize"),
		`onetrip status --address "$ADMIN"; curl --silent --cacert certificates/ca.crt --user "admin:$(cat admin.password)" "https://$ADMIN/metrics"`,
	}, "\n"))
	current, next := formats.MaxCluster, formats.MaxCluster+1
	requireInOrder(t, output,
		fmt.Sprint("Cluster version ", current), fmt.Sprintf("cluster versions %d to %d", current, next),
		"site0-0 runs", "site1-0 runs", "site2-0 runs", "exit status 1",
		fmt.Sprint("finalized the upgrade; the cluster version is ", next), "no node has a newer cluster version",
		fmt.Sprintf("to %d; the cluster version is %[1]d", next), fmt.Sprint(`onetrip_cluster_version{site="site0"} `, next),
	)
}

func requireInOrder(t *testing.T, output string, substrings ...string) {
	t.Helper()
	remainder := output
	for _, expected := range substrings {
		var isFound bool
		if _, remainder, isFound = strings.Cut(remainder, expected); !isFound {
			t.Fatalf("the output lacks %q at its position:\n%s", expected, output)
		}
	}
}
