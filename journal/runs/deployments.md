# The deployments, run by their own tools

- **Question.** Does what is in `deploy/` work under the tools that it is written for?
- **Answer.** Yes under systemd, Podman and Compose, and against Ceph. Kubernetes accepts the manifests, but no kubelet has run them.
- **Status.** It is a record of one run of each. [deploy/](../../deploy/README.md) says what is still untried.
- **Commits.** The upgrade went from `d03e699` to `c181434`. The image was of `c1312b5`, and `bc34d89` has the fixes to the manifests.

## systemd

Five virtual machines of two cores ran the nodes, in three zones and with TLS, and a sixth was the operator's. They do not boot with systemd, so systemd 252 was started on each as the first process of
a PID namespace, with the machine's own disk and network, and no other service but its journal. `install.sh` ran on the machine that it installed, with a local shell in place of ssh.

Three nodes were started, tokens and a log were made, and two more joined, all as the guide says. The unit's sandbox was in force: a read-only root, no capabilities and no new privileges.
These machines allow a process 20,000 files, so the unit's higher limit was not tried.

`switchyard bench` then offered 5,000 appends a second of 1 KB for 100 s, from 50 clients and with two readers. Meanwhile each node was upgraded in turn, after the runbook's two waits.

| | |
|---|---|
| Appends read back; refused, unanswered or wrong | 500,001; none |
| The whole upgrade | 9.5 s |
| A node's stop | 0.13 to 0.31 s |
| The pauses of its five handovers | 14, 15, 44, 9 and 77 ms |
| Latency over the whole run: p50; p99; worst | 18; 62; 140 ms |

The latency was as high in the last seconds as over the whole run. The machines' traffic goes through tunnels on the same two cores, but we did not look for the cause.

## The image and Compose

No Docker engine could run here, and no registry of images could be reached. Podman 4.3 with runc built the Dockerfile unchanged, on a stand-in for `golang:1.26` that held Go 1.26.8, make and a shell. The image has 66 MB.

docker-compose 1.29 started the five nodes through Podman's socket, and they were healthy within seconds. The sequencer's container was killed under 2,000 appends a second, and all 60,000 were read back.
Compose's `kill` itself timed out after a minute, waiting for Podman. A restart handed the log over first, and entries outlived `down` and `up`.
The image also ran with a read-only root, no capabilities and a memory limit, which the nodes found.

## Kubernetes

kube-apiserver 1.37.3 kept its own state in the config database. It took the secret, its renewal and the manifests with strict validation, and admitted a pod made from the StatefulSet's template under the `restricted` standard.
There was no controller manager, scheduler or kubelet. Two things were changed:

- A client-side `apply` copied every private key into an annotation of the secret. The guide now applies it on the server's side.
- The pod had no memory limit, so a node would have counted on three quarters of its machine. That was found by reading.

## S3

Ceph 16.2's RADOS Gateway ran on one machine, over plain HTTP. With `BLOBTEST_S3` set, these passed unchanged: the tests of `blob`, with uploads in several parts; the archive's conformance suite and its
test of ownership; a replica that starts from a snapshot; and a cluster whose archived history outlives its disks and goes when it is trimmed.
