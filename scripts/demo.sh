#!/bin/sh
# Starts seven sites in a temporary directory, runs a scaled-down on-sale against them, and removes them.
# Run it with 'make demo'. The exit status is that of 'onetrip bench'.
set -eu

onetrip=bin/onetrip
workload=workloads/onsale.json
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

"$onetrip" local --topology "$workload" --data-dir "$directory/cluster" --base-port "${DEMO_PORT:-7300}" >"$directory/output" &
supervisor_pid=$!

until grep -qs '^ready' "$directory/output"; do
	if ! kill -0 "$supervisor_pid" 2>/dev/null; then
		supervisor_pid=
		echo "demo: the cluster did not start; if a port is in use, run 'make demo DEMO_PORT=PORT'" >&2
		exit 1
	fi
	sleep 0.1
done

"$onetrip" bench --cluster "$directory/cluster/cluster.json" --workload "$workload" \
	--scale "${DEMO_SCALE:-0.002}" --duration "${DEMO_DURATION:-15s}"
