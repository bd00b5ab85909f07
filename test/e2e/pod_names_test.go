package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// The stand-in for kubectl lists the volumes that the test names, gives the sixth pod's name in the applied secret, and prints any other command.
func TestTheSecretGivesAPodThatReturnsWithoutAVolumeANewName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.Symlink(localtest.PlainBinary(t), filepath.Join(dir, "switchyard")))
	kubectl := `kubectl() { case "$*" in
		"get secret"*name5*) printf %s "$APPLIED" | base64;;
		get*) printf 'persistentvolumeclaim/data-switchyard-%s\n' $VOLUMES;;
		*) echo "$@";;
	esac; }; . "$0" "$@"`
	applied := ""
	secret := func(volumes string, args ...string) string {
		cmd := exec.Command("bash", append([]string{"-c", kubectl, must(filepath.Abs("../../deploy/kubernetes/secret.sh"))(t), "logs"}, args...)...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "VOLUMES="+volumes, "APPLIED="+applied)
		return string(must(cmd.Output())(t))
	}
	const five, six = "0 1 2 3 4", "0 1 2 3 4 5"
	require.NotContains(t, secret(""), "switchyard-5")
	require.Contains(t, secret(five, "6"), "switchyard-5.key=certs/switchyard-5/tls.key", "a new pod")
	require.Contains(t, secret(six), "switchyard-5.key=certs/switchyard-5/tls.key", "a renewal")
	require.Contains(t, secret(five, "6"), "switchyard-5.key=certs/switchyard-5b/tls.key", "a pod that returns")
	require.Contains(t, secret(six, "6"), "switchyard-5.key=certs/switchyard-5b/tls.key", "its renewal")
	require.Contains(t, secret(five, "6"), "--from-literal=name5=switchyard-5c", "a run whose output is not applied")
	applied = "switchyard-5b"
	require.Contains(t, secret(six), "switchyard-5.key=certs/switchyard-5b/tls.key", "a renewal after that run")
	require.Contains(t, secret("1 2 3 4 5"), "switchyard-0.key=certs/switchyard-0/tls.key", "an initial member with a new disk")
}
