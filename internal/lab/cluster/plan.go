package cluster

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/coppicefs/coppice/internal/lab/ports"
)

const (
	planFile   = "plan.json"
	maxServers = 64
)

// plan is what has to stay the same from one start to the next: the register knows its members by address.
type plan struct {
	Store       string        `json:"store"`
	StoreSecret string        `json:"store_secret"`
	Servers     []serverPorts `json:"servers"`
	Members     int           `json:"members"`
	Initialized bool          `json:"initialized"`
	Tokens      bool          `json:"tokens"` // these two as of the latest start
	TLS         bool          `json:"tls"`
}

type serverPorts struct {
	Listen string `json:"listen"`
	HTTP   string `json:"http"`
}

// makePlan reads the directory's plan, or begins one, and extends it to all the servers wanted.
func makePlan(config Config, free *addresses) (p plan, err error) {
	path := filepath.Join(config.Dir, planFile)
	if err := readJSON(path, &p); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	if p.Store == "" || !p.Initialized && !hasServerData(config.Dir) {
		p = plan{StoreSecret: rand.Text()[:16], Members: members(config)}
	}
	p.Tokens, p.TLS = config.Tokens || config.TLS, config.TLS
	defer func() { free.next = 0 }()
	if p.Store == "" {
		free.next = config.Port // servers added to an old plan take any
	} else {
		free.keep(p)
	}
	for len(p.Servers) < config.Servers {
		s, err := free.forServer()
		if err != nil {
			return p, err
		}
		p.Servers = append(p.Servers, s)
	}
	if p.Store == "" {
		if p.Store, err = free.take(); err != nil {
			return p, err
		}
	}
	return p, writeJSON(path, p)
}

// hasServerData tells a start that was cut short, perhaps after it made the tree, from one that never began.
func hasServerData(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "server0"))
	return err == nil
}

func members(config Config) int {
	switch {
	case config.Members > 0:
		return min(config.Members, config.Servers)
	case config.Servers == 5:
		return 5
	case config.Servers < 3:
		return 1
	}
	return 3
}

// addresses hands out reserved addresses: consecutive ones from next, or any if that is 0.
type addresses struct {
	ports.Set
	next int
}

func (a *addresses) take() (string, error) {
	if a.next == 0 {
		return a.Any()
	}
	address := ports.Address(a.next)
	a.next++
	if ports.Listens(address) {
		return "", fmt.Errorf("%s is in use (--port 0 takes any free ports)", address)
	}
	_ = a.Reserve(address) // whoever chose it may have done that
	return address, nil
}

func (a *addresses) forServer() (s serverPorts, err error) {
	if s.Listen, err = a.take(); err == nil {
		s.HTTP, err = a.take()
	}
	return s, err
}

// keep reserves the addresses of an earlier start. If one is taken, its server will say so.
func (a *addresses) keep(p plan) {
	_ = a.Reserve(p.Store)
	for _, s := range p.Servers {
		_, _ = a.Reserve(s.Listen), a.Reserve(s.HTTP)
	}
}

// lockDir keeps a second cluster from starting on the same directory.
func lockDir(dir string) (unlock func() error, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another cluster is running in %s", dir), f.Close())
	}
	return f.Close, nil
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'))
}

// writeFile makes a file appear whole, since scripts wait for it to exist.
func writeFile(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
