#!/usr/bin/env bash
# Checks the Java client and its README, in steps, so that nothing is compiled while a test's cluster runs.
#
#   driver   builds the client with javac's linter, runs the tests that need no cluster, and makes the drivers
#   build    checks the format, and builds the README's program outside the checkout
#   test     runs the tests that need a cluster
#   format   formats the sources
set -euo pipefail
cd "$(dirname "$0")"
export MAVEN_OPTS="-Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"

has_tools() { command -v mvn >/dev/null && command -v javac >/dev/null; }
has_tools || ../../tools/install.sh default-jdk-headless maven
if ! has_tools; then
	echo "java: SKIPPED, for it needs Maven and a JDK of version 17 or later" >&2
	[[ ${CI:-} != true ]] || exit 1
	exit 77 # which test/suite reports as a skip
fi

maven() { mvn --batch-mode --quiet "$@"; }

# Writes the script that starts a driver's class, with the JVM's options. Without the ID, Netty warns where there is only loopback.
launcher() {
	printf '#!/bin/sh\nexec java %s -cp "%s" io.github.switchyardlog.drivers.%s "$@"\n' \
		"$3 -Dio.grpc.netty.shaded.io.netty.machineId=02:00:00:00:00:01" "$PWD/target/classes:$PWD/target/test-classes:$(cat target/classpath)" "$2" >"target/$1"
	chmod +x "target/$1"
}

# Prints the README's block of code in a language.
readme() { sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{/^\`\`\`/!p}" README.md; }

case ${1:-} in
driver)
	maven test dependency:build-classpath -Dmdep.includeScope=runtime -Dmdep.outputFile=target/classpath
	launcher conformance-driver ConformanceDriver "-Xmx96m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
	launcher bench-driver BenchDriver ""
	;;
build)
	maven spotless:check

	# The copy gets a version of its own, so that it replaces no client in Maven's local repository.
	outside=$(mktemp -d) version=0-check-$$
	trap 'rm -rf "$outside" ~/.m2/repository/io/github/switchyardlog/switchyard-client/$version' EXIT
	own_version="/>switchyard-client</{n;s/>.*</>$version</}"
	[[ $(readme xml | grep -A1 '>switchyard-client<' | tr -d ' ') == $(grep -A1 '>switchyard-client<' pom.xml | tr -d ' ') ]] ||
		{ echo "README.md and pom.xml name different versions" >&2 && exit 1; }
	mkdir -p "$outside/switchyard/"{api,clients/java} "$outside/kv/src/main/java"
	cp -R ../../api/switchyard "$outside/switchyard/api"
	cp -R src "$outside/switchyard/clients/java"
	sed "$own_version" pom.xml >"$outside/switchyard/clients/java/pom.xml"
	readme sh | sed -n 's/^mvn /&--batch-mode --quiet /p' | (cd "$outside" && sh -e)
	readme xml | sed "$own_version" >"$outside/kv/pom.xml"
	readme java >"$outside/kv/src/main/java/Store.java"
	(cd "$outside/kv" && maven compile org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies)
	rm -rf target/readme
	cp -R "$outside/kv/target" target/readme
	;;
test) mvn --batch-mode --offline surefire:test -Dtest='*IT' ;;
format) maven spotless:apply ;;
*) echo "usage: $0 driver|build|test|format" >&2 && exit 2 ;;
esac
