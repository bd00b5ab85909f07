#!/usr/bin/env bash
# Checks the models with Spin.
#
#   check.sh                           every line of checks.txt
#   check.sh --long                    every line of long.txt, which needs 9 GB for each job
#   check.sh VERDICT MODEL SWITCH...   one line; with TRACE=1, print its counterexample
#
# JOBS is how many checks run at once. Each takes up to MEGABYTES of memory, 1900 by default.
set -euo pipefail
spec=$(cd "$(dirname "$0")" && pwd)

have_spin() { command -v spin >/dev/null && command -v gcc >/dev/null; }

check() {
	local want=$1 model=$2 got optimize=-O0 megabytes=${MEGABYTES:-1900}
	shift 2
	local switches=("${@/#/-D}")
	local search=-DSAFETY flags=(-n)
	case $want in
	holds) optimize=-O2 ;;
	terminates) optimize=-O2 search=-DNP flags=(-n -l) ;; # No step is marked as progress, so any cycle is an error.
	esac

	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cp "$spec"/*.pml "$work"
	cd "$work"
	spin "${switches[@]}" -a "$model.pml"
	gcc "$optimize" -w "$search" -DNOREDUCE -DMEMLIM="$megabytes" -o pan pan.c
	./pan "${flags[@]}" -w$((megabytes > 4000 ? 27 : 24)) >report || true

	# A search that ran out of depth or memory also reports no errors.
	if grep -q 'pan:1: assertion violated' report; then
		got=$(awk '/^pan:1:/ { print $4 }' report)
	elif grep -q 'errors: 0' report && ! grep -Eq 'not completed|too small' report; then
		got=holds
		[ "$search" != -DNP ] || got=terminates
	else
		got="no verdict"
	fi

	if [ -n "${TRACE:-}" ] || [ "$got" != "$want" ]; then
		cat report
		[ ! -f "$model.pml.trail" ] || spin "${switches[@]}" -t -p "$model.pml"
	fi
	if [ "$got" != "$want" ]; then
		echo "FAIL  $model $*: want $want, got $got"
		return 1
	fi
	[[ $got = holds || $got = terminates ]] || got="breaks $got"
	printf 'ok    %-21s %8d states %3ds  %s %s\n' "$got" "$(awk '/states, stored/ { printf "%d", $1 }' report)" "$SECONDS" "$model" "$*"
}

have_spin || "$spec/../tools/install.sh" spin gcc libc6-dev
if ! have_spin; then
	if [ "${CI:-}" = true ]; then
		echo "spec: spin and gcc are required, and could not be installed" >&2
		exit 1
	fi
	echo "spec: SKIPPED; install spin and gcc to check the models"
	exit 77 # which test/suite reports as a skip
fi

check_all() { grep '^[a-z]' "$spec/$1" | xargs -L 1 -P "${JOBS:-2}" "$spec/check.sh"; }

case ${1:-} in
"") check_all checks.txt ;;
--long) MEGABYTES=${MEGABYTES:-9000} check_all long.txt ;;
*) check "$@" ;;
esac
