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

// readShellBlocks returns the sh blocks of a section of docs/operations.md.
func readShellBlocks(t *testing.T, heading string) (blocks []string) {
	page, err := os.ReadFile("../../docs/operations.md")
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

func TestDocumentedRestartAndUpgradeRunAsWritten(t *testing.T) {
	t.Parallel()
	deploymentSlots <- struct{}{}
	defer func() { <-deploymentSlots }()
	procedures := readShellBlocks(t, "Stop and restart")[0] + readShellBlocks(t, "Upgrades")[0]
	for _, siteCount := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(siteCount, " sites"), func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Options{Topology: clustertest.NewTopology(siteCount, 10*time.Millisecond), IsSecure: true})
			script := fmt.Sprintf("executable=%q SITES= NODES=\ndeclare -A admin_addresses\n", clustertest.BuildExecutable(t))
			var restarts, stops []string
			for index, node := range cluster.GetFile().Nodes {
				script += fmt.Sprintf("SITES+=' site%d' NODES+=' %[2]s' admin_addresses[%[2]s]=%s\n", index, node.Name, node.AdminAddress)
				restarts, stops = append(restarts, "systemctl restart "+node.Name), append(stops, "systemctl stop "+node.Name)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 4*commandTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, "bash", "-c", script+procedurePreamble+procedures)
			command.Dir, command.WaitDelay = cluster.GetDataDirectory(), time.Second
			output, err := command.CombinedOutput()
			actions := regexp.MustCompile(`systemctl .*`).FindAllString(string(output), -1)
			if expected := slices.Concat(restarts, stops); err != nil || !slices.Equal(actions, expected) {
				t.Fatalf("the procedures returned %v after %q; expected %q. The output is:\n%s", err, actions, expected, output)
			}
		})
	}
}
