#!/usr/bin/env bash
# Runs a Kafka broker through the cases that docs/kafka.md lists as limits of the protocol, and fails unless it answers as the gateway does.
set -euo pipefail
# shellcheck source=test/kafka/rig.sh
. "$(dirname "$0")/rig.sh"
broker=127.0.0.1:9094

start_kafka() {
	start kafka java -Xmx1g -cp "$jars/java/*" kafka.Kafka "$data/kafka.properties"
	until kcat -L -b $broker >/dev/null 2>&1; do sleep 1; done
}
topic() { jvm java org.apache.kafka.tools.TopicCommand --bootstrap-server $broker --topic "$1" "$2" >/dev/null; }
produce() { printf '%s\n' "${@:2}" | kcat -b $broker -t "$1" -P; }
holds() { echo "$1: $2" && [[ $2 == "$3" ]]; }

# follow TOPIC starts a consumer without leader epochs, and freezes it once it has read the record "old".
follow() {
	start "$1" kcat -b $broker -t "$1" -C -o beginning -u -q -E -X auto.offset.reset=error
	until grep -q old "$data/$1.log"; do sleep 0.2; done
	kill -STOP "${pid[$1]}"
}
# resumes TOPIC wakes that consumer, and prints all that it has said once it has said more.
resumes() {
	kill -CONT "${pid[$1]}"
	for _ in {1..300}; do grep -q second "$data/$1.log" || sleep 0.2; done
	grep -v '^%' "$data/$1.log" | xargs
}

printf '%s\n' node.id=0 process.roles=broker,controller "listeners=PLAINTEXT://$broker,CONTROLLER://127.0.0.1:9097" log.dirs="$data/kafka" \
	controller.listener.names=CONTROLLER controller.quorum.voters=0@127.0.0.1:9097 auto.create.topics.enable=false offsets.topic.replication.factor=1 \
	producer.id.expiration.ms=3000 producer.id.expiration.check.interval.ms=500 >"$data/kafka.properties"
jvm java kafka.tools.StorageTool format -t c3dpdGNoeWFyZC1rYWZrYQ -c "$data/kafka.properties" >/dev/null
start_kafka

topic forgotten --create
holds "the offsets of a first batch, its retry, a retry once the producer is forgotten, and the same in a new epoch" "$(jvm java $here/java/Forgotten.java 9094 forgotten 6)" "0 0 1 2 "

topic again --create && produce again old && follow again
topic again --delete && topic again --create && produce again first second
crash kafka && start_kafka # This ends the consumer's connection.
holds "what a consumer reads across a topic that was made again" "$(resumes again)" "old second"

topic restored --create && produce restored shared
crash kafka && cp -R "$data/kafka" "$data/older" && start_kafka
produce restored old && follow restored
crash kafka && rm -r "$data/kafka" && mv "$data/older" "$data/kafka" && start_kafka
produce restored first second
holds "what a consumer reads across a restore from an older disk" "$(resumes restored)" "shared old second"

holds "a bare offset from before the restore, once committed" "$(jvm java org.apache.kafka.tools.consumer.group.ConsumerGroupCommand --bootstrap-server $broker \
	--group g --topic restored --reset-offsets --to-offset 2 --execute >/dev/null && kcat -b $broker -G g -c 1 -q restored)" second
