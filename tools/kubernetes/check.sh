#!/usr/bin/env bash
# Runs the storage, cacher and registry tests of k8s.io/apiserver, unchanged, against the
# config database. Its arguments go to 'go test'. Go cannot overlay a file of the module
# cache, so the tests run in a copy of that module whose testserver package is ours.
set -euo pipefail
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

go mod download k8s.io/apiserver
cp -R "$(go list -m -f '{{.Dir}}' k8s.io/apiserver)" "$work/apiserver"
chmod -R u+w "$work/apiserver"
cp testserver/server.go "$work/apiserver/pkg/storage/etcd3/testserver/test_server.go"
go -C "$work/apiserver" mod edit -require github.com/switchyard-log/switchyard@v0.0.0 -replace "github.com/switchyard-log/switchyard=$(cd ../.. && pwd)"

port=${PORT:-7600}
../../bin/switchyard dev --dir "$work/cluster" --nodes 3 --port "$port" >"$work/dev.log" 2>&1 &
until [ -f "$work/cluster/cluster.json" ]; do
	kill -0 $! 2>/dev/null || { cat "$work/dev.log"; exit 1; }
	sleep 0.1
done
export SWITCHYARD_ENDPOINTS=127.0.0.1:$port
go -C "$work/apiserver" test -mod=mod -timeout 30m "$@" ./pkg/storage/... ./pkg/registry/...
