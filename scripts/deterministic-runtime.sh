#!/bin/sh
# Writes a build overlay that makes the Go runtime deterministic inside a synctest bubble when GOMAXPROCS is 1, and
# prints its path. With it, a seed of internal/testing/nodesim replays exactly. The Go installation is not changed.
#
#   go test -overlay "$(scripts/deterministic-runtime.sh)" ./internal/testing/nodesim
set -eu
source_directory="$(go env GOROOT)/src"
output_directory="$(cd "$(dirname "$0")/.." && pwd)/bin/_deterministic-runtime" # The underscore hides it from ./...
mkdir -p "$output_directory"
cd "$output_directory"

entries=
for file in runtime/proc.go runtime/rand.go runtime/select.go runtime/time.go runtime/sema.go context/context.go; do
	cat "$source_directory/$file" >"${file#*/}"
	entries="$entries${entries:+,}\"$source_directory/$file\":\"$output_directory/${file#*/}\""
done

# replace_text FILE PATTERN REPLACEMENT
replace_text() {
	if [ "$(grep -c "$2" "$1")" != 1 ]; then
		echo "$0: expected one match of '$2' in $1 of $(go env GOVERSION)" >&2
		exit 1
	fi
	sed -i "s/$2/$3/" "$1"
}

# Hash keys and heap addresses.
replace_text rand.go 'globalRand.state.Init(\*seed)' 'globalRand.state.Init([32]byte{1})'
# math/rand, maphash and the order of map iteration; the choice of a select; the order of equal timers.
replace_text rand.go '^func rand() uint64 {' '& if getg().bubble != nil { return drawBubbleRandom() };'
replace_text rand.go 'mp.cheaprand = rand()' 'mp.cheaprand = bootstrapRand()'
replace_text select.go 'cheaprandn(uint32(norder + 1))' 'uint32(drawBubbleRandom() % uint64(norder+1))'
replace_text time.go 't.rand = cheaprand()' 't.rand = uint32(drawBubbleRandom())'
cat >>rand.go <<'END'

var bubbleRandomState uint64

//go:nosplit
func drawBubbleRandom() uint64 {
	if getg().bubble == nil {
		return uint64(cheaprand())
	}
	bubbleRandomState += 0x9e3779b97f4a7c15
	high, low := math.Mul64(bubbleRandomState, bubbleRandomState^0xbf58476d1ce4e5b9)
	return high ^ low
}
END
# No preemption by real time, and no effect of the runtime's own goroutines on the order of the others.
replace_text proc.go '^func retake(now int64) uint32 {' '& if gomaxprocs == 1 { return 0 };'
replace_text proc.go 'if pp.schedtick%61 == 0 ' '& \&\& gomaxprocs > 1 '
replace_text proc.go '^func runqput(pp \*p, gp \*g, next bool) {' '& next = next \&\& gp.bubble != nil;'
# The local and the global run queue form one FIFO queue. An overflow would otherwise reorder it at a point that those goroutines shift.
replace_text proc.go '^	if t-h < uint32(len(pp.runq)) {' \
	'if gomaxprocs == 1 \&\& (t-h == uint32(len(pp.runq)) || !sched.runq.empty()) { lock(\&sched.lock); globrunqput(gp); unlock(\&sched.lock); return }; &'
# A mutex does not enter its starvation mode by real time.
replace_text sema.go '^func internal_sync_nanotime() int64 {' '& if getg().bubble != nil { return getg().bubble.now };'
# The race detector does not shuffle the run queue.
replace_text proc.go '^const randomizeScheduler = raceenabled' 'const randomizeScheduler = false'
# A context cancels its children in the order of their creation, not of their addresses.
replace_text context.go 'children map\[canceler\]struct{}' 'childCount int; children map[canceler]int'
replace_text context.go 'make(map\[canceler\]struct{})' 'make(map[canceler]int)'
replace_text context.go 'p.children\[child\] = struct{}{}' 'p.children[child] = p.childCount; p.childCount++'
replace_text context.go 'for child := range c.children {' \
	'for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {'
replace_text context.go '^import (' '& "maps"; "slices"'

echo "{\"Replace\":{$entries}}" >overlay.json
echo "$output_directory/overlay.json"
