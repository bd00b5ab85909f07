#!/usr/bin/env bash
# Checks the Python client in a virtual environment of its own: its style and types, and then its tests.
#
#   install        only makes the environment
#   generate       regenerates the stubs
#   lint           only checks the stubs, the style and the types
#   test ARGS...   only runs pytest
set -euo pipefail
cd "$(dirname "$0")"

install() {
	cmp -s pyproject.toml .venv/pyproject.toml && cmp -s constraints.txt .venv/constraints.txt && return
	python3 -c 'import ensurepip' 2>/dev/null || ../tools/install.sh python3 python3-venv
	python3 -m venv .venv && .venv/bin/pip install --quiet --constraint constraints.txt --editable '.[dev]' &&
		cp pyproject.toml constraints.txt .venv/
}

generate() {
	python -m grpc_tools.protoc -I ../api --python_out="$1" --grpc_python_out="$1" \
		--mypy_out=quiet:"$1" --mypy_grpc_out=quiet:"$1" ../api/switchyard/v1/*.proto
}

if ! install; then
	echo "python: SKIPPED, for it needs Python 3.11 or later, with venv and a way to install packages" >&2
	[[ ${CI:-} != true ]] || exit 1
	exit 77 # which test/suite reports as a skip
fi
PATH=$PWD/.venv/bin:$PATH

lint() {
	fresh=$(mktemp -d)
	trap 'rm -rf "$fresh"' EXIT
	generate "$fresh"
	if ! diff -rq -x __init__.py -x __pycache__ "$fresh/switchyard/v1" src/switchyard/v1; then
		echo "python: the stubs do not match the .proto files: run make generate" >&2
		exit 1
	fi
	ruff format --check --quiet
	ruff check --quiet
	mypy
}

case ${1:-} in
install) ;;
generate) generate src ;;
lint) lint ;;
test) exec pytest --verbose -rxfE -p no:cacheprovider "${@:2}" ;;
"")
	lint
	pytest --quiet -rxfE
	;;
*) echo "usage: $0 [install|generate|lint|test]" >&2 && exit 2 ;;
esac
