GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT ?= bin/tools/$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build dev test race lint format vet-darwin check clean

build:
	go build -o bin/roomd ./cmd/roomd

dev:
	go run ./cmd/roomd dev

test:
	go test ./...

race:
	go test -race ./...

lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run ./...

format: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) fmt

vet-darwin:
	GOOS=darwin GOARCH=arm64 go vet ./...

# Everything that CI runs.
check: test race lint vet-darwin

clean:
	rm -rf bin

bin/tools/%/golangci-lint:
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$*
