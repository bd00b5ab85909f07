#!/usr/bin/env bash
# Runs the tests that use a bucket against SeaweedFS, which it starts on loopback. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."
command -v weed >/dev/null || { echo "install SeaweedFS, so that weed is on the PATH" >&2; exit 1; }

# SeaweedFS listens on four ports from here on, and on four more that are 10,000 higher.
port=${S3_TESTS_PORT:-18330}
dir=$(mktemp -d)
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_EC2_METADATA_DISABLED=true
unset AWS_SESSION_TOKEN AWS_PROFILE
weed server -dir "$dir" -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.volumeSizeLimitMB 256 -volume.max 32 \
	-master.port $((port + 1)) -volume.port $((port + 2)) -filer.port $((port + 3)) -s3 -s3.port "$port" -s3.port.iceberg 0 >"$dir/weed.log" 2>&1 &
server=$!
trap 'kill -KILL $server || true; wait $server 2>/dev/null || true; rm -rf "$dir"' EXIT

put() { curl -fs -o /dev/null -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user test:test -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"; }
until put "http://127.0.0.1:$port/tests"; put --data ready "http://127.0.0.1:$port/tests/ready"; do
	((SECONDS < 120)) || { echo "SeaweedFS has not started:" >&2; tail "$dir/weed.log" >&2; exit 1; }
	sleep 1
done

export BLOBTEST_S3="s3://tests?endpoint=http://127.0.0.1:$port"
go test -count 1 ./blob/... ./internal/loglets/archive "$@"
go test -count 1 ./replica -run 'TestNewReplicaStartsFromASnapshot' "$@"
go -C test test -count 1 ./e2e -run TestArchivedHistoryOutlivesItsDisks/s3 "$@"
