TOOL    := go tool -modfile=$(CURDIR)/tools/go.mod
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD   := CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)'

.PHONY: build release demo test python lint unit sim planted fuzz spec headline bench kestrel kubernetes kubernetes-tests etcd-tests db-capacity compare-etcd generate tidy clean

build: ## Build bin/switchyard.
	$(BUILD) -o bin/switchyard ./cmd/switchyard

PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64

release: ## Build an archive for each of PLATFORMS, and their checksums, in dist.
	rm -rf dist
	@for platform in $(PLATFORMS); do \
		name=switchyard-$(VERSION)-$$platform && echo "dist/$$name.tar.gz" && \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} $(BUILD) -o dist/$$name/switchyard ./cmd/switchyard && \
		cp LICENSE dist/$$name && tar -C dist -czf dist/$$name.tar.gz $$name && rm -r dist/$$name || exit 1; \
	done
	cd dist && $$(command -v sha256sum || echo shasum -a 256) *.tar.gz > SHA256SUMS

demo: build ## Watch a log swap its protocol and lose its sequencer, under load.
	@bin/switchyard demo

test: lint unit sim spec python ## Run every check.

lint:
	@unformatted=$$($(TOOL) gofumpt -l .) && test -z "$$unformatted" || { echo "run gofumpt on: $$unformatted"; exit 1; }
	go vet ./...
	$(TOOL) staticcheck ./...

# Many tests start a cluster, and its nodes rightly take a starved peer for a dead one.
# So few run at once, and what they need is compiled before the first starts.
CORES    ?= $(shell tools/cores.sh)
PACKAGES ?= $(shell echo $$(( ($(CORES) + 7) / 8 )))
PARALLEL ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))

# These bring dependencies that the binary does without. After a change to go.mod, run 'make tidy'.
MODULES := replica/raftfsm examples/pebblekv examples/raftloglet

tidy: ## Tidy go.mod, and those of the modules that depend on this one.
	@for module in . $(MODULES) tools/kubernetes; do go -C $$module mod tidy || exit 1; done

# A simulated cluster runs one goroutine at a time, so the race detector can find only what clusters share, which the
# sweep shows. The simulator's other tests run without it: with it they take over eight minutes and 20 GB.
# No test has an account with AWS, so none should go looking for this machine's.
unit: export AWS_EC2_METADATA_DISABLED = true
unit:
	@tools/install.sh gcc libc6-dev chromium curl jq fuse3
	go build -race ./...
	@for tool in etcdctl etcdutl server; do go -C tools/etcd tool -n $$tool >/dev/null || exit 1; done
	go -C tools/diskrig mod download
	@go -C tools/alerts tool -n alerts >/dev/null
	go test -race -p $(PACKAGES) -parallel $(PARALLEL) -timeout 45m $$(go list ./... | grep -v '/test/sim$$')
	go test -race ./test/sim -run 'TestSeeds$$' -timeout 45m
	go test ./test/sim -timeout 45m
	@for module in $(MODULES); do go -C $$module test -race ./... || exit 1; done

SEEDS ?= 2000

sim: ## Simulate SEEDS clusters under faults, and say which rare events they reached.
	go test ./test/sim -v -timeout 0 -run 'TestSeeds|TestASeedReplaysExactly' -seeds $(SEEDS)

planted: ## Plant bugs one at a time, and say which check catches each. It takes about an hour; try ARGS='-verify 0'.
	go run ./test/sim/planted $(ARGS)

FUZZTIME ?= 10s

fuzz: ## Fuzz each decoder for FUZZTIME. The seeds, and whatever once failed, run with the unit tests.
	@grep -ro --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' * | sed 's/:func / /' | while read -r file target; do \
		echo "$$target in $$(dirname $$file)"; \
		go test "./$$(dirname $$file)" -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 2s || exit 1; \
	done

spec: ## Check the models of the handover with Spin, and that they catch planted mistakes.
	JOBS=$${JOBS:-$$(( $(PACKAGES) + 1 ))} spec/check.sh

python: build ## Check the Python client, against real clusters.
	python/check.sh

headline: build ## Tell Kestrel's story with 60,000 clients, and plot it in out/. Try ARGS='-size 0.1' on a small machine.
	go run ./test/benchmarks -out out $(ARGS) headline

bench: build ## Measure every case, into out/ with plots and a table. Try ARGS='-scale 0.25 swaps'.
	go build -C tools/diskrig -o ../../bin/diskrig .
	go run ./test/benchmarks -out out $(ARGS)

kestrel: build ## Run the config database through swaps and failures at full load. Try ARGS='--scale 0.1'.
	go run ./test/dbload story $(ARGS)

kubernetes: build ## Run a real API server through faults, on the config database and on etcd.
	go run ./test/dbload kubernetes "$$(go -C tools/kube-apiserver tool -n kube-apiserver)" "$$(go -C tools/etcd tool -n server)" $(ARGS)

kubernetes-tests: build ## Run Kubernetes' own tests of its storage against the config database. Try ARGS=-v.
	tools/kubernetes/check.sh $(ARGS)

etcd-tests: build ## Run etcd's own tests of its Go client against the config database. Try ARGS=-v.
	tools/etcd/clienttests/check.sh $(ARGS)

db-capacity: build ## Fill one replica of the config database with 16 GB, and measure it. Try ARGS='--scale 0.1'.
	go run ./test/dbload capacity $(ARGS)

compare-etcd: build ## Measure the config database beside a three-member etcd.
	go run ./test/dbload compare "$$(go -C tools/etcd tool -n server)" $(ARGS)

generate: ## Regenerate the code of the .proto files.
	cd api && $(TOOL) buf generate
	python/check.sh generate

clean:
	rm -rf bin dist python/.venv
