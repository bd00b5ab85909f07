#!/usr/bin/env bash
# Checks the Rust client and its example, in steps, so that nothing is compiled while a test's cluster runs.
#
#   driver   builds the conformance suite's driver
#   bench    builds the benchmark's program
#   build    checks the style, and compiles all that "test" runs
#   test     runs the tests
set -euo pipefail
cd "$(dirname "$0")"
export CARGO_TARGET_DIR=$PWD/target CARGO_TERM_QUIET=true
# The programs outside the workspace get its profile, so that they share what it has compiled.
export CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0

command -v cargo >/dev/null || ../../tools/install.sh cargo-web rustfmt-web rust-web-clippy gcc libc6-dev git
if ! command -v cargo >/dev/null; then
	echo "rust: SKIPPED, for it needs cargo, with clippy and rustfmt" >&2
	[[ ${CI:-} != true ]] || exit 1
	exit 77 # which test/suite reports as a skip
fi

# Prints the README's block of code in a language.
readme() { sed -n "/^\`\`\`$1/,/^\`\`\`\$/{/^\`\`\`/!p}" README.md; }

# Builds the README's program in a new project, by the README's commands but with another source for the client.
install_from() {
	local project=$outside/readme-from-$1
	cargo new --vcs none "$project"
	cp Cargo.lock "$project" # A new release of some dependency must not fail this check.
	readme rust | sed 's/"127[^"]*"/\&std::env::var("ENDPOINTS").unwrap()/' >"$project/src/main.rs"
	readme sh | sed "s|--git .*|$2|" | (cd "$project" && sh -e && cargo build)
}

case ${1:-} in
driver) cargo build --locked --workspace --bin conformance-driver ;;
bench) cargo build --locked --release --package switchyard-rigs --bin bench-driver ;;
build)
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- --deny warnings
	RUSTDOCFLAGS='--deny warnings' cargo doc --locked --no-deps
	cargo test --locked --workspace --doc
	cargo test --locked --workspace --no-run

	outside=$(mktemp -d)
	trap 'rm -rf "$outside"' EXIT
	rm -rf target/package
	cargo package --locked --allow-dirty --no-verify
	tar -xmf target/package/*.crate -C "$outside"
	install_from package "--path $(echo "$outside"/switchyard-client-*)"

	# This repository has the working tree's files, committed or not.
	repository=(git -C ../.. --git-dir "$outside/switchyard.git" --work-tree . -c user.name=check -c user.email=check@localhost)
	git init --quiet --bare "$outside/switchyard.git"
	"${repository[@]}" add LICENSE api clients examples
	"${repository[@]}" commit --quiet --no-gpg-sign --no-verify --message check
	install_from git "--git file://$outside/switchyard.git"
	;;
test) CARGO_TERM_QUIET=false cargo test --locked --workspace --lib --test '*' --no-fail-fast -- --test-threads 1 ;;
*) echo "usage: $0 driver|bench|build|test" >&2 && exit 2 ;;
esac
