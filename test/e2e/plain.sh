#!/usr/bin/env bash
# Runs the tests of the files here that start with "//go:build !race". They bound waits and memory, which the race
# detector multiplies. Each has a process of its own, JOBS at a time, or one at a time if its file says so.
# The arguments name the tests, if not all.
set -euo pipefail
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go test -c -o "$work/e2e.test" .

run() {
	if "$1/e2e.test" -test.v -test.timeout 15m -test.run "^$2\$" >"$1/$2" 2>&1; then
		grep -E "^--- [A-Z]+: $2 " "$1/$2" || true # A test for another system is not in the binary.
	else
		cat "$1/$2"
		return 1
	fi
}
export -f run

each() { xargs -r -n 1 -P "$1" bash -c 'run "$@"' run "$work"; }
tests() { xargs -r sed -n 's/^func \(Test[A-Za-z0-9_]*\)(.*/\1/p'; }

# The longest tests start first. The tests of memory flood their nodes with every core that they can get, so they come
# last, when the tests that bound a wait have ended.
in_order() { awk '{ rank = 2 } /Memory/ { rank = 3 } /EveryKindOfFault|EarlierBuildsStored|SilentStrangers/ { rank = 1 } { print rank, $0 }' | sort -s -k 1,1 | cut -d ' ' -f 2; }

if (($#)); then
	printf '%s\n' "$@" | each "${JOBS:-1}"
	exit
fi
files=$(grep -l '^//go:build !race' ./*_test.go)
alone='^// The tests of this file run alone'
status=0
# shellcheck disable=SC2086
{
	tests <<<"$(grep -L "$alone" $files)" | in_order | each "${JOBS:-1}" || status=1
	tests <<<"$(grep -l "$alone" $files)" | each 1 || status=1
}
exit $status
