package cluster

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

const (
	planFile   = "plan.json"
	host       = "127.0.0.1"
	maxServers = 64
	// Free ports are sought below the range that the system gives to outgoing
	// connections, one of which could else take a server's port while it is down.
	// That range starts at 32768 by default, but at 16384 on some machines.
	firstFreePort, lastFreePort = 10_000, 16_000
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
func makePlan(config Config, ports *ports) (p plan, err error) {
	path := filepath.Join(config.Dir, planFile)
	if err := readJSON(path, &p); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	if p.Store == "" || !p.Initialized && !hasServerData(config.Dir) {
		p = plan{StoreSecret: rand.Text()[:16], Members: members(config)}
	}
	p.Tokens, p.TLS = config.Tokens || config.TLS, config.TLS
	defer func() { ports.next = 0 }()
	if p.Store == "" {
		ports.next = config.Port // servers added to an old plan take any
	}
	for len(p.Servers) < config.Servers {
		s, err := ports.forServer()
		if err != nil {
			return p, err
		}
		p.Servers = append(p.Servers, s)
	}
	if p.Store == "" {
		if p.Store, err = ports.take(); err != nil {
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

// ports hands out addresses that are free: consecutive ones from next, or any if that is 0.
type ports struct {
	next int
	// A port is free until its server starts, and again whenever that is down. To
	// keep other clusters from choosing it then, its number is held under UDP.
	held []net.PacketConn
}

func (p *ports) hold(address string) error {
	conn, err := net.ListenPacket("udp", address)
	if err == nil {
		p.held = append(p.held, conn)
	}
	return err
}

func (p *ports) release() {
	for _, conn := range p.held {
		_ = conn.Close()
	}
	p.held = nil
}

func (p *ports) take() (address string, err error) {
	if p.next != 0 {
		p.next++
		return probe(p.next - 1)
	}
	for range 100 {
		address, err = probe(firstFreePort + mathrand.IntN(lastFreePort-firstFreePort))
		if err == nil {
			err = p.hold(address)
		}
		if err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free port: %w", err)
}

func (p *ports) forServer() (s serverPorts, err error) {
	if s.Listen, err = p.take(); err == nil {
		s.HTTP, err = p.take()
	}
	return s, err
}

func probe(port int) (string, error) {
	address := fmt.Sprintf("%s:%d", host, port)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", fmt.Errorf("%w (--port 0 takes any free ports)", err)
	}
	return address, listener.Close()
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
		return nil, errors.Join(fmt.Errorf("another cluster is running in %s: %w", dir, err), f.Close())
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
