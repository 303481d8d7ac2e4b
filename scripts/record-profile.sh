#!/bin/sh
# Writes the merged CPU profile of a local cluster's nodes under the booking workload, for profile-guided optimization.
# Usage: scripts/record-profile.sh OUTPUT BASE_PORT SCALE
set -eu

output=$1 base_port=$2 scale=$3
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

sh scripts/bench-local.sh "--base-port $base_port" --workload workloads/booking.json --scale "$scale" --keys 200000 --duration 25s 2>"$directory/progress" &
bench_pid=$!

# By then holds expire, and the stores flush.
until grep -qs '^load .* 8 s ' "$directory/progress"; do
	kill -0 "$bench_pid" 2>/dev/null || { cat "$directory/progress" >&2; exit 1; }
	sleep 0.1
done

# The admin ports follow the client and peer ports of the seven nodes.
# shellcheck disable=SC2046 # Each URL is one word.
PPROF_TMPDIR=$directory go tool pprof -proto -output "$directory/profile" \
	$(seq -f 'http://127.0.0.1:%g/debug/pprof/profile?seconds=15' $((base_port + 14)) $((base_port + 20)))
wait "$bench_pid"
mv "$directory/profile" "$output"
