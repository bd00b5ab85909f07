#!/usr/bin/env bash
# Runs the random tests with fresh seeds. The checks before a merge use fixed ones, so this is what
# finds new failures. Its arguments choose among the parts below; the default is all but the clients.
#
#   SEEDS     how many the simulator gets: a fifth lose the metadata store, and each fourth adds one with busy loops
#   STORIES   how many stories of restores are told on real nodes
#   TEST_SEED the seed of an earlier sweep, to repeat it
set -uo pipefail
cd "$(dirname "$0")/.." || exit
export AWS_EC2_METADATA_DISABLED=true

# The seeds stay below the simulator's first busy one, and above those of the fixed checks.
export TEST_SEED=${TEST_SEED:-$((100000000000 + $(od -An -N4 -tu4 /dev/urandom) * 100))}
seeds=${SEEDS:-2000}
clusters=$((($(tools/cores.sh) + 3) / 4))
failed=()

# try runs a command, and if it fails remembers how to add its seed to the fixed checks.
try() {
	local advice=$1
	shift
	echo "sweep: TEST_SEED=$TEST_SEED $*"
	"$@" || failed+=("TEST_SEED=$TEST_SEED $*"$'\n'"    $advice")
}

simulator() {
	local advice="Add -pin to the command that replays a failed seed. That appends it to test/sim/testdata/failed_seeds.jsonl."
	local test=(go -C test test ./sim -count 1 -timeout 0) restores=$((seeds / 5))
	try "$advice" "${test[@]}" -run 'TestSeeds$' -max-failures 100 -first-seed "$TEST_SEED" -seeds $((seeds - restores))
	try "$advice" "${test[@]}" -run 'TestSeeds$' -max-failures 100 -first-seed $((TEST_SEED + seeds - restores)) -seeds $restores -restores 1
	try "Run TestSeeds with -seed N -pin, and add \"Cuts\":true to the new line of test/sim/testdata/failed_seeds.jsonl." \
		"${test[@]}" -run 'TestRandomCutsHeldInPlace$' -first-seed "$TEST_SEED" -seeds $((seeds / 20))
}

# Every test that draws from package randtest is in one of these packages, or of those that test loglets.
packages() {
	local directories
	directories=$(grep -rlE 'randtest\.|quorumtest\.' --include='*_test.go' --exclude-dir=test . | sed 's|/[^/]*$||' | sort -u)
	# shellcheck disable=SC2086 # One word for each package.
	try "Commit the file that rapid wrote under testdata. For another test, add the seed to its randtest.Seeds, or write the case as a test." \
		go test -count 1 -timeout 2h -p 1 -parallel "$clusters" $directories
}

nodes() {
	try "Add the seed to usualSeeds in test/restores/story_test.go." \
		go -C test test ./restores -count 1 -timeout 0 -parallel "$clusters" -run TestStories -seed "$TEST_SEED" -seeds "${STORIES:-10}"
	local tests
	tests=$(grep -l 'randtest\.' test/e2e/*_test.go | xargs sed -n 's/^func \(Test[A-Za-z0-9_]*\).*/\1/p' | paste -s -d '|' -)
	try "Real nodes do not replay a seed exactly, so write the case as a test." \
		go -C test test ./e2e -count 1 -timeout 2h -parallel "$clusters" -run "^($tests)\$"
}

clients() {
	try "Real nodes do not replay a seed exactly, so write the case as a test." make python rust java
}

[[ $# -gt 0 ]] || set -- simulator packages nodes
for part; do
	case $part in
	simulator | packages | nodes | clients) $part ;;
	*) echo "usage: $0 [simulator] [packages] [nodes] [clients]" >&2 && exit 2 ;;
	esac
done

if [[ ${#failed[@]} -eq 0 ]]; then
	echo "sweep: PASSED with TEST_SEED=$TEST_SEED"
else
	echo "sweep: FAILED. Fix what each of these found, and add its seed to the fixed checks as shown."
	printf '  %s\n' "${failed[@]}"
	exit 1
fi
