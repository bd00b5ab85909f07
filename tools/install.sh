#!/usr/bin/env bash
# Installs the Debian packages that the checks need, where it may: as root, or in CI.
# It never fails. A check that lacks its tool says so itself, and is skipped outside CI.
set -u
missing=()
for package; do
	command -v "$package" >/dev/null || dpkg -s "$package" >/dev/null 2>&1 || missing+=("$package")
done
[ ${#missing[@]} -gt 0 ] && command -v apt-get >/dev/null || exit 0

apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
if [ "$(id -u)" != 0 ]; then
	# Only a CI machine's sudo is ours to use.
	[ "${CI:-}" = true ] || exit 0
	apt=(sudo -n "${apt[@]}")
fi
echo "installing ${missing[*]}"
"${apt[@]}" update && "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >/dev/null || echo "could not install ${missing[*]}" >&2
