#!/usr/bin/env bash
# Runs Kafka's own producer benchmark by turns against the gateway, and against three Kafka brokers that sync each write.
#
#   rate     as fast as one producer can go, with Kafka's default batches and with large ones
#   failure  at 10,000 records a second, while the sequencer or the partition's leader is killed
#
# Each starts its servers afresh, so repeat it for more runs. TUNED=1 gives Kafka's controller a session of 1 s and not 9.
set -euo pipefail
# shellcheck source=test/kafka/rig.sh
. "$(dirname "$0")/rig.sh"
brokers=127.0.0.1:9094,127.0.0.1:9095,127.0.0.1:9096

start_kafka() {
	for i in 3 0 1 2; do
		local role=broker listener=PLAINTEXT
		((i < 3)) || role=controller listener=CONTROLLER
		printf '%s\n' node.id=$i process.roles=$role "listeners=$listener://127.0.0.1:$((9094 + i))" log.dirs="$data/kafka$i" \
			listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT controller.listener.names=CONTROLLER \
			controller.quorum.voters=3@127.0.0.1:9097 replica.fetch.max.bytes=16777216 \
			socket.{send,receive}.buffer.bytes=-1 replica.socket.receive.buffer.bytes=-1 \
			${TUNED:+broker.session.timeout.ms=1000 broker.heartbeat.interval.ms=200} >"$data/$i.properties"
		jvm java kafka.tools.StorageTool format -t c3dpdGNoeWFyZC1rYWZrYQ -c "$data/$i.properties" >/dev/null
		start kafka$i java -Xms1g -Xmx1g -cp "$jars/java/*" kafka.Kafka "$data/$i.properties"
	done
	until [[ $(kcat -L -J -b $brokers 2>/dev/null | jq '.brokers | length') == 3 ]]; do sleep 1; done
	jvm java $here/java/Check.java $brokers bench create
}

# bench LABEL SERVERS RECORDS RATE BATCH sends records of 1,000 bytes, with acks=all and idempotence, which are the defaults.
# The first quarter of them only warm the producer up.
bench() {
	echo "$1: $(jvm java org.apache.kafka.tools.ProducerPerformance --topic bench --record-size 1000 --num-records "$3" --throughput "$4" \
		--warmup-records $(($3 / 4)) --producer-props bootstrap.servers="$2" batch.size="$5" | tail -n 1)"
}

# lose LABEL SERVERS PROCESS
lose() {
	bench "$1 loses $3" "$2" 150000 10000 262144 &
	sleep 8
	crash "$3"
	wait $!
}

start_switchyard
switchyard log create bench >/dev/null
start_kafka
bench "gateway, warming up" $gateways 50000 -1 16384 >/dev/null
bench "Kafka, warming up" $brokers 50000 -1 16384 >/dev/null
case ${1:-} in
rate)
	for _ in 1 2 3; do
		for shape in "100000 -1 16384" "400000 -1 262144"; do
			read -r records rate batch <<<"$shape"
			bench "gateway, batch.size=$batch" $gateways "$records" "$rate" "$batch"
			bench "Kafka, batch.size=$batch" $brokers "$records" "$rate" "$batch"
		done
	done
	;;
failure)
	lose gateway $gateways "$(sequencer bench)"
	lose Kafka $brokers "kafka$(kcat -L -J -b $brokers -t bench | jq '.topics[0].partitions[0].leader')"
	;;
*) echo "usage: $0 rate|failure" >&2 && exit 2 ;;
esac
