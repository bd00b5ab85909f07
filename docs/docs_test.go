// Package docs tests the documents: it runs their commands, and follows their links.
//
// A block that is marked "console" is run. A line that starts with "$ " is a command,
// indented lines go on with it, and the rest is what the block must print. There "..."
// matches anything, and all white space is alike.
package docs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestTutorial(t *testing.T) {
	t.Parallel()
	port := localtest.Ports(t)
	var endpoints []string
	for i := range 5 {
		endpoints = append(endpoints, fmt.Sprintf("127.0.0.1:%d", port+10*i))
	}
	follow(t, []string{"SWITCHYARD_ENDPOINTS=" + strings.Join(endpoints, ",")},
		strings.NewReplacer("switchyard dev ", fmt.Sprintf("switchyard dev --port %d -- %s ", port, strings.Join(localtest.NoFalseFailovers, " "))), "guide/tutorial.md")
}

func TestHTTP(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, localcluster.Config{Nodes: 4, NodeArgs: localtest.NoFalseFailovers})
	follow(t, []string{"NODE=" + cluster.Node("n2").HTTP}, strings.NewReplacer(), "http.md")
}

func TestTags(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, localcluster.Config{Nodes: 3})
	follow(t, []string{"SWITCHYARD_ENDPOINTS=" + strings.Join(cluster.Endpoints(), ",")}, strings.NewReplacer(), "tags.md")
}

// The documents' machines become loopback addresses, and testdata/ssh reaches them.
func TestProductionAndRunbooks(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	t.Parallel()
	for i, document := range []string{"guide/operate.md", "restore.md"} {
		t.Run(filepath.Base(document), func(t *testing.T) {
			t.Parallel()
			network := fmt.Sprintf("127.%d.%d.", 1+rand.N(254), 2*rand.N(128)+i)
			follow(t, nil, strings.NewReplacer("10.0.0.", network), "guide/deploy.md", document)
		})
	}
}

func TestEveryErrorIsDocumented(t *testing.T) {
	text := read(t, "api.md")
	for code, name := range api.Error_Code_name {
		if code != 0 {
			assert.Contains(t, text, "| `"+name+"` |")
		}
	}
}

func TestTheGuidesCodeIsFromTheExamples(t *testing.T) {
	for page, example := range map[string]string{"programming": "orders", "database": "counter"} {
		program := read(t, "../examples/"+example+"/main.go")
		code := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(read(t, "guide/"+page+".md"), -1)
		require.NotEmpty(t, code, page)
		for _, match := range code {
			assert.Contains(t, program, match[1], page)
		}
	}
}

// The manifests need a container engine, so this only notices when a flag that they use is gone.
func TestManifestsUseRealFlags(t *testing.T) {
	help, err := exec.Command(localtest.Binary(t), "node", "--help").Output()
	require.NoError(t, err)
	for _, manifest := range []string{"compose.yaml", "kubernetes/switchyard.yaml"} {
		flags := regexp.MustCompile(`(?:--|SWITCHYARD_)([\w-]+)[=:]`).FindAllStringSubmatch(read(t, "../deploy/"+manifest), -1)
		require.NotEmpty(t, flags)
		for _, flag := range flags {
			assert.Contains(t, string(help), " --"+strings.ToLower(strings.ReplaceAll(flag[1], "_", "-"))+" ", manifest)
		}
	}
}

func TestEachPodMountsOnlyItsOwnKey(t *testing.T) {
	mounts := regexp.MustCompile(`\{name: certs, mountPath: .*`).FindAllString(read(t, "../deploy/kubernetes/switchyard.yaml"), -1)
	// They are single files, since a mounted directory is emptied when the secret changes.
	require.Len(t, mounts, 3)
	assert.Contains(t, mounts[0], "/ca.crt, subPath: ca.crt,")
	assert.Contains(t, mounts[1], "/tls.crt, subPathExpr: $(POD).crt,")
	assert.Contains(t, mounts[2], "/tls.key, subPathExpr: $(POD).key,")
}

func TestLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`)
	for _, pattern := range []string{"../*.md", "../*/*.md", "../journal/*/*.md", "guide/*.md", "../test/*/*.md", "../clients/*/*.md", "../tools/etcd/*/*.md"} {
		documents, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, document := range documents {
			for _, match := range link.FindAllStringSubmatch(read(t, document), -1) {
				target, anchor := document, match[2]
				if match[1] != "" {
					target = filepath.Join(filepath.Dir(document), match[1])
				}
				_, err := os.Stat(target)
				if assert.NoError(t, err, "a link in %s", document) && anchor != "" {
					assert.True(t, hasHeading(read(t, target), anchor), "%s links to %s#%s", document, target, anchor)
				}
			}
		}
	}
}

// hasHeading follows GitHub, where a heading's anchor is its words in lower case, joined by hyphens.
func hasHeading(document, anchor string) bool {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(document, -1) {
		if anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") {
			return true
		}
	}
	return false
}

type block struct{ commands, output string }

func parse(document string) (blocks []block) {
	for _, match := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(document, -1) {
		var b block
		inCommand := false
		for line := range strings.Lines(match[1]) {
			command, prompted := strings.CutPrefix(line, "$ ")
			if inCommand = prompted || inCommand && strings.HasPrefix(line, "  "); inCommand {
				b.commands += command
			} else {
				b.output += line
			}
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// follow runs the documents' blocks in one shell, as a reader would.
func follow(t *testing.T, env []string, adapt *strings.Replacer, documents ...string) {
	for _, program := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
			t.Skipf("install %s to run this test", program)
		}
	}
	var blocks []block
	for _, document := range documents {
		blocks = append(blocks, parse(adapt.Replace(read(t, document)))...)
	}
	require.NotEmpty(t, blocks)
	const separator = "-- the end of a block --"
	var script strings.Builder
	for _, b := range blocks {
		fmt.Fprintf(&script, "%secho %s\n", b.commands, strconv.Quote(separator))
	}

	dir, stdout, stderr := run(t, env, script.String())
	outputs := strings.Split(stdout, separator+"\n")
	for i, b := range blocks {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(squeeze(b.output)), `\.\.\.`, ".*")
		pattern = regexp.MustCompile(` ?\.\* ?`).ReplaceAllString(pattern, ".*")
		if finished := i < len(outputs)-1; !finished || !regexp.MustCompile("^"+pattern+"$").MatchString(squeeze(outputs[i])) {
			logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
			for _, log := range logs {
				text := read(t, log)
				t.Logf("the end of %s:\n%s", filepath.Base(log), text[max(0, len(text)-1200):])
			}
			t.Fatalf("these commands (finished: %t):\n%s\nshould print:\n%s\nbut printed:\n%s\nstandard error:\n%s",
				finished, b.commands, b.output, outputs[i], stderr)
		}
	}
}

// run runs a script in a new directory that looks like the repository's root, and then
// kills whatever it left running.
func run(t *testing.T, env []string, script string) (dir, stdout, stderr string) {
	dir, bin := t.TempDir(), t.TempDir()
	here, err := os.Getwd()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(filepath.Join(here, "../deploy"), filepath.Join(dir, "deploy")))
	require.NoError(t, os.Symlink(filepath.Join(here, "testdata/ssh"), filepath.Join(bin, "ssh")))
	require.NoError(t, os.Symlink(localtest.Binary(t), filepath.Join(bin, "switchyard")))

	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-eo", "pipefail", "-c", "exec >stdout 2>stderr\n"+script)
	shell.Dir, shell.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append([]string{"PATH=" + bin + ":" + os.Getenv("PATH"), "MACHINES=" + dir, "GORACE=log_path=" + filepath.Join(dir, "race")}, env...)
	require.NoError(t, shell.Start())
	_ = shell.Wait() // A failure shows as a block that did not finish.
	_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
	races, err := filepath.Glob(filepath.Join(dir, "race.*"))
	require.NoError(t, err)
	for _, report := range races {
		t.Errorf("a process that the document started has a data race:\n%s", read(t, report))
	}
	return dir, read(t, filepath.Join(dir, "stdout")), read(t, filepath.Join(dir, "stderr"))
}

func squeeze(text string) string { return strings.Join(strings.Fields(text), " ") }

func read(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
