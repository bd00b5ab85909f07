#!/usr/bin/env bash
# Says which of the Debian packages that the checks need are missing, and installs them where it may: as root or
# in CI, unless INSTALL=no. It never fails. A check that lacks its tool says so itself, and is skipped outside CI.
set -u
missing=()
for package; do
	command -v "$package" >/dev/null || dpkg -s "$package" >/dev/null 2>&1 || missing+=("$package")
done
[ ${#missing[@]} -gt 0 ] || exit 0

apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
# Only a CI machine's sudo is ours to use.
if [ "${INSTALL:-}" = no ] || ! command -v apt-get >/dev/null || { [ "$(id -u)" != 0 ] && [ "${CI:-}" != true ]; }; then
	echo "Some checks want these Debian packages, or the like, and none is being installed: ${missing[*]}"
	exit 0
fi
[ "$(id -u)" = 0 ] || apt=(sudo -n "${apt[@]}")
echo "About to install with apt-get: ${missing[*]}. Set INSTALL=no to do without."
if [ -t 0 ]; then sleep 5; fi # for Ctrl-C
"${apt[@]}" update && "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >/dev/null || echo "could not install ${missing[*]}" >&2
