//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

var hosts atomic.Int32

// newHost returns a loopback address that nobody else uses, so ports never clash.
func newHost() string {
	n, pid := int(hosts.Add(1)), os.Getpid()
	return fmt.Sprintf("127.%d.%d.%d", 20+pid%200, pid/200%60*4+n/250, 1+n%250)
}

type store struct {
	proc
	addr, listen, dir, kind string
}

func (r *run) newStore(dir, kind string) *store {
	host := newHost()
	s := &store{proc: proc{owner: r, log: dir + ".log"}, addr: host + ":7000", listen: host + ":7001", dir: dir, kind: kind}
	r.atEnd(s.kill)
	s.start()
	return s
}

func (s *store) start() {
	s.launch(nil, binary, "fakestore", "--dir", s.dir, "--listen", s.listen, "--faults", s.kind, "--seed", fmt.Sprint(*seed))
	if !within(60*time.Second, func() bool { return s.control("GET", "faults", nil, nil) == nil }) {
		panic("the store did not start")
	}
}

func (s *store) control(method, what string, in, out any) error {
	req := must(http.NewRequest(method, "http://"+s.listen+"/_control/"+what, bytes.NewReader(must(json.Marshal(in)))))
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s", body)
	} else if out != nil {
		return json.Unmarshal(body, out)
	}
	return nil
}

// set changes one of the store's faults, and returns what undoes that.
func (s *store) set(fault string, value any) (undo func()) {
	var faults map[string]any
	check(s.control("GET", "faults", nil, &faults))
	old := faults[fault]
	faults[fault] = value
	check(s.control("PUT", "faults", faults, nil))
	s.owner.note("the store's %s is %v", fault, value)
	return func() { s.set(fault, old) }
}

type server struct {
	proc
	c                  *cluster
	n                  int
	addr, listen, data string
	follows            bool
	endpoint, prefix   string // of the store
}

type cluster struct {
	options
	owner          *run
	dir, token, ca string
	keys           []string // as flags
	store          *store
	servers        []*server // all that there have been
	peers          []*server
	net            network

	lock   sync.Mutex
	procs  []*proc
	listed string // the addresses that clients are given
}

type options struct {
	members        int
	store          string // hostile or calm
	history, trash time.Duration
	flags          []string
	ack            string // stored or replicated
	kernelNames    bool   // every mount with leases has --kernel-names
	noTimeouts     bool   // no mount but the impatient one has --timeout
	tls            bool
	follower       bool   // a further server, with --follow
	clocks         bool   // uses the product's hidden `torture serve`, the only way to move a Go program's clock
	idle           bool   // no background load, and no audit
	sdkOnly        bool   // no mounts, endpoints or loads through them
	alwaysTroubled bool   // a call may fail for want of service at any time, as on a very busy machine
	crowd          int    // multiplies the racing clients
	pile           int    // names in the large directory
	onlyLoads      string // a pattern, if not all are to run
}

func (r *run) another(dir string, o options, st *store) *cluster {
	check(os.MkdirAll(dir, 0o755))
	c := &cluster{options: o, owner: r, dir: dir, store: st}
	c.net.nodes = c.nodes
	r.atEnd(c.stop)
	if r.cluster == nil || r.store != st {
		c.net.serve(&st.proc, st.addr, st.listen)
	}
	if !o.clocks { // `torture serve` cannot use keys
		c.mustCLI("init", "--keys", dir+"/keys")
		c.token = strings.TrimSpace(string(must(os.ReadFile(dir + "/keys/admin.token"))))
		if c.keys = []string{"--keys", dir + "/keys"}; o.tls {
			c.ca = dir + "/keys/ca.pem"
		} else {
			c.keys = append(c.keys, "--plaintext")
		}
	}
	var peers []*server
	for range o.members {
		peers = append(peers, c.newServer())
	}
	c.setPeers(peers)
	return c
}

func (c *cluster) setPeers(peers []*server) {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.peers, c.listed = peers, addresses(peers)
}

func (c *cluster) addresses() string {
	c.lock.Lock()
	defer c.lock.Unlock()
	return c.listed
}

// enrol makes a node known, so that it can be cut off and is ended with the cluster.
func (c *cluster) enrol(p *proc, name string) {
	c.lock.Lock()
	defer c.lock.Unlock()
	p.owner, p.log = c.owner, filepath.Join(c.dir, name+".log")
	c.procs = append(c.procs, p)
}

func (c *cluster) nodes() []*proc {
	c.lock.Lock()
	defer c.lock.Unlock()
	return slices.Clone(c.procs)
}

func (c *cluster) found() {
	each(c.peers, (*server).start)
	c.mustCLI(append([]string{"init", "--timeout", "2m", "--ack", c.ack, "--peers", c.addresses()}, c.keys...)...)
	if c.follower {
		s := c.newServer()
		s.follows = true
		s.start()
	}
	c.mustCLI("status", "--wait", "1m")
}

func (c *cluster) newServer() *server {
	n, host := len(c.servers), newHost()
	s := &server{c: c, n: n, addr: host + ":7300", listen: host + ":7301", data: fmt.Sprint(c.dir, "/server", n), endpoint: c.store.addr, prefix: "tree"}
	c.enrol(&s.proc, fmt.Sprint("server", n))
	s.mayExit.Store(c.idle) // a server that is set up wrongly, or superseded, should exit
	c.servers = append(c.servers, s)
	c.net.serve(&s.proc, s.addr, s.listen)
	c.owner.note("%s is %s", s.name(), s.addr)
	return s
}

func (s *server) storeFlags() []string {
	return []string{"--store", "s3://coppice/" + s.prefix, "--store-endpoint", "http://" + s.endpoint}
}

func (s *server) start() {
	c, argv := s.c, []string{binary, "serve"}
	if c.clocks {
		argv = []string{binary, "torture", "serve", "--harm", s.data + ".harm", "--number", fmt.Sprint(numberByte)}
	}
	if s.follows {
		argv = append(argv, "--follow")
	}
	argv = append(argv, "--listen", s.listen, "--advertise", s.addr, "--peers", c.addresses(), "--data", s.data,
		"--history", c.history.String(), "--trash", c.trash.String(), "--bucket-reserve", "0", "--cache", "256")
	s.launch([]string{"RUNTIME_DIRECTORY=" + s.memory()}, slices.Concat(argv, c.flags, c.keys, s.storeFlags())...)
}

// memory returns the directory that stands for the memory of a server's machine.
func (s *server) memory() string { return s.c.owner.memories() + filepath.Base(s.data) }

// memories starts the name of each such directory.
func (r *run) memories() string { return "/dev/shm/" + filepath.Base(r.top) + "-" }

func (s *server) wipe()    { check(os.RemoveAll(s.data)) }
func (s *server) restart() { s.kill(); s.start() }

// chill kills a server and deletes its disk cache, so that in its next life it must read everything from the bucket.
func (s *server) chill() {
	s.kill()
	check(os.RemoveAll(s.data + "/packs"))
}

func (s *server) backUp() (restore func()) {
	file := filepath.Join(s.data, "register")
	old := must(os.ReadFile(file))
	return func() { check(os.WriteFile(file, old, 0o600)) }
}

func (s *server) setClock(by time.Duration) {
	check(os.WriteFile(s.data+".new", fmt.Appendf(nil, `{"clock":%d}`, by), 0o600))
	check(os.Rename(s.data+".new", s.data+".harm"))
}

func (s *server) status() *api.ServerStatus {
	st, _ := admin.Servers(client.Config{Token: s.c.token, CA: s.c.ca, Timeout: time.Second}).Status(context.Background(), s.addr)
	return st
}

// roles returns the committer, and the other members.
func (c *cluster) roles() (committer *server, others []*server) {
	committer = c.peers[0]
	within(20*time.Second, func() bool {
		for _, s := range c.peers {
			if s.pid() != 0 && s.status().GetCommitting() {
				committer = s
				return true
			}
		}
		return false
	})
	return committer, without(c.peers, committer)
}

func (c *cluster) dial(only ...*server) *client.Client {
	config := client.Config{Servers: strings.Split(c.addresses(), ","), Token: c.token, CA: c.ca}
	if len(only) > 0 {
		config.Servers, config.NoDiscovery = strings.Split(addresses(only), ","), true
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	return must(client.Dial(ctx, config))
}

func (c *cluster) env() []string {
	return []string{"COPPICE_SERVER=" + c.addresses(), "COPPICE_TOKEN=" + c.token, "COPPICE_CA=" + c.ca}
}

// cli runs the command line, and returns its output and exit code.
func (c *cluster) cli(args ...string) (string, int) {
	out, complaints, code := c.owner.execute(c.env(), []byte("precious\n"), append([]string{binary}, args...)...)
	return strings.TrimSpace(string(out) + complaints), code
}

func (c *cluster) mustCLI(args ...string) string {
	out, code := c.cli(args...)
	if code != 0 {
		panic(fmt.Sprintf("coppice %v: exit %d: %s", args, code, out))
	}
	return out
}

func (c *cluster) recover(more ...string) (string, int) {
	return c.cli(slices.Concat([]string{"recover", "--peers", c.addresses()}, c.keys, c.peers[0].storeFlags(), more)...)
}

// advice is what `coppice status` says beneath its table.
func (c *cluster) advice() string {
	out, _ := c.cli("status", "--timeout", "5s")
	_, rest, _ := strings.Cut(out, "\n\n")
	return brief(rest)
}

func (c *cluster) stop() {
	each(c.nodes(), (*proc).kill)
	c.net.close()
}

func addresses(servers []*server) string {
	var all []string
	for _, s := range servers {
		all = append(all, s.addr)
	}
	return strings.Join(all, ",")
}
