#!/usr/bin/env bash
# Makes or renews the certificates of some pods in ./certs, and prints their secret for the given namespace.
set -euo pipefail
namespace=${1:?usage: secret.sh NAMESPACE [PODS]} initial=5
pods=${2:-$initial}
[[ $pods =~ ^[1-9][0-9]*$ ]] && ((pods >= initial)) || { echo "secret.sh: PODS is a number, and at least $initial" >&2; exit 1; }
volumes=$(kubectl get persistentvolumeclaims --namespace "$namespace" --output name)
has_volume() { grep -qx "persistentvolumeclaim/data-switchyard-$1" <<<"$volumes"; }
for ((i = pods; i < 100; i++)); do
	if has_volume "$i"; then pods=$((i + 1)); fi # A renewal leaves out no pod that still has a volume.
done

# A pod takes its node's name from its certificate. A retired name is never used again, since its
# key may have leaked. So an added pod that comes back without a volume is the next of
# switchyard-5, switchyard-5b, switchyard-5c and so on. One that has a volume keeps the name in the
# secret that was applied, since the output of a later run may never have been.
name_of() {
	local last=switchyard-$1 next applied
	if (($1 >= initial)) && has_volume "$1"; then
		applied=$(kubectl get secret switchyard-certs --namespace "$namespace" --ignore-not-found --output "jsonpath={.data.name$1}") || exit
		if [ -n "$applied" ]; then base64 --decode <<<"$applied"; return; fi
	fi
	for next in "$last" "$last"{b..z}; do
		[ -d "certs/$next" ] || break
		last=$next
	done
	if (($1 < initial)) || has_volume "$1"; then echo "$last"; else echo "$next"; fi
}

files=(--from-file=certs/ca.crt)
for ((i = 0; i < pods; i++)); do
	pod=switchyard-$i node=$(name_of "$i")
	# The second host is for clients in other namespaces, and the third for a forwarded port.
	switchyard certs "$node=$pod.switchyard,$pod.switchyard.$namespace.svc,localhost" >&2
	files+=("--from-file=$pod.crt=certs/$node/tls.crt" "--from-file=$pod.key=certs/$node/tls.key" "--from-literal=name$i=$node")
done
kubectl create secret generic switchyard-certs --namespace "$namespace" --dry-run=client --output yaml "${files[@]}"
