#!/usr/bin/env bash
# Makes or renews the nodes' certificates in ./certs, and prints their secret for the given namespace.
set -euo pipefail
namespace=${1:?usage: secret.sh NAMESPACE}
files=(--from-file=certs/ca.crt)
for pod in switchyard-{0..4}; do
	# The second name is for clients in other namespaces, and the third for a forwarded port.
	switchyard certs "$pod=$pod.switchyard,$pod.switchyard.$namespace.svc,localhost" >&2
	files+=("--from-file=$pod.crt=certs/$pod/tls.crt" "--from-file=$pod.key=certs/$pod/tls.key")
done
kubectl create secret generic switchyard-certs --namespace "$namespace" --dry-run=client --output yaml "${files[@]}"
