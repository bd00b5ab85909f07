package restores

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

const (
	// patience bounds every wait. It tells stuck from slow, and is no claim of speed.
	patience = 2 * time.Minute
	poll     = 50 * time.Millisecond
)

// A site is the machines on which a story's clusters take turns.
type site struct {
	*localcluster.Cluster
	t      *testing.T
	binary string
	began  time.Time
	// client is of the cluster that was started last.
	client *client.Client
}

func newSite(t *testing.T, nodes int) *site {
	s := &site{t: t, binary: *binary, began: time.Now()}
	if s.binary == "" {
		s.binary = localtest.Binary(t)
	}
	// An etcd protocol that has lost its majority is a problem in the status until it retires, which takes twice the time of this flag.
	s.Cluster = localtest.Start(t, localcluster.Config{Binary: s.binary, Dir: t.ArtifactDir(), Nodes: nodes, NodeArgs: []string{"--repair-after", "10s"}})
	s.dial()
	t.Cleanup(func() { s.client.Close() })
	return s
}

// tell adds a line to the story that a failed test prints.
func (s *site) tell(format string, args ...any) {
	text := strings.ReplaceAll(fmt.Sprintf(format, args...), s.Dir()+"/", "")
	fmt.Fprintf(s.t.Output(), "%5.1f s  %s\n", time.Since(s.began).Seconds(), strings.TrimSpace(text))
}

func (s *site) bounded() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

// await repeats a check until it has no objection.
func (s *site) await(check func() error) {
	s.t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			s.t.Fatal(err)
		}
		time.Sleep(poll)
	}
}

func (s *site) running() (nodes []*localcluster.Process) {
	for _, p := range s.Nodes() {
		if p.Running() {
			nodes = append(nodes, p)
		}
	}
	return nodes
}

// start starts a node of a cluster that so many of the first nodes have founded.
func (s *site) start(node *localcluster.Process, founders int) {
	var members []string
	for _, p := range s.Nodes()[:founders] {
		members = append(members, p.Name+"="+p.Endpoint)
	}
	node.Command[slices.Index(node.Command, "--initial-members")+1] = strings.Join(members, ",")
	require.NoError(s.t, node.Start())
}

// dial replaces the client, so that nothing which was sent to one cluster is sent again to the next.
func (s *site) dial() {
	if s.client != nil {
		s.client.Close()
	}
	var err error
	s.client, err = client.Dial(localcluster.Endpoints(s.running()))
	require.NoError(s.t, err)
}

// try runs a command, and returns all that it printed.
func (s *site) try(args ...string) (string, error) {
	cmd := exec.CommandContext(s.bounded(), s.binary, args...)
	// A binary with the race detector would otherwise sleep for a second as it exits.
	cmd.Env = append(os.Environ(), "SWITCHYARD_ENDPOINTS="+strings.Join(localcluster.Endpoints(s.running()), ","), "GORACE=atexit_sleep_ms=0")
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("switchyard %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return string(output), err
}

var progress = regexp.MustCompile(`(?m)^(\[|waiting: ).*\n`)

// do is [site.try] for a command that belongs in the story.
func (s *site) do(args ...string) (string, error) {
	output, err := s.try(args...)
	s.tell("$ %s: %s", strings.Join(args, " "), progress.ReplaceAllString(output, ""))
	return output, err
}

func (s *site) must(args ...string) {
	s.t.Helper()
	_, err := s.do(args...)
	require.NoError(s.t, err)
}

// copyDir replaces a directory with a copy of another. Most of a node's bytes are the zeros in etcd's files.
func (s *site) copyDir(from, to string) {
	require.NoError(s.t, errors.Join(os.RemoveAll(to), os.MkdirAll(filepath.Dir(to), 0o700)))
	output, err := exec.Command("cp", "-Rp", "--sparse=always", from, to).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// search returns the text of each entry whose bytes are in some file under a directory.
func (s *site) search(dir string) map[string]bool {
	found := map[string]bool{}
	require.NoError(s.t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		var content []byte
		if err == nil && file.IsDir() && strings.HasPrefix(file.Name(), "metadata") {
			return fs.SkipDir
		} else if err == nil && !file.IsDir() {
			if content, err = os.ReadFile(path); file.Name() == "ring" {
				content = inUse(content)
			}
		}
		for _, rest := range bytes.Split(content, []byte(textBegins))[1:] {
			if middle, _, whole := bytes.Cut(rest, []byte(textEnds)); whole {
				found[textBegins+string(middle)+textEnds] = true
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return found
}

// inUse returns the bytes of a ring's sectors without their stamps. It leaves out those of a block that has been freed or begun again,
// which are like the bytes of a deleted file. The table at 4 KiB has the generation of each block, and each sector ends in its own.
func inUse(ring []byte) (data []byte) {
	const sector, stamp, table, blocks = 512, 16, 4 << 10, 8 << 10
	listed := map[string]bool{}
	for i := 0; i < 32 && len(ring) >= blocks; i++ {
		listed[string(ring[table+8+13*i:][:8])] = true
	}
	for at := blocks; at+sector <= len(ring); at += sector {
		if listed[string(ring[at+sector-stamp:][:8])] {
			data = append(data, ring[at:at+sector-stamp]...)
		}
	}
	return data
}

// An archive is a directory that every cluster of a story can reach.
type archive string

func (a archive) url() string { return "file://" + string(a) }
