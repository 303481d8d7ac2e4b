#!/bin/sh
# Usage: scripts/soak.sh MINUTES [SEED]
# Runs seeded random faults on seven real processes under a checked load, reports resident memory and
# log size over time, and compares the replicas' digests. Fails on a wrong answer, a stall or growth.
set -eu
cd "$(dirname "$0")/.."

minutes=${1:?usage: scripts/soak.sh MINUTES [SEED]}
seed=${2:-$(date +%s)}
echo "soak: $minutes minutes with seed $seed"
exec go test ./test/faults -count=1 -v -timeout 0 -run '^TestSoak$' -soak "${minutes}m" -seed "$seed"
