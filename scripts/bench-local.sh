#!/bin/sh
# Starts a local cluster in a temporary directory, runs one benchmark against it, and removes it.
# Usage: scripts/bench-local.sh 'FLAGS OF onetrip local' [FLAGS OF onetrip bench]
# The exit status is that of the benchmark. ONETRIP names the binary, and ONETRIP_BENCH another one for the generator.
set -eu

onetrip=${ONETRIP:-bin/onetrip}
local_flags=$1
shift
directory=$(mktemp -d)
supervisor_pid=

stop_cluster() {
	trap '' HUP INT TERM
	if [ -n "$supervisor_pid" ]; then
		kill "$supervisor_pid" 2>/dev/null || true
		wait "$supervisor_pid" || true
	fi
	rm -rf "$directory"
}
trap stop_cluster EXIT
trap 'exit 129' HUP
trap 'exit 130' INT
trap 'exit 143' TERM

# shellcheck disable=SC2086 # The flags are split into words on purpose.
"$onetrip" local --data-dir "$directory/cluster" $local_flags >"$directory/output" &
supervisor_pid=$!

until grep -qs '^ready' "$directory/output"; do
	if ! kill -0 "$supervisor_pid" 2>/dev/null; then
		supervisor_pid=
		echo "the cluster did not start" >&2
		exit 1
	fi
	sleep 0.1
done

if [ -f "$directory/cluster/admin.password" ]; then
	export ONETRIP_CA_FILE="$directory/cluster/certificates/ca.crt" ONETRIP_USER=admin ONETRIP_PASSWORD_FILE="$directory/cluster/admin.password"
fi
"${ONETRIP_BENCH:-$onetrip}" bench --cluster "$directory/cluster/cluster.json" "$@"
