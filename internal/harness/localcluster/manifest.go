package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

const (
	// ManifestFile is the name of the Manifest in a cluster's directory.
	ManifestFile = "cluster.json"
	shapeFile    = "shape.json"
)

// A Manifest tells a script how to reach, kill and restart a cluster's processes.
type Manifest struct {
	Endpoints []string          `json:"endpoints"`
	Nodes     []ManifestProcess `json:"nodes"`
	// If the cluster is secure, these files let a client do anything.
	CA              string `json:"ca,omitempty"`
	AccessTokenFile string `json:"access_token_file,omitempty"`
}

// A ManifestProcess is a Process as it was when the Manifest was made.
type ManifestProcess struct {
	Name     string   `json:"name"`
	PID      int      `json:"pid"`
	Endpoint string   `json:"endpoint"`
	HTTP     string   `json:"http,omitempty"`
	Dir      string   `json:"dir"`
	Log      string   `json:"log"`
	Command  []string `json:"command"`
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() Manifest {
	describe := func(processes []*Process) (all []ManifestProcess) {
		for _, p := range processes {
			all = append(all, ManifestProcess{p.Name, p.PID(), p.Endpoint, p.HTTP, p.Dir, p.Log, p.Command})
		}
		return all
	}
	m := Manifest{Endpoints: c.Endpoints(), Nodes: describe(c.nodes)}
	if c.asNode != nil {
		m.CA, m.AccessTokenFile = filepath.Join(c.dir, certsDir, certs.AuthorityFile), filepath.Join(c.dir, adminTokenFile)
	}
	return m
}

type shape struct {
	Nodes          int  `json:"nodes"`
	InitialMembers int  `json:"initial_members"`
	Port           int  `json:"port"`
	Secure         bool `json:"secure,omitempty"`
}

// writeJSON replaces the file in one step, since scripts poll for it.
func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o644)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Exists reports whether dir holds a cluster that Start would resume.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, shapeFile))
	return err == nil
}
