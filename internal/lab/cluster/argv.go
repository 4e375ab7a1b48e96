package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

const (
	bucket = "coppice"
	// Prefix starts every key of the tree in the bucket.
	Prefix = "tree/"
	// spareKeys is how many added followers get a store key of their own. Further ones share them.
	spareKeys  = 8
	exitExists = 4
)

// A process is described by its arguments alone, so that its owner can start it
// again from cluster.json. Every user can read those, so secrets go in files.

func (c *Cluster) describe(role, name string, argv ...string) *Process {
	data := filepath.Join(c.config.Dir, name)
	return &Process{Role: role, Name: name, Data: data, Log: data + ".log", Argv: append([]string{c.config.Binary}, argv...)}
}

func (c *Cluster) customize(p *Process) *Process {
	if c.config.Customize != nil {
		c.config.Customize(p)
	}
	return p
}

func (c *Cluster) storeKeys() int { return len(c.plan.Servers) + spareKeys }

func storeKey(i int) string { return fmt.Sprint("key", i) }

func (c *Cluster) describeStore() *Process {
	p := c.describe("store", "store", "fakestore",
		"--listen", c.plan.Store, "--bucket", bucket, "--class-prefix", Prefix,
		"--faults", c.config.Store, "--seed", fmt.Sprint(c.config.Seed),
		"--credentials-file", c.secret(storeCredentialsFile))
	p.Argv = append(p.Argv, "--dir", p.Data)
	p.Address, p.Listen = c.plan.Store, c.plan.Store
	return c.customize(p)
}

func (c *Cluster) describeServer(name string, i int, ports serverPorts, address string) *Process {
	key := storeKey(i)
	if i >= c.storeKeys() {
		key = storeKey(len(c.plan.Servers) + i%spareKeys)
	}
	p := c.describe("server", name, "serve",
		"--listen", ports.Listen, "--advertise", address, "--http", ports.HTTP,
		"--peers", strings.Join(c.peers, ","),
		"--store", "s3://"+bucket+"/"+strings.TrimSuffix(Prefix, "/"), "--store-endpoint", "http://"+c.plan.Store,
		"--store-access-key", key, "--store-secret-key-file", c.secret(storeSecretFile))
	p.Address, p.Listen, p.HTTP, p.StoreKey, p.Member = address, ports.Listen, ports.HTTP, key, i < c.plan.Members
	p.Argv = append(append(p.Argv, "--data", p.Data), c.keyFlags()...)
	if !p.Member {
		p.Argv = append(p.Argv, "--follow")
	}
	if c.config.History > 0 {
		p.Argv = append(p.Argv, "--history", c.config.History.String())
	}
	if c.config.Trash > 0 {
		p.Argv = append(p.Argv, "--trash", c.config.Trash.String())
	}
	p.Argv = append(p.Argv, "--bucket-reserve", "0") // The fake store has no quota, and all that it holds is counted.
	p.Argv = append(p.Argv, c.config.ServerFlags...)
	if n := c.config.ServerCores; n > 0 {
		p.Argv = append([]string{"taskset", "--cpu-list", cores(i*n, n)}, p.Argv...)
	}
	return c.customize(p)
}

// cores lists n cores, and wraps around on a machine that has too few.
func cores(first, n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprint((first + i) % runtime.NumCPU())
	}
	return strings.Join(list, ",")
}

func (c *Cluster) runInit(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, c.config.Binary, append([]string{"init", "--peers", strings.Join(c.peers, ",")}, c.keyFlags()...)...)
	cmd.Env = environment()
	output, err := cmd.CombinedOutput()
	if err != nil && cmd.ProcessState.ExitCode() != exitExists {
		return fmt.Errorf("coppice init: %w: %s", err, output)
	}
	return nil
}
