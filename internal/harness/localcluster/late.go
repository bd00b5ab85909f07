package localcluster

import (
	"context"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// AdmitLateNodes plays the operator of a restore until stop is called. It admits each node that says that it has come late.
func (c *Cluster) AdmitLateNodes() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	nodes, endpoints := c.Nodes(), strings.Join(c.Endpoints(), ",")
	var admitting sync.WaitGroup
	admitting.Go(func() {
		for sleep.For(ctx, 500*time.Millisecond) {
			for _, p := range nodes {
				if !p.Running() || !strings.Contains(lastLine(p.Log), "'switchyard node admit "+p.Name+"' there now") {
					continue
				}
				args := []string{"node", "admit", p.Name, "--endpoints", endpoints}
				if p.Certs != "" {
					args = append(args, "--as-node", nodes[0].Certs)
				}
				_ = exec.CommandContext(ctx, c.config.Binary, args...).Run() // If this fails, the node keeps asking.
			}
		}
	})
	return func() {
		cancel()
		admitting.Wait()
	}
}
