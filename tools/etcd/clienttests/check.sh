#!/usr/bin/env bash
# Runs etcd's integration tests of its Go client, unchanged, against the config database.
# Its arguments go to 'go test'. The tests run in a copy of their module whose clusters
# are ours. Those that README.md lists are skipped, unless SKIP is set to another pattern.
set -euo pipefail
cd "$(dirname "$0")"
root=$(cd ../../.. && pwd)
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

tests=go.etcd.io/etcd/tests/v3@$(go list -m -f '{{.Version}}' go.etcd.io/etcd/server/v3)
go -C "$work" mod download "$tests"
cp -R "$(go env GOMODCACHE)/$tests" "$work/tests"
chmod -R u+w "$work/tests"
sed 1,2d cluster.go >"$work/tests/framework/integration/cluster.go"
cd "$work/tests"
rm framework/integration/{integration,config}.go
# Beside the client's tests are the server's, of which these use nothing but the API.
find integration -maxdepth 1 -name '*_test.go' ! -name 'v3election_*' ! -name 'v3lock_*' ! -name 'v3_stm_*' ! -name 'v3_kv_*' -delete
# In its own repository the module finds the rest of etcd beside it. These tests do not use its cache.
sed -i.old '/=> \.\.\//d' go.mod
go mod edit -droprequire go.etcd.io/etcd/cache/v3 -require github.com/switchyard-log/switchyard@v0.0.0 -replace "github.com/switchyard-log/switchyard=$root"

port=${PORT:-7600}
"$root/bin/switchyard" dev --dir "$work/cluster" --nodes 3 --port "$port" >"$work/dev.log" 2>&1 &
until [ -f "$work/cluster/cluster.json" ]; do
	kill -0 $! 2>/dev/null || { cat "$work/dev.log"; exit 1; }
	sleep 0.1
done
export SWITCHYARD_ENDPOINTS=127.0.0.1:$port
listed=$(grep -oE '`(Test|Example)[A-Za-z0-9_]+`' "$root/tools/etcd/clienttests/README.md" | tr -d '`' | paste -sd '|' -)
go test -mod=mod -timeout 30m -skip "${SKIP:-^($listed)\$}" "$@" ./integration ./integration/clientv3/...
