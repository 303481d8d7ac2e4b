# The toolchain of go.mod is pinned, and go downloads it if necessary. The overlay of "make simulation" patches that
# version's runtime, and a dependency of Pebble does not compile with Go 1.28.
export GOTOOLCHAIN := go$(shell sed -n 's/^go //p' go.mod)

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT ?= bin/tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
NFPM_VERSION := v2.48.0
NFPM := bin/tools/nfpm-$(NFPM_VERSION)/nfpm
PACKAGE_DIRECTORY ?= dist
DEMO_PORT ?= 7300
DEMO_SCALE ?= 0.002
DEMO_DURATION ?= 15s
# The number of packages that are tested at the same time: one for every 4 cores, from 1 to 8.
TEST_JOBS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 1 : cores > 32 ? 8 : cores / 4)))
TEST_PACKAGES = $$(go list ./... | grep -v '/nodesim$$')
# The tests of these packages saturate every core, so they do not run beside the clusters of other packages.
CPU_BOUND_PATTERN := /internal/(command|testing/sim)(/|$$)
# This package has the most clusters, and forbids the refusals with which a node answers a lack of processors. So it runs alone.
FAULTS_PATTERN := /test/faults$$

.PHONY: build packages profile test test-all simulation mutations lint linter etcd-bench demo clean

# Builds bin/onetrip.
build:
	go build -o bin/onetrip ./cmd/onetrip

# Builds the archives for Linux and macOS and the Debian packages, each for amd64 and arm64, in PACKAGE_DIRECTORY.
packages: $(NFPM)
	sh scripts/build-packages.sh $(NFPM) "$(PACKAGE_DIRECTORY)"

$(NFPM):
	GOBIN="$(abspath $(@D))" go install github.com/goreleaser/nfpm/v2/cmd/nfpm@$(NFPM_VERSION)

# Records cmd/onetrip/default.pgo on about 12 cores, with which later builds are optimized. It saves about 1% of a node's
# CPU, but compiles every dependency again, so it is not committed. Use it for a release. See journal/design/fiber-stacks.md.
profile: build
	sh scripts/record-profile.sh cmd/onetrip/default.pgo $(DEMO_PORT) 0.2

# Runs the tests that do not call testutil.SkipIfShort, and then the booking flow on real processes through a site's crash.
test:
	go test -count=1 -short $(TEST_FLAGS) $(TEST_PACKAGES)
	go test -count=1 $(TEST_FLAGS) ./test/smoke

# Runs every test uncached, TEST_JOBS packages at a time, since several packages build the binary and start clusters.
# On 2 cores test/faults runs one cluster at a time and takes about 10 minutes, the default -timeout of go test.
# Pass options in TEST_FLAGS, for example TEST_FLAGS=-race.
test-all: $(if $(filter Linux,$(shell uname)),simulation)
	go test -count=1 -p $(TEST_JOBS) -timeout 30m $(TEST_FLAGS) $$(printf '%s\n' $(TEST_PACKAGES) | grep -E '$(CPU_BOUND_PATTERN)')
	go test -count=1 -timeout 30m $(TEST_FLAGS) $$(printf '%s\n' $(TEST_PACKAGES) | grep -E '$(FAULTS_PATTERN)')
	go test -count=1 -p $(TEST_JOBS) -timeout 30m $(TEST_FLAGS) $$(printf '%s\n' $(TEST_PACKAGES) | grep -Ev '$(CPU_BOUND_PATTERN)|$(FAULTS_PATTERN)')
	go -C tools/etcd-bench test -count=1 $(TEST_FLAGS) ./...

# Runs whole nodes in simulated time, on a runtime that replays a seed exactly unless TEST_FLAGS has -race. It needs Linux.
# Pass options in SIMULATION_FLAGS, for example SIMULATION_FLAGS='-v -run RandomFaults -seed 7'.
simulation:
	overlay=$$(sh scripts/deterministic-runtime.sh) && \
		CGO_ENABLED=$(if $(filter -race,$(TEST_FLAGS)),1,0) go test -count=1 -timeout 30m -vet=off -overlay "$$overlay" $(TEST_FLAGS) ./internal/testing/nodesim $(if $(filter -race,$(TEST_FLAGS)),,-deterministic) $(SIMULATION_FLAGS)

# Breaks each safety rule in a build overlay, and checks that a named test fails.
mutations:
	go run ./cmd/onetrip-mutate

# Runs go vet and golangci-lint, which it installs under bin/ on first use.
lint: linter
	go vet ./...
	$(GOLANGCI_LINT) run ./...
	go -C tools/etcd-bench vet ./...
	cd tools/etcd-bench && "$(abspath $(GOLANGCI_LINT))" run ./...

# Installs golangci-lint.
linter: $(GOLANGCI_LINT)

bin/tools/%/golangci-lint:
	GOBIN="$(abspath $(@D))" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$*

# Measures etcd, which must be on PATH, and Onetrip on the same delays. Pass options in ETCD_BENCH_FLAGS.
etcd-bench: build
	go -C tools/etcd-bench build -o ../../bin/etcd-bench .
	bin/etcd-bench $(ETCD_BENCH_FLAGS)

# Starts seven sites, runs the booking flow, and prints its latencies and the verdict of the checks.
demo: build
	@sh scripts/bench-local.sh '--base-port $(DEMO_PORT)' --workload workloads/booking.json --scale $(DEMO_SCALE) --keys 10000 --preload --duration $(DEMO_DURATION)

clean:
	rm -rf bin
