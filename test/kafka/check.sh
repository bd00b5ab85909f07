#!/usr/bin/env bash
# Runs kcat, Kafka's Java client and XTDB against the gateway while processes are killed and frozen, and checks what each got.
# The arguments pick among them. It needs bin/switchyard, kcat, jq, Maven and a JDK.
set -euo pipefail
# shellcheck source=test/kafka/rig.sh
. "$(dirname "$0")/rig.sh"
seconds=20

# hurt LOG COMMAND... runs the command. Meanwhile a gateway is killed each second, or every
# fifth time frozen for longer than the clients wait. Every seventh time the sequencer is killed too.
hurt() {
	"${@:2}" &
	local client=$! round=0 leader
	while sleep 1 && kill -0 $client 2>/dev/null; do
		local victim=$((++round % 2))
		if ((round % 5)); then
			crash gateway$victim
			sleep 0.2
			gateway $victim
		else
			kill -STOP "${pid[gateway$victim]}"
			sleep 2.5
			kill -CONT "${pid[gateway$victim]}"
		fi
		if ((round % 7 == 0)); then
			leader=$(sequencer "$1")
			crash "$leader"
			node "${leader#n}"
		fi
		((round < seconds)) || break
	done
	wait $client
}

k() { timeout 120 kcat -b $gateways -E -X socket.timeout.ms=2000 -X reconnect.backoff.max.ms=200 "$@" 2>>"$data/jvm.log"; }

numbers() { for ((i = 0; i < seconds * 50; i++)); do seq $((i * 500)) $((i * 500 + 499)) && sleep 0.02; done; }

kcat_faults() {
	k -C -t numbers -o beginning -c $((seconds * 25000)) -q -f '%o %s\n' >"$data/followed" &
	numbers | k -P -t numbers -X enable.idempotence=true -X batch.num.messages=8192
	wait $!
	seq 0 $((seconds * 25000 - 1)) | sed 's/.*/& &/' | cmp - "$data/followed"
	[[ $(switchyard read numbers | cksum) == $(seq 0 $((seconds * 25000 - 1)) | cksum) ]]
	echo "kcat: $((seconds * 25000)) records, all once and in order"
}

check_kcat() {
	switchyard log create shapes >/dev/null
	printf 'a:1\nb:\n' | k -P -t shapes -K: -Z -H h=x
	for codec in gzip snappy lz4 zstd; do printf "$codec%0200d\n" 0 | k -P -t shapes -z $codec; done
	echo native | switchyard append shapes >/dev/null
	diff <(k -G shapes -o beginning -e -q -Z -f '%o,%k,%h,%s\n' shapes | tr -s 0) \
		<(printf '%s\n' 0,a,h=x,1 1,b,h=x,NULL 2,NULL,,gzip0 3,NULL,,snappy0 4,NULL,,lz40 5,NULL,,zstd0 6,NULL,,native)
	switchyard log create numbers >/dev/null
	hurt numbers kcat_faults
}

check_java() {
	jvm java $here/java/Check.java $gateways features features
	switchyard log create faults >/dev/null
	hurt faults jvm java $here/java/Check.java $gateways faults faults $seconds
}

check_xtdb() {
	switchyard log create xtdb-docs >/dev/null
	hurt xtdb-docs jvm xtdb clojure.main $here/xtdb/check.clj $gateways $seconds
}

start_switchyard
(($# > 0)) || set -- kcat java xtdb
for client; do "check_$client"; done
