#!/usr/bin/env bash
# Installs a node on a machine and starts it, or upgrades and restarts the one that is there.
#
#   install.sh NAME HOST [SETTING...]
#
# It copies the switchyard that is on the PATH, or $BINARY, and certs/NAME, over ssh as root.
# Each SETTING is a line of node.yaml, such as 'zone: east'. It replaces the line with the same key, and
# the other lines stay. 'initial-members' and 'join' replace each other.
set -euo pipefail
name=${1:?usage: install.sh NAME HOST [SETTING...]} host=${2:?usage: install.sh NAME HOST [SETTING...]}
shift 2
binary=${BINARY:-$(command -v switchyard)}
# shellcheck disable=SC2029
remote() { ssh "root@$host" "set -e; $1"; }

tar -C "certs/$name" -cf - ca.crt tls.crt tls.key | remote '
	id switchyard >/dev/null 2>&1 || useradd --system --no-create-home --shell /usr/sbin/nologin switchyard
	mkdir -p /etc/switchyard/certs
	tar -C /etc/switchyard/certs -xf -
	chown -R switchyard /etc/switchyard/certs'
if (($# > 0)); then
	settings=("name: $name" "listen: $host:7400" "$@")
	keys=$(printf '%s\n' "${settings[@]%%:*}" | sed -E 's/^(initial-members|join)$/initial-members|join/' | paste -sd '|')
	# An indented line belongs to the key above it.
	kept=$(remote 'touch /etc/switchyard/node.yaml && cat /etc/switchyard/node.yaml' </dev/null |
		awk -v replaced="^($keys):" '/^[^ \t-]/ { drop = $0 ~ replaced } !drop')
	printf '%s\n' "${settings[@]}" ${kept:+"$kept"} | remote 'cat > /etc/switchyard/node.yaml'
fi
remote 'cat > /etc/systemd/system/switchyard.service' <"$(dirname "$0")/switchyard.service"
remote '
	cat > /usr/local/bin/switchyard.new
	chmod 755 /usr/local/bin/switchyard.new
	/usr/local/bin/switchyard.new version
	mv /usr/local/bin/switchyard.new /usr/local/bin/switchyard
	systemctl daemon-reload
	systemctl enable --quiet switchyard
	systemctl restart switchyard' <"$binary"
