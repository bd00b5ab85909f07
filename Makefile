TOOL    := go tool -modfile=$(CURDIR)/tools/go.mod
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)

.PHONY: build demo test lint unit sim fuzz spec kestrel compare-etcd generate clean

build: ## Build bin/switchyard.
	CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/switchyard ./cmd/switchyard

demo: build ## Watch a log swap its protocol and lose its sequencer, under load.
	@bin/switchyard demo

test: lint unit sim spec ## Run every check.

lint:
	@unformatted=$$($(TOOL) gofumpt -l .) && test -z "$$unformatted" || { echo "run gofumpt on: $$unformatted"; exit 1; }
	go vet ./...
	$(TOOL) staticcheck ./...

unit:
	@tools/install.sh chromium curl jq
	go test -race ./...

SEEDS ?= 2000

sim: ## Simulate SEEDS clusters under faults, and say which rare events they reached.
	go test ./internal/sim -v -timeout 0 -run 'TestSeeds|TestASeedReplaysExactly' -seeds $(SEEDS)

FUZZTIME ?= 10s

fuzz: ## Fuzz each decoder for FUZZTIME. The seeds, and whatever once failed, run with the unit tests.
	@grep -ro --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' * | sed 's/:func / /' | while read -r file target; do \
		echo "$$target in $$(dirname $$file)"; \
		go test "./$$(dirname $$file)" -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 2s || exit 1; \
	done

spec: ## Check the models of the handover with Spin, and that they catch planted mistakes.
	spec/check.sh

kestrel: build ## Run the config database through swaps and failures at full load. Try ARGS='--scale 0.1'.
	go run ./internal/kestrel story $(ARGS)

compare-etcd: build ## Measure the config database beside a three-member etcd.
	go run ./internal/kestrel compare "$$(go -C tools/etcd tool -n server)" $(ARGS)

generate: ## Regenerate the code of the .proto files.
	cd api && $(TOOL) buf generate

clean:
	rm -rf bin
