#!/usr/bin/env bash
# Prints how many cores this process may use. A container's quota counts, which nproc may not see.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [ "$quota" != max ] && ((quota < cores * period)); then
	cores=$(((quota + period - 1) / period))
fi
echo "$cores"
