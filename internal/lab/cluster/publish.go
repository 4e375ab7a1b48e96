package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/access"
)

const (
	manifestFile = "cluster.json"
	envFile      = "env"
	// EnvDir names the directory of the local cluster that a client's environment points at.
	EnvDir = "COPPICE_CLUSTER_DIR"
)

// manifest is the content of cluster.json.
type manifest struct {
	Processes []listed `json:"processes"`
}

type listed struct {
	Role    string   `json:"role"`
	PID     int      `json:"pid"`
	Address string   `json:"address"`
	Data    string   `json:"data"`
	Argv    []string `json:"argv"`
	Log     string   `json:"log"`
	HTTP    string   `json:"http,omitempty"`
}

// Client says how a client in this process reaches the cluster. Env says the same to other processes.
func (c *Cluster) Client() client.Config {
	config := client.Config{Token: c.token(), TLS: c.keys.ClientTLS()}
	for _, p := range c.Servers() {
		config.Servers = append(config.Servers, p.Address)
	}
	return config
}

// Env is the environment of a client, as NAME=VALUE.
func (c *Cluster) Env() []string {
	var ca string
	if c.plan.TLS {
		ca = c.secret(access.CAFile)
	}
	env := []string{
		client.EnvServer + "=" + strings.Join(c.Client().Servers, ","),
		"COPPICE_CONSOLE=http://" + c.plan.Servers[0].HTTP,
		EnvDir + "=" + c.config.Dir,
		client.EnvCA + "=" + ca, // even if empty: a shell may have another cluster's
	}
	if token := c.token(); token != "" {
		id, secret := api.SplitBearer(token)
		env = append(env, client.EnvToken+"="+token, "AWS_ACCESS_KEY_ID="+id, "AWS_SECRET_ACCESS_KEY="+secret)
	}
	return env
}

// EnvFile is the path of the shell exports for a client.
func (c *Cluster) EnvFile() string { return filepath.Join(c.config.Dir, envFile) }

// publish writes env last: that it exists means that all is ready.
func (c *Cluster) publish() error {
	var m manifest
	for _, p := range append(c.Servers(), c.store) {
		m.Processes = append(m.Processes, listed{p.Role, p.PID(), p.Address, p.Data, p.Argv, p.Log, p.HTTP})
	}
	if err := writeJSON(filepath.Join(c.config.Dir, manifestFile), m); err != nil {
		return err
	}
	var exports []byte
	for _, variable := range c.Env() {
		name, value, _ := strings.Cut(variable, "=")
		exports = fmt.Appendf(exports, "export %s=%s\n", name, shellQuote(value))
	}
	return writeFile(c.EnvFile(), exports)
}

func (c *Cluster) unpublish() { _ = os.Remove(c.EnvFile()) } // it need not exist

func shellQuote(s string) string {
	if strings.Trim(s, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789/.,:_-") == "" {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}

// Join returns the cluster that another process runs in dir, provided that
// server is one of its own. It has no processes but the followers that are added.
func Join(dir, server string) (*Cluster, error) {
	c, err := newCluster(Config{Dir: dir})
	if err != nil {
		return nil, err
	}
	if err := readJSON(filepath.Join(dir, planFile), &c.plan); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(c.plan.Servers, func(s serverPorts) bool { return s.Listen == server }) {
		return nil, fmt.Errorf("%s is not a server of the cluster in %s", server, dir)
	}
	for _, s := range c.plan.Servers[:min(c.plan.Members, len(c.plan.Servers))] {
		c.peers = append(c.peers, s.Listen)
	}
	return c, c.loadKeys()
}
