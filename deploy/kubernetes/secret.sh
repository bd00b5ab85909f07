#!/usr/bin/env bash
# Makes or renews the nodes' certificates in ./certs, and prints their secret for the given namespace.
set -euo pipefail
namespace=${1:?usage: secret.sh NAMESPACE}
# The name of the node in each pod, from switchyard-0 on. A retired node's name is never used again,
# so a pod that comes back after that needs a new one here, such as switchyard-5b.
nodes=(switchyard-0 switchyard-1 switchyard-2 switchyard-3 switchyard-4)
files=(--from-file=certs/ca.crt)
for i in "${!nodes[@]}"; do
	pod=switchyard-$i node=${nodes[i]}
	# The second host is for clients in other namespaces, and the third for a forwarded port.
	switchyard certs "$node=$pod.switchyard,$pod.switchyard.$namespace.svc,localhost" >&2
	files+=("--from-file=$pod.crt=certs/$node/tls.crt" "--from-file=$pod.key=certs/$node/tls.key")
done
kubectl create secret generic switchyard-certs --namespace "$namespace" --dry-run=client --output yaml "${files[@]}"
