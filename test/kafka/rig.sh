# shellcheck shell=bash
# What the scripts here share: three nodes and two gateways on loopback, and the jars.
# They use ports 7400 to 7429 and 9092 to 9097, and keep their data under TMPDIR.
cd "$(dirname "${BASH_SOURCE[0]}")/../.." || exit 1
here=test/kafka jars=$PWD/out/kafka data=$(mktemp -d)
gateways=127.0.0.1:9092,127.0.0.1:9093
export PATH=$PWD/bin:$PATH SWITCHYARD_ENDPOINTS=127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420
declare -A pid

finish() {
	local status=$?
	for name in "${!pid[@]}"; do crash "$name"; done
	((status == 0)) || tail -n 15 "$data"/{gateway*,jvm}.log
	rm -rf "$data"
}
trap finish EXIT

start() { "${@:2}" >>"$data/$1.log" 2>&1 & pid[$1]=$!; }
crash() { { kill -KILL "${pid[$1]}" && wait "${pid[$1]}"; } 2>/dev/null || true; unset "pid[$1]"; }

node() {
	start "n$1" switchyard node --name "n$1" --dir "$data/n$1" --listen "127.0.0.1:74${1}0" --memory 2GiB \
		--initial-members n0=127.0.0.1:7400,n1=127.0.0.1:7410,n2=127.0.0.1:7420
}
gateway() { start "gateway$1" switchyard kafka --listen "127.0.0.1:$((9092 + $1))" --peers $gateways --append-time xtdb-tx; }
sequencer() { switchyard chain "$1" --json | jq -r '.segments[-1].sequencer'; }

start_switchyard() {
	node 0; node 1; node 2; gateway 0; gateway 1
	switchyard status --wait --timeout 60s >/dev/null
}

# jvm java|xtdb ARGUMENT...
jvm() { timeout 300 java -Xmx2g -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp "$jars/$1/*" "${@:2}" 2>>"$data/jvm.log"; }

for kind in java xtdb; do
	[[ -d $jars/$kind ]] || mvn --batch-mode --quiet -f $here/$kind/pom.xml dependency:copy-dependencies -DoutputDirectory="$jars/$kind"
done
