GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT ?= bin/tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
VERSION ?= $(shell git describe --tags --always --dirty)
PLATFORMS ?= linux-amd64 linux-arm64 darwin-arm64
RELEASE_PACKAGES := ./cmd/roomd ./deploy/fleet
PREVIOUS_BINARY := bin/releases/77e60e40/roomd
CLIENT_BUNDLE := internal/cli/devpage/client.js
CLUSTER_PACKAGES := ./client ./examples/chat ./internal/lab/benchcli ./internal/lab/e2e
# The tests of these packages drive a role in virtual time.
ROLE_PACKAGES := ./internal/controller ./internal/gateway ./internal/store ./internal/store/replication
SIM_PACKAGE := ./internal/lab/sim
# .ci/run sets these, to spread the tests of the packages above over processes, and to give other packages their CPUs.
SHARD_FLAGS ?=
AFFINITY_FLAGS ?=
# The tests that package longtest marks run only with this variable.
export ROOMD_LONG_TESTS := 1

.PHONY: build release dev test race race-packages race-roles race-sim race-clusters race-packet-queue race-large
.PHONY: safeguards-sim safeguards-e2e test-scale test-model test-upgrade test-kubernetes test-buckets
.PHONY: compile-tests compile-race-tests compile-unsafe-tests install-linter
.PHONY: lint format check-peers build-js bundle lint-js test-alerts test-js test-browser screenshot check clean

build:
	go build -o bin/roomd ./cmd/roomd

# Writes an archive per platform, and their checksums, to dist/. Node builds the TypeScript client, which each archive has.
release: build-js
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=roomd-$(VERSION)-$$platform; \
		export CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-}; \
		go build -trimpath -o dist/$$name/bin/ $(RELEASE_PACKAGES); \
		.ci/print-notices $(RELEASE_PACKAGES) > dist/$$name/THIRD_PARTY_NOTICES; \
		git archive HEAD README.md CHANGELOG.md docs deploy script/server examples/typescript ':!*.go' | tar -x -C dist/$$name; \
		npm pack --silent --ignore-scripts --workspace sdk/js --pack-destination dist/$$name; \
		tar -czf dist/$$name.tar.gz -C dist $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

dev:
	go run ./cmd/roomd dev

test:
	go test -timeout 1h ./...

# Under the race detector, the other packages would leave clusters of real processes too little CPU time to meet
# the handoff deadline. The groups therefore run apart.
race: race-packages race-roles race-sim race-clusters race-packet-queue

race-packages:
	go test -race -timeout 1h $(AFFINITY_FLAGS) $(filter-out $(shell go list $(CLUSTER_PACKAGES) $(ROLE_PACKAGES) $(SIM_PACKAGE)),$(shell go list ./...))

race-roles:
	go test -race -timeout 1h $(SHARD_FLAGS) $(ROLE_PACKAGES)

race-sim:
	go test -race -timeout 2h $(SHARD_FLAGS) $(SIM_PACKAGE)

race-clusters:
	go test -race -timeout 1h $(CLUSTER_PACKAGES) -skip $(PACKET_QUEUE_TEST)

# This test counts dropped packets. Under the race detector it needs idle CPUs, so it runs apart.
PACKET_QUEUE_TEST := TestBusyRoomDoesNotOverflowPacketQueue
race-packet-queue:
	go test -race -v ./internal/lab/e2e -run $(PACKET_QUEUE_TEST)

# The whole simulator under the race detector, including the large scenarios that race-sim omits.
race-large:
	go test -race -timeout 2h $(SIM_PACKAGE) -race-large

# These remove each safeguard in turn, and expect a violation of the promise that it protects.
safeguards-sim safeguards-e2e: safeguards-%:
	go test -tags roomd_unsafe -timeout 1h -run RemovedSafeguard ./internal/lab/$*

# Too slow for the default run and for the race detector.
test-scale:
	go test ./internal/lab/e2e -run OverdueAlarms -overdue-alarm-count 10000

# Two unsafe variants of the restart model need three restarts. Their searches take 200 s of CPU time and 3 GB.
test-model:
	go test -timeout 30m ./internal/store/replication -run TestSearchFindsTheFaultOfEachUnsafeVariant -model-restarts 3

# Rolling upgrades start from release 0.6.0. It is built from the Git history, so a shallow clone cannot run this.
test-upgrade: $(PREVIOUS_BINARY)
	go test ./internal/lab/e2e -run TestUpgrade -previous-binary $(CURDIR)/$(PREVIOUS_BINARY)

# Skipped unless etcd and the Kubernetes programs are on the PATH, or where .ci/run installs them.
test-kubernetes:
	PATH="$(CURDIR)/bin/tools/kubernetes/bin:$$PATH" go test -count=1 -v ./internal/lab/kubernetes

# Skipped unless minio is on the PATH, or where .ci/run installs it.
test-buckets:
	PATH="$(CURDIR)/bin/tools/minio/bin:$$PATH" go test -count=1 -race -v -run '^TestBucket' ./internal/store/backup/location ./internal/lab/e2e

# These fill the build cache and run no test, so that CI compiles nothing beside its real-time tests.
compile-tests:
	go list -export -test ./... >/dev/null

compile-race-tests:
	go list -export -test -race ./... >/dev/null

compile-unsafe-tests:
	go list -export -test -tags roomd_unsafe ./internal/lab/e2e $(SIM_PACKAGE) >/dev/null

install-linter: $(GOLANGCI_LINT)

# Each run covers files that the build constraints of the other exclude.
lint: $(GOLANGCI_LINT)
	GOOS=linux $(GOLANGCI_LINT) run --build-tags roomd_unsafe,race ./...
	GOOS=darwin GOARCH=arm64 $(GOLANGCI_LINT) run ./...
	go mod tidy -diff

format: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) fmt

# bench/peers is a module of its own, so that roomd does not depend on the peers.
check-peers: $(GOLANGCI_LINT)
	cd bench/peers && go test ./... && $(abspath $(GOLANGCI_LINT)) run ./...

# The targets from here to screenshot need Node 20.19 or later, and the last two also Chromium.
build-js: node_modules/.package-lock.json
	npm run --silent build

bundle: node_modules/.package-lock.json
	npm run --silent bundle -- --outfile=$(CLIENT_BUNDLE)

lint-js: build-js
	npm run --silent lint
	npm run --silent bundle | cmp - $(CLIENT_BUNDLE) || { echo "$(CLIENT_BUNDLE) is stale; run make bundle" >&2; exit 1; }

test-alerts:
	PATH="$$PATH:$(CURDIR)/bin/tools/prometheus/usr/bin" promtool test rules deploy/monitoring/alerts_test.yaml

test-js: build-js
	npm test

test-browser: build-js
	npm run test:browser

screenshot: build-js
	SCREENSHOT=docs/whiteboard.png npm run test:browser

# Everything that CI runs.
check: test race safeguards-sim safeguards-e2e test-scale test-model test-upgrade test-kubernetes test-buckets lint check-peers lint-js test-alerts test-js test-browser

clean:
	rm -rf node_modules sdk/js/dist bin dist

bin/tools/%/golangci-lint:
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$*

bin/releases/%/roomd:
	source=$$(mktemp -d) && trap 'rm -r "$$source"' EXIT && git archive $* | tar -x -C "$$source" && go build -C "$$source" -o $(CURDIR)/$@ ./cmd/roomd

node_modules/.package-lock.json: package-lock.json
	npm ci --ignore-scripts
