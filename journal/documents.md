# Documents that are run

The problem: a runbook is read on the worst day, and is the code least often run.

`go test ./docs` runs the `console` blocks of a document in one shell, and compares what they print. The pages about real machines could have used
a `dev` cluster, but would then have tested commands that no operator types. Instead their addresses become loopback ones, and a stand-in for `ssh`
makes each machine a folder and its service a process, so the same text runs, with TLS and access control on.

Following the documents that way, and running the manifests' command lines in network namespaces, found these:

- **After a restore, a good access token was called "for another cluster"** by a node that had not yet loaded the backup, and that error is final. The tests of restore used no
  access control, and those of access control no restore. A node that knows no tokens now asks the caller to try again.
- **`status` called a cluster with no nodes healthy**, in the moment before the first had registered.
- **Every runbook needed a loop to wait for health.** That is now `status --wait`.
- **A name in a node's certificate is not thereby one of its `--http-hosts`**, so the JSON API refused a pod's full name. The manifest now lists it.
