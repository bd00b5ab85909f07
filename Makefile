TOOL    := go tool -modfile=$(CURDIR)/tools/go.mod
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)

.PHONY: build demo test lint unit spec generate clean

build: ## Build bin/switchyard.
	CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/switchyard ./cmd/switchyard

demo: build ## Watch a log swap its protocol and lose its sequencer, under load.
	@bin/switchyard demo

test: lint unit spec ## Run every check.

lint:
	@unformatted=$$($(TOOL) gofumpt -l .) && test -z "$$unformatted" || { echo "run gofumpt on: $$unformatted"; exit 1; }
	go vet ./...
	$(TOOL) staticcheck ./...

unit:
	go test -race ./...

spec: ## Check the models of the handover with Spin, and that they catch planted mistakes.
	spec/check.sh

generate: ## Regenerate the code of the .proto files.
	cd api && $(TOOL) buf generate

clean:
	rm -rf bin
