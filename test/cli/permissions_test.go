package cli

import (
	"os/exec"
	"strings"
	"testing"
)

// permissionsPreamble maps the client address of docs/security.md to the first node, and replaces the copying of the
// configuration by a wait for its reload.
const permissionsPreamble = `client_port=$(sed -n "s/^client_address = .*:\([0-9]*\).$/\1/p" cluster.toml | head -1)
redis-cli() { command redis-cli -h 127.0.0.1 -p "$client_port" "${@:3}"; }
HOST=unused
wait_for_user() {
  until curl --silent --fail --output /dev/null --cacert certificates/ca.crt --user "$1:$(cat "$1.password")" "https://$ADMIN/status"; do sleep 0.1; done
}
get_overview() { curl --silent --cacert certificates/ca.crt --user "$1:$(cat "$1.password")" "https://$ADMIN/overview"; }
`

// permissionsChecks follows the documented commands.
const permissionsChecks = `run_as_carts EVAL "return redis.call('GET', '{cart:17}:secret')" 1 cart:17
run_as_carts ONCE cart:token-1 MSET cart:1 a cart:2 b cart:3 c
run_as_carts RESOLVE cart:1 cart:token-1 0
run_as_carts RESOLVE cart:1 cart:token-2 0
run_as_carts RESOLVE cart:1 token-3 0
until get_overview admin | grep -o '"name":"cart:17"'; do run_as_carts -r 200 STALEGET cart:17 > /dev/null; done
for user in carts prometheus; do
  get_overview $user | grep -o '"hot_keys":\[\],"hot_tags":\[\]'
  onetrip slots top --address "$ADMIN" --user $user --password-file $user.password || true
  onetrip export --address "$ADMIN" --user $user --password-file $user.password || true
done
`

func TestDocumentedPermissionProceduresRunAsWritten(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not on PATH")
	}
	t.Parallel()
	deploymentSlots <- struct{}{}
	defer func() { <-deploymentSlots }()
	service := readShellBlocks(t, "security.md", "Give a service its own keys")
	monitoring := readShellBlocks(t, "security.md", "Give monitoring its own login")
	output, _ := runProcedures(t, 3, strings.Join([]string{
		permissionsPreamble, service[0], "wait_for_user carts", service[1], monitoring[0], "wait_for_user prometheus", monitoring[1], permissionsChecks,
	}, "\n"))
	requireInOrder(t, output,
		"OK", "NOPERM No permissions to access a key: '{show:1}:available'", "onetrip_info{",
		"NOPERM No permissions to access a key: '{cart:17}:secret'", "OK", "committed", "aborted", "NOPERM No permissions to resolve", `"name":"cart:17"`,
		`"hot_keys":[],"hot_tags":[]`, "hash tags are parts of keys", "user carts has the role read-write",
		`"hot_keys":[],"hot_tags":[]`, "hash tags are parts of keys", "user prometheus has the role monitor")
}
