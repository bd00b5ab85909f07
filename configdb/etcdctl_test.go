package configdb_test

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestEtcdctl(t *testing.T) {
	t.Parallel()
	binary := localtest.Tool(t, "etcd", "etcdctl")
	ctx, log := testContext(t), newLog(t, startCluster(t))
	endpoints := serve(t, log, configdb.Config{}) + "," + serve(t, log, configdb.Config{})
	command := func(args string) *exec.Cmd {
		return exec.CommandContext(ctx, binary, strings.Fields("--command-timeout=1m --dial-timeout=1m --endpoints="+endpoints+" "+args)...)
	}
	run := func(args string, stdin ...string) string {
		cmd := command(args)
		cmd.Stdin = strings.NewReader(strings.Join(stdin, "\n") + "\n")
		output, _ := cmd.CombinedOutput()
		return strings.Join(strings.Fields(string(output)), " ")
	}

	require.Equal(t, 2, strings.Count(run("endpoint status"), "kB, 4.1 kB, 0%"), "an empty database")
	require.Equal(t, "OK", run("put app/color red"))
	require.Equal(t, "OK app/color red", run("put app/color blue --prev-kv"))
	require.Equal(t, "OK", run("put app/size 3"))
	require.Equal(t, "app/color blue app/size 3", run("get app/ --prefix"))
	require.Equal(t, "app/size", run("get app/ --prefix --keys-only --order DESCEND --limit 1"))
	require.Equal(t, "app/color red", run("get app/color --rev 2"))
	require.Equal(t, "SUCCESS OK", run("txn", `value("app/size") = "3"`, "", "put app/size 4", "", "get app/size", ""))
	require.Equal(t, "FAILURE app/size 4", run("txn", `value("app/size") = "3"`, "", "put app/size 5", "", "get app/size", ""))
	require.Equal(t, "1", run("del app/size"))

	watch := command("watch app/ --prefix --rev 5")
	lines := bufio.NewScanner(must(watch.StdoutPipe())(t))
	require.NoError(t, watch.Start())
	defer watch.Wait()
	defer watch.Process.Kill()
	id := strings.Fields(run("lease grant 600"))[1]
	require.Equal(t, "OK", run("put app/owner me --lease "+id))
	require.Contains(t, run("lease keep-alive --once "+id), "keepalived with TTL(600)")
	require.Contains(t, run("lease timetolive --keys "+id), "attached keys([app/owner])")
	require.Equal(t, "found 1 leases "+id, run("lease list"))
	require.Contains(t, run("lease revoke "+id), "revoked")
	for want := range strings.SplitSeq("PUT,app/size,4,DELETE,app/size,,PUT,app/owner,me,DELETE,app/owner,", ",") {
		require.True(t, lines.Scan())
		require.Equal(t, want, lines.Text())
	}

	require.Equal(t, "compacted revision 4", run("compact 4"))
	require.Contains(t, run("get app/color --rev 2"), "required revision has been compacted")
	require.Equal(t, "held", run("lock door echo held"))
	require.Equal(t, 2, strings.Count(run("endpoint health"), "is healthy"))
	require.Equal(t, 2, strings.Count(run("endpoint status -w fields"), `"Revision" : 10 `))
	hashes := strings.Fields(run("endpoint hashkv"))
	require.Equal(t, hashes[1:len(hashes)/2], hashes[len(hashes)/2+1:])
	require.Contains(t, run("member list"), "Unimplemented")
}
