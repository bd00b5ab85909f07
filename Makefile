TOOL    := go tool -modfile=$(CURDIR)/tools/go.mod
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD   := CGO_ENABLED=0 go build -trimpath
LDFLAGS := -X main.version=$(VERSION)

# Every target with a description is a command, and not a file.
.PHONY: $(shell sed -n 's/^\([a-z0-9-]*\):.*\#\# .*/\1/p' Makefile) suite go-tools quick-unit quick-sim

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

# SUITE is the scheduler in test/suite. RUN picks its jobs by name, and ARGS has its other flags.
SUITE    := CGO_ENABLED=0 go -C test build -buildvcs=false -o ../bin/suite/suite ./suite && exec bin/suite/suite $(ARGS)
PARALLEL ?= $(shell echo $$(( ($$(tools/cores.sh) + 3) / 4 )))
TIMEOUT  := $(shell echo $$(( 30 + 240 / $(PARALLEL) )))m

# These modules have dependencies that the binary does without. The test rigs are one too, in test/.
MODULES := examples/pebblekv examples/raftloglet
# These tools are the project's own code, which lint checks too. Two of them are for Linux.
RIGS    := tools/alerts $(if $(filter Linux,$(shell uname)),tools/diskrig tools/squeezefs)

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

test: suite ## Run the light tests, in under ten minutes on four cores. They need only Go. Try RUN=Swap.
test-all: suite ## Run every check, with the race detector and the other clients. It first says what it needs to install.
test-load: suite ## Run only the floods, and the tests that bound waits and memory. They need a large, idle machine.
test-costs: suite ## Run everything, and write what each test takes to test/suite/costs.txt. RUN works here too.

# The tiers that one command names share a run, in which no test runs twice.
TIERS := $(filter test test-all test-load test-costs,$(MAKECMDGOALS))

suite: $(if $(filter-out test,$(TIERS)),tools)
	@$(SUITE) $(if $(filter test-costs,$(TIERS)),-measure) -run '$(value RUN)' $(TIERS)

tools: ## Install the system packages that 'make test-all' needs. With INSTALL=no, they are only listed.
	@echo "The checks build pinned Go tools into Go's cache (etcd, buf, staticcheck and a rule checker), and put Python packages in python/.venv, crates in cargo's cache and jars in Maven's."
	@tools/install.sh gcc libc6-dev chromium curl elfutils jq iproute2 nftables spin python3 python3-venv

go-tools:
	@for tool in etcdctl etcdutl server; do go -C tools/etcd tool -n $$tool >/dev/null || exit 1; done
	@go -C tools/alerts tool -n alerts >/dev/null
	@go -C tools/diskrig list -export ./... >/dev/null

lint: ## Check the format of the code, vet it, and check the .proto files against the latest release's.
	@unformatted=$$($(TOOL) gofumpt -l .) && test -z "$$unformatted" || { echo "run gofumpt on: $$unformatted"; exit 1; }
	@staticcheck=$$($(TOOL) -n staticcheck) && for module in . test $(MODULES) $(RIGS); do \
		echo "go vet and staticcheck in $$module" && (cd $$module && go vet ./... && $$staticcheck ./...) || exit 1; \
	done
	$(TOOL) buf lint api
	$(TOOL) buf breaking api --against api/released.binpb

unit: tools ## Test the packages, with the race detector.
	@$(SUITE) -run '^race ([^t]|tools/)' test-all

floods: tools ## Flood the binary with greedy clients, with the race detector.
	@$(SUITE) -run '^race ' test-load

e2e: tools ## Test the binary from outside, with the race detector.
	@$(SUITE) -run '^race test/e2e ' test-all

rig-tests: tools ## Run the fixed stories of restores, and the tests of the rigs.
	@$(SUITE) -run '^race test/(benchmarks|dbload|largelog|layers|restores|sim/planted|sizing|suite) ' test-all

conformance: ## Check the Go, Python, Rust and Java clients against real nodes under faults, or another client with DRIVER='COMMAND'.
	$(if $(DRIVER),,for step in 'python/check.sh install' 'clients/rust/check.sh driver' 'clients/java/check.sh driver'; do $$step || [ $$? = 77 ] || exit 1; done)
	go -C test test -race -count 1 -parallel $$(( 2 * $(PARALLEL) )) -timeout $(TIMEOUT) ./conformance $(if $(DRIVER),-driver '$(DRIVER)') $(ARGS)

e2e-plain: tools ## Run the tests from outside that bound waits and memory, without the race detector.
	@$(SUITE) -run '^plain ' test-load

# An earlier build gets no name, like the one that the tests make, since nothing may tell builds apart by their names.
bin/switchyard-%:
	rm -rf $@.src && mkdir -p $@.src && git archive $* | tar -x -C $@.src
	cd $@.src && $(BUILD) -buildvcs=false -o $(CURDIR)/$@ ./cmd/switchyard
	rm -r $@.src

upgrade-from = go -C test test ./e2e -v -count 1 -parallel $(PARALLEL) -timeout $(TIMEOUT) -previous $(CURDIR)/bin/switchyard-fcf9d654 \
	-upgrade-from $(CURDIR)/bin/switchyard-$(1) -earlier-version $(2) -run 'AColdUpgrade|AnOlderBuildIsRefused|$(3)'

upgrade-check: bin/switchyard-66ff66f bin/switchyard-110b5a70 bin/switchyard-a9582569 bin/switchyard-fcf9d654 bin/switchyard-94f429be ## Upgrade from the earlier releases, which it builds from git, the oldest by way of 0.2.1: cold, under load, and back.
	$(call upgrade-from,94f429be,4,AnUpgradeCanBeUndone|ARollingUpgrade|AHalfUpgradedCluster|TheEarlierBuild|MayHaveOlderNodes|IsCompressedOnlyOnce)
	$(call upgrade-from,fcf9d654,3,AnUpgradeCanBeUndone|ARollingUpgrade|AHalfUpgradedCluster|TheEarlierBuild|ThePreviousBuild|MayHaveOlderNodes|EarlierBuildsStored|OfAnEarlierRelease|IsCompressedOnlyOnce)
	$(call upgrade-from,a9582569,2,AnOlderRelease|AnUpgradeCanBeUndone|ARollingUpgradeUnderLoad|ARehearsalOfTheEarlierBuild)
	$(call upgrade-from,110b5a70,1,AnOlderRelease|AnUpgradeCanBeUndone|ARollingUpgrade)
	$(call upgrade-from,66ff66f,1,AnOlderRelease)

scenarios: ## Run the simulator's scenario tests.
	@$(SUITE) -run '^(plain|race) test/sim ' test-all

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
	@$(SUITE) -run '^spec ' test-all

python: ## Check the Python client, against real clusters.
	@$(SUITE) -run '^(lint )?python' test-all

rust: ## Check the Rust client and its example, against real clusters.
	@$(SUITE) -run '^rust ' test-all

java: ## Check the Java client and its README's program, against real clusters.
	@$(SUITE) -run '^java ' test-all

kafka-check: build ## Run kcat, Kafka's Java client and XTDB against the gateway, under faults. It needs kcat, jq and Maven; try ARGS=java.
	test/kafka/check.sh $(ARGS)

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

bench-interfaces: build rigs ## Measure Go, Rust, Java, Python, HTTP and the command line side by side, as 'make bench' also does. Try ARGS='-rows Rust'.
	python/check.sh install
	clients/rust/check.sh bench
	clients/java/check.sh driver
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
	rm -rf bin dist python/.venv clients/rust/target clients/java/target
