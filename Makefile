TOOL    := go tool -modfile=$(CURDIR)/tools/go.mod
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD   := CGO_ENABLED=0 go build -trimpath
LDFLAGS := -X main.version=$(VERSION)

# Every target with a description is a command, and not a file.
.PHONY: $(shell sed -n 's/^\([a-z0-9-]*\):.*\#\# .*/\1/p' Makefile) clusters compile computing modules unit-simulated unit-timed quick-unit quick-sim rust-build rust-tests

##@ Using it

build: ## Build bin/switchyard.
	$(BUILD) -ldflags '$(LDFLAGS)' -o bin/switchyard ./cmd/switchyard

demo: build ## Watch a log swap its protocol and lose its sequencer, under load.
	@bin/switchyard demo

help: ## List these commands.
	@awk -F ':.*## ' '/^##@/ { printf "\n%s\n", substr($$0, 5) } /^[a-z0-9-]+:.*## / { printf "  %-17s %s\n", $$1, $$2 }' Makefile

PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64

release: ## Build an archive of the stripped binary for each of PLATFORMS, and their checksums, in dist.
	rm -rf dist
	@for platform in $(PLATFORMS); do \
		name=switchyard-$(VERSION)-$$platform && echo "dist/$$name.tar.gz" && \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} $(BUILD) -ldflags '-s -w $(LDFLAGS)' -o dist/$$name/switchyard ./cmd/switchyard && \
		cp LICENSE dist/$$name && tar -C dist -czf dist/$$name.tar.gz $$name && rm -r dist/$$name || exit 1; \
	done
	cd dist && $$(command -v sha256sum || echo shasum -a 256) *.tar.gz > SHA256SUMS

##@ Checking a change

# Many tests start a cluster, and its nodes rightly take a starved peer for a dead one. So few of those run at once,
# what they need is compiled before the first starts, and no other cluster runs beside the tests from outside.
CORES    ?= $(shell tools/cores.sh)
PACKAGES ?= $(shell echo $$(( ($(CORES) + 7) / 8 )))
PARALLEL ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
BESIDE   ?= $(shell echo $$(( $(CORES) < 8 ? 1 : 3 )))
TIMEOUT  := $(shell echo $$(( 30 + 240 / $(PARALLEL) )))m
RACE     := test -race -p $(PACKAGES) -parallel $(PARALLEL) -timeout $(TIMEOUT)

# Some checks only compute, so no delay can fail them. A large machine runs those beside the clusters, on a quarter of
# its cores and at the lowest priority. A small machine runs them afterwards, on all its cores.
LANES     := $(shell echo $$(( $(CORES) < 24 ? 1 : 2 )))
COMPUTING := $(shell echo $$(( $(CORES) < 24 ? $(CORES) : $(CORES) / 4 )))

# These modules have dependencies that the binary does without. The test rigs are one too, in test/.
MODULES := replica/raftfsm examples/pebblekv examples/raftloglet

# No test has an account with AWS, so none should go looking for this machine's.
export AWS_EC2_METADATA_DISABLED = true

# These start no cluster, but their conformance and fault tests take minutes.
SLOW := internal/loglets/etcd|internal/loglets/quorum|internal/control/repair|internal/meta/embedded

check: ## Run the quick checks, in about two minutes: lint, the quick packages' tests, and 100 simulated seeds.
	@$(MAKE) --no-print-directory -j 3 lint quick-unit quick-sim

quick-unit:
	go test $$(go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | grep -Ev '/localtest|/switchyardtest' | cut -d ' ' -f 1 | grep -Ev '($(SLOW))$$')

quick-sim:
	go -C test test ./layers
	go -C test test ./sim -run 'TestSeeds$$' -seeds 100

# stages runs some targets in turn, even after one has failed. report then lists the tests of open bugs that failed as expected.
test test-load: export KNOWN_BUGS_REPORT = $(CURDIR)/bin/known-bugs.txt
stages = export MAKEFLAGS=k; status=0; \
	for stage in $(1); do began=$$(date +%s); $(2) $(MAKE) --no-print-directory $$stage || status=1; echo "make $$stage took $$(($$(date +%s) - began)) s"; done; \
	exit $$status
report = mkdir -p bin && : > $(KNOWN_BUGS_REPORT); trap 'sort $(KNOWN_BUGS_REPORT)' EXIT; $(stages)

test: tools build ## Run every test of behavior. It first says what it needs to install.
	@$(call report,'-j $(BESIDE) rust-build compile' '-j $(LANES) clusters computing')

test-load: tools build ## Run the floods, and the tests that bound waits and memory. They need a large, idle machine.
	@$(call report,floods e2e-plain)

compile:
	@for module in . test $(MODULES); do go -C $$module list -race -export -test ./... >/dev/null || exit 1; done
	go build ./...
	python/check.sh install

clusters:
	@$(call stages,e2e rig-tests conformance '-j $(BESIDE) unit-timed python rust-tests modules')

computing:
	@export GOMAXPROCS=$(COMPUTING); $(call stages,spec unit-simulated lint scenarios sim,nice -n 19)

tools: ## Install what 'make test' needs. With INSTALL=no, system packages are only listed.
	@echo "The checks build pinned Go tools into Go's cache (etcd, buf, staticcheck and a rule checker), and put Python packages in python/.venv and crates in cargo's cache."
	@tools/install.sh gcc libc6-dev chromium curl jq iproute2 nftables spin python3 python3-venv
	@for tool in etcdctl etcdutl server; do go -C tools/etcd tool -n $$tool >/dev/null || exit 1; done
	@go -C tools/alerts tool -n alerts >/dev/null
	@go -C tools/diskrig mod download

lint: ## Check the format of the code, vet it, and check the .proto files against the latest release's.
	@unformatted=$$($(TOOL) gofumpt -l .) && test -z "$$unformatted" || { echo "run gofumpt on: $$unformatted"; exit 1; }
	go vet ./... && go -C test vet ./...
	$(TOOL) staticcheck ./... && cd test && $(TOOL) staticcheck ./...
	$(TOOL) buf lint api
	$(TOOL) buf breaking api --against api/released.binpb

unit: unit-timed unit-simulated modules ## Test the packages, with the race detector.

# The tests of these packages take minutes, and all of them run on a simulated clock.
SIMULATED := $(addprefix ./internal/,control/repair cluster/health log/virtuallog flow/headroom)
# Of the other packages, these take longest, and so they start first.
LONGEST := ./configdb ./internal/meta/embedded ./client ./internal/loglets/quorum ./docs ./internal/harness/verify

unit-timed:
	@go $(RACE) -p $$(( $(PACKAGES) + $(PACKAGES) / 4 )) $$(go list $(LONGEST) ./... | grep -vxF "$$(go list $(SIMULATED))")

unit-simulated:
	go test -race -p $$(( ($(COMPUTING) + 1) / 2 )) -timeout $(TIMEOUT) $(SIMULATED)

modules:
	@status=0; for module in $(MODULES); do go -C $$module $(RACE) ./... || status=1; done; go -C tools/squeezefs test . || status=1; exit $$status

FLOODS := ^($(shell sed -n 's/^func \(Test[A-Za-z0-9_]*\).*/\1/p' test/e2e/flood_test.go test/e2e/greed_test.go | paste -s -d '|' -))$$

floods: ## Flood the binary with greedy clients, with the race detector.
	go -C test $(RACE) -run '$(FLOODS)' ./e2e

e2e: ## Test the binary from outside, with the race detector.
	go -C test $(RACE) -parallel $$(( $(PARALLEL) + $(PARALLEL) / 4 )) -skip '$(FLOODS)' ./e2e

rig-tests: ## Run the fixed stories of restores, and the tests of the rigs.
	go -C test $(RACE) $$(go -C test list ./restores ./... | grep -Ev '/test/(e2e|sim|conformance)$$')

conformance: ## Check the Go, Python and Rust clients against real nodes under faults, or another client with DRIVER='COMMAND'.
	$(if $(DRIVER),,python/check.sh install && clients/rust/check.sh driver)
	go -C test test -race -count 1 -parallel $$(( 2 * $(PARALLEL) )) -timeout $(TIMEOUT) ./conformance $(if $(DRIVER),-driver '$(DRIVER)') $(ARGS)

e2e-plain: ## Run the tests from outside that bound waits and memory, without the race detector.
	JOBS=$${JOBS:-$$(( $(PACKAGES) + $(PACKAGES) / 2 ))} test/e2e/plain.sh

# An earlier build gets no name, like the one that the tests make, since nothing may tell builds apart by their names.
bin/switchyard-%:
	rm -rf $@.src && mkdir -p $@.src && git archive $* | tar -x -C $@.src
	cd $@.src && $(BUILD) -buildvcs=false -o $(CURDIR)/$@ ./cmd/switchyard
	rm -r $@.src

upgrade-from = go -C test test ./e2e -v -count 1 -parallel $(PARALLEL) -timeout $(TIMEOUT) -upgrade-from $(CURDIR)/bin/switchyard-$(1) -earlier-version $(2) -run 'AColdUpgrade|AnOlderBuildIsRefused|$(3)'

upgrade-check: bin/switchyard-66ff66f bin/switchyard-110b5a70 bin/switchyard-a9582569 bin/switchyard-fcf9d654 ## Upgrade from the earlier releases, which it builds from git: cold, and from all but the first also under load and back.
	$(call upgrade-from,66ff66f,1,DoesNotJoinTheFirstRelease)
	$(call upgrade-from,110b5a70,1,AnUpgradeCanBeUndone|ARollingUpgrade)
	$(call upgrade-from,a9582569,2,AnUpgradeCanBeUndone|ARollingUpgradeUnderLoad|AHalfUpgradedCluster|TheEarlierBuild)
	$(call upgrade-from,fcf9d654,3,AnUpgradeCanBeUndone|ARollingUpgradeUnderLoad)

# A simulated cluster runs one goroutine at a time, so the race detector can find only what clusters share, which the
# sweep shows. The simulator's other tests run without it: with it they take over eight minutes and 20 GB.
scenarios: ## Run the simulator's scenario tests.
	go -C test test -race ./sim -run 'TestSeeds$$' -timeout $(TIMEOUT)
	go -C test test ./sim -timeout $(TIMEOUT)

SEEDS ?= 2000

sim: ## Simulate SEEDS clusters under faults, and say which rare events they reached.
	go -C test test ./sim -v -timeout 0 -run 'TestSeeds|TestASeedReplaysExactly' -seeds $(SEEDS)

sweep: ## Run the random tests with fresh seeds. Try ARGS=simulator SEEDS=20000.
	tools/sweep.sh $(ARGS)

FIRST   ?= $(shell date +%s)
STORIES ?= 50

restores: ## Tell STORIES random stories of restores on real nodes, from the seed FIRST on.
	go -C test test ./restores -parallel $(PARALLEL) -timeout 0 -seed $(FIRST) -seeds $(STORIES)

spec: ## Check the models of the handover with Spin, and that they catch planted mistakes.
	JOBS=$${JOBS:-$$(( $(PACKAGES) + 1 ))} spec/check.sh

python: build ## Check the Python client, against real clusters.
	python/check.sh

rust: build rust-build ## Check the Rust client and its example, against real clusters.
	@$(MAKE) --no-print-directory rust-tests

rust-build:
	clients/rust/check.sh build

rust-tests:
	clients/rust/check.sh test

planted: rigs ## Plant bugs one at a time, and say which check catches each. Each takes minutes, and all of them many hours; try ARGS='-quick no-sync'.
	bin/planted $(ARGS)

promises: ## Record clients under faults, and check the record against test/promises. It takes about an hour; try ARGS='mixed --seed 7'.
	test/recorder/run.sh $(or $(ARGS),all)

copy-promises: ## Record a standby and a backup under faults, on two clusters with TLS, and check the record. It takes a minute or two.
	go -C test test -race ./e2e -v -count 1 -run TestWhatClientsSeeOfAStandby $(ARGS)

FUZZTIME ?= 10s

fuzz: ## Fuzz each decoder for FUZZTIME. The seeds, and whatever once failed, run with the unit tests.
	@grep -ro --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' * | sed 's/:func / /' | while read -r file target; do \
		echo "$$target in $$(dirname $$file)"; \
		go -C "$$(dirname $$file)" test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 2s || exit 1; \
	done

kubernetes-tests: build ## Run Kubernetes' own tests of its storage against the config database. Try ARGS=-v.
	tools/kubernetes/check.sh $(ARGS)

etcd-tests: build ## Run etcd's own tests of its Go client against the config database. Try ARGS=-v.
	tools/etcd/clienttests/check.sh $(ARGS)

s3-tests: ## Run the tests that use a bucket against SeaweedFS, whose weed must be on the PATH. Try ARGS=-v.
	tools/s3-tests.sh $(ARGS)

##@ Measuring

rigs: ## Build the programs of test/ into bin, among them sizing, which measures separate machines.
	CGO_ENABLED=0 go -C test build -o ../bin/ ./benchmarks ./copyrates ./interfaces ./lean ./dbload ./largelog ./manylogs ./sizing ./sim/planted

headline: build rigs ## Run Kestrel's scenario with 60,000 clients, and plot it in out/. Try ARGS='-size 0.1' on a small machine.
	bin/benchmarks -out out $(ARGS) headline

bench: build rigs ## Measure every case, into out/ with plots and a table. Try ARGS='-scale 0.25 swaps'.
	go build -C tools/diskrig -o ../../bin/diskrig .
	$(if $(ARGS),,@$(MAKE) --no-print-directory bench-interfaces)
	bin/benchmarks -out out $(ARGS)

large-log: build rigs ## Hold 2 TB in memory on seven nodes, through a loss, a retirement, a join and restarts. It needs FUSE; try ARGS='-size 20GB'.
	CGO_ENABLED=0 go build -C tools/squeezefs -o ../../bin/squeezefs .
	bin/largelog $(ARGS)

bench-interfaces: build rigs ## Measure Go, Rust, Python, HTTP and the command line side by side, as 'make bench' also does. Try ARGS='-rows Rust'.
	python/check.sh install
	clients/rust/check.sh bench
	bin/interfaces -out out $(ARGS)

kestrel: build rigs ## Run the config database through swaps and failures at full load. Try ARGS='--scale 0.1'.
	bin/dbload scenario $(ARGS)

kubernetes: build rigs ## Run a real API server through faults, on the config database and on etcd.
	bin/dbload kubernetes "$$(go -C tools/kube-apiserver tool -n kube-apiserver)" "$$(go -C tools/etcd tool -n server)" $(ARGS)

copy-rates: build rigs ## Measure a standby under load, a backup, a restore and a fork. Try ARGS='-rtt 70ms'.
	bin/copyrates $(ARGS)

db-capacity: build rigs ## Fill one replica of the config database with 16 GB, and measure it. Try ARGS='--scale 0.1'.
	bin/dbload capacity $(ARGS)

compare-etcd: build rigs ## Measure the config database beside a three-member etcd.
	bin/dbload compare "$$(go -C tools/etcd tool -n server)" $(ARGS)

##@ Upkeep

generate: ## Regenerate the code of the .proto files.
	cd api && $(TOOL) buf generate
	python/check.sh generate

tidy: ## Tidy go.mod, and those of the modules that depend on this one. Run it after changing a dependency.
	@for module in . test $(MODULES) tools/kubernetes; do go -C $$module mod tidy || exit 1; done

clean: ## Remove what was built.
	rm -rf bin dist python/.venv clients/rust/target
