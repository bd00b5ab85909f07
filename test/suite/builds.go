package main

import (
	"path/filepath"
	"slices"
	"strings"
)

// build returns the one job that makes something. Builds are not measured, since what they take
// depends on the caches, so each is given what it needs from a cold start.
func (p *planner) build(what string, c cost, needs []*job, env []string, command ...string) *job {
	if p.builds[what] == nil {
		p.builds[what] = &job{name: "build " + what, dir: ".", env: env, command: command, needs: needs, class: computing, cost: c, online: true}
	}
	return p.builds[what]
}

// compiled fills Go's cache with the packages and tests of the two large modules, so that the links
// which follow do not each compile what they share. A package's errors are left to its own link.
func (p *planner) compiled(m mode) *job {
	list := strings.Join(slices.Concat([]string{"list -e -export -test"}, m.flags, []string{"./... >/dev/null"}), " ")
	return p.build(m.name+" packages", cost{seconds: 60, cores: float64(p.cores) / 3, megabytes: 3000}, nil, m.env, "sh", "-c", "go "+list+" && go -C test "+list)
}

var linking = cost{seconds: 3, cores: 1, megabytes: 1000}

// nodeProgram builds the binary that the tests start as nodes.
func (p *planner) nodeProgram(m mode) *job {
	command := slices.Concat([]string{"go", "build", "-buildvcs=false"}, m.flags, []string{"-o", filepath.Join(p.work, m.binary), "./cmd/switchyard"})
	return p.build(m.binary, linking, []*job{p.compiled(m)}, m.env, command...)
}

// testProgram links the tests of a package. Like 'go test', it leaves out what only a debugger reads.
func (p *planner) testProgram(t goTest, m mode) *job {
	command := slices.Concat([]string{"go", "-C", t.dir, "test", "-c", "-vet=off", "-ldflags=-s -w"}, m.flags, []string{"-o", p.programPath(t, m)})
	return p.build(m.name+" "+t.dir, linking, []*job{p.compiled(m)}, m.env, command...)
}

func (p *planner) programPath(t goTest, m mode) string {
	return filepath.Join(p.work, m.name, t.dir+".test")
}

// toolsOf returns the builds of what a package's tests run beside Switchyard.
func (p *planner) toolsOf(dir string) []*job {
	switch dir {
	case "test/conformance":
		return []*job{p.python(), p.rustDriver(), p.javaDriver()}
	case "test/e2e", "configdb", "internal/harness/localcluster", "internal/harness/verify":
		return []*job{p.build("tools", cost{seconds: 60, cores: float64(p.cores) / 6, megabytes: 3000}, nil, nil, "make", "--no-print-directory", "go-tools")}
	}
	return nil
}

func (p *planner) python() *job {
	return p.build("python", cost{seconds: 30, cores: 1, megabytes: 500}, nil, nil, "python/check.sh", "install")
}

func (p *planner) rustDriver() *job {
	return p.build("rust driver", cost{seconds: 60, cores: float64(p.cores) / 8, megabytes: 3000}, nil, nil, "clients/rust/check.sh", "driver")
}

func (p *planner) javaDriver() *job {
	return p.build("java driver", cost{seconds: 40, cores: 1.5, megabytes: 1000}, nil, nil, "clients/java/check.sh", "driver")
}
