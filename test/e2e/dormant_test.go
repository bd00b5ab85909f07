package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestADormantLogKeepsItsKeysWhateverBecomesOfItsSpills(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	sy := c.command(t)
	sy.ok("log", "create", "orders")
	const keys = 100
	appendAll := func() {
		for key := range keys {
			var answer struct{ Position int }
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				request, err := http.NewRequest(http.MethodPost, c.Nodes()[0].HTTP+"/v1/logs/orders/entries", strings.NewReader(`{"entries": ["x"]}`))
				require.NoError(t, err)
				request.Header.Set("Idempotency-Key", fmt.Sprint("key-", key))
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				defer response.Body.Close()
				require.Equal(t, http.StatusOK, response.StatusCode)
				require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
			}, time.Minute, 10*time.Millisecond)
			require.Equal(t, key, answer.Position)
		}
	}
	awaitSpills := func() (files []string) {
		require.Eventually(t, func() bool {
			files = nil
			for _, n := range c.Nodes() {
				found, _ := filepath.Glob(filepath.Join(n.Dir, "dormant", "*", "*"))
				files = append(files, found...)
			}
			return len(files) >= 2
		}, 2*time.Minute, 100*time.Millisecond, "the sequencer and the standby have not both spilled their tables")
		return files
	}

	appendAll()
	awaitSpills()
	appendAll()
	for _, file := range awaitSpills() {
		require.NoError(t, os.WriteFile(file, []byte("damaged"), 0o600))
	}
	appendAll()
	require.Equal(t, fmt.Sprintln(keys), sy.ok("tail", "orders"))
}
