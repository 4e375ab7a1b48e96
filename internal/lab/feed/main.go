package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/sendqueue"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/server/peer"
)

var (
	dir    = flag.String("dir", "", "")
	tree   = flag.String("tree", "", "")
	rate   = flag.Int("rate", 20000, "")
	secs   = flag.Int("secs", 12, "")
	polls  = flag.Float64("polls", 0, "")
	prof   = flag.String("prof", "", "")
	series = flag.Bool("series", false, "")
	puts   = flag.Bool("puts", false, "")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

type link struct {
	out *sendqueue.Queue[[]byte]
	mu  sync.Mutex
	id  uint64
	w   map[uint64]func(*api.Outcome)
}

func (l *link) send(r *commit.Request, done func(*api.Outcome)) {
	l.mu.Lock()
	l.id++
	r.Id = l.id
	l.w[l.id] = done
	l.mu.Unlock()
	l.out.Put(must(proto.Marshal(r)))
}

type mount struct {
	l      *link
	client []byte
	lease  *api.Lease
	origin *api.Origin
	mu     sync.Mutex
	seq    uint64
	open   []uint64
	read   atomic.Uint64
	seen   atomic.Uint64
	polln  atomic.Uint64
}

var version, npolls, refused atomic.Uint64
var rights = &api.Token{Id: "lab-DPMT4MOZSTR2", Name: "lab", Grants: []*api.Grant{{Path: "/", Admin: true}}, References: []string{"s3://"}}

func (m *mount) write(w *api.Write, done func(*api.Outcome)) {
	m.mu.Lock()
	m.seq++
	s := m.seq
	m.open = append(m.open, s)
	w.Client, w.Sequence, w.Awaited, w.Since, w.Origin = m.client, s, m.open[0], max(1, version.Load()), m.origin
	m.mu.Unlock()
	r := &commit.Request{Who: "lab", Write: w}
	if len(w.Ops) > 0 && w.Ops[0].Base != nil {
		r.Rights = rights
	}
	var got func(o *api.Outcome)
	got = func(o *api.Outcome) {
		if o.GetError().GetCode().Transient() {
			refused.Add(1)
			time.AfterFunc(50*time.Millisecond, func() { m.l.send(r, got) })
			return
		}
		if o.GetError() != nil {
			log.Fatal(o.GetError(), w)
		}
		version.Store(o.Version)
		m.mu.Lock()
		i := slices.Index(m.open, s)
		m.open = slices.Delete(m.open, i, i+1)
		m.mu.Unlock()
		done(o)
	}
	m.l.send(r, got)
}

func (m *mount) poll(places []string) {
	n := m.polln.Add(1)
	npolls.Add(1)
	m.l.send(&commit.Request{Who: "lab", Poll: &api.Poll{Client: m.client, Seen: m.seen.Load(), Lease: m.read.Load(), Places: places}}, func(o *api.Outcome) {
		if l := o.GetNotice().GetLease(); l != 0 {
			m.read.Store(l)
			m.seen.Store(o.Notice.Serial)
		}
		if m.polln.Load() == n {
			m.poll(nil)
		}
	})
}

type worker struct {
	m         *mount
	dir, file *api.Ref
	last      *api.Outcome
	stage     int
	files     int
	name      uint64
}

var data = make([]byte, 1<<20)

func newDir() string {
	const dir = "/lab-1/projects/P%04X/runs/run-%06x/samples/HG%05x/stage-%d/work/%02x/%012x"
	return fmt.Sprintf(dir, int(64*rand.Float64()*rand.Float64()*rand.Float64()), rand.N(3), rand.N(4), rand.N(3), rand.N(16), rand.Uint64()>>16)
}
func refOf(o *api.Outcome) *api.Ref {
	return &api.Ref{Id: o.Entry.Id, Path: o.Path, Version: o.Version}
}

func (w *worker) next() *api.Write {
	write := &api.Write{}
	if w.files == 0 {
		write.Describe = true
		write.Ops = []*api.Op{{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: newDir(), Parents: true}}}}
		w.stage, w.dir, w.files = 0, nil, 1+rand.N(40)
		return write
	}
	if w.dir == nil {
		w.dir = refOf(w.last)
	}
	at := rand.N(len(data) - 200)
	if *puts {
		w.files--
		write.Ops = []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprintf("%s/%08x-%d.bam", w.dir.Path, rand.Uint32(), w.files), Content: &api.Put_Data{Data: data[at : at+100]}}}}}
		return write
	}
	v := w.last.Version
	if w.stage == 0 {
		w.name = rand.Uint64() | 1
	} else {
		w.file = refOf(w.last)
	}
	save := &api.Save{Writer: w.name, Number: uint64(w.stage + 1)}
	patch := &api.Patch{Path: "/", Save: save}
	op := &api.Op{Base: w.file, Op: &api.Op_Patch{Patch: patch}}
	lease := w.m.lease
	switch w.stage {
	case 0:
		op.Base, patch.Path, patch.Create = w.dir, fmt.Sprintf("/%08x-%d.bam", rand.Uint32(), w.files), true
		w.dir.Version = v
		defaults := &api.Defaults{Mode: new(uint32(0o644)), Uid: new(uint32(1000)), Gid: new(uint32(1000))}
		patch.Metadata = &api.Metadata{MtimeNs: new(time.Now().UnixNano()), Defaults: defaults}
		save.Lease, save.Exclusive, save.Since, save.Sent = lease, true, v, &api.Sent{}
		write.Describe, write.Fence = true, &api.Fence{Lease: lease}
		write.ReadLease = &api.ReadLease{Lease: w.m.read.Load()}
		if rand.Float64() < *polls {
			d := newDir()
			e := d[:strings.LastIndexByte(d, '/')]
			w.m.poll([]string{d, e, e[:strings.LastIndexByte(e, '/')]})
		}
	case 1:
		patch.Edits = []*api.Edit{{Content: &api.Edit_Data{Data: data[at : at+100]}}}
		patch.Metadata = &api.Metadata{MtimeNs: new(time.Now().UnixNano())}
		patch.Base, patch.BaseContent = v, w.last.GetPatched().GetBaseContent()
		save.Lease, save.Born, save.Settle, save.Since, save.MtimeOfWrite = lease, w.last.Entry.Born, true, v, true
		save.Start, save.Sent = &api.FileAt{Path: w.file.Path, Version: v}, &api.Sent{}
		write.Describe, write.Fence = true, &api.Fence{Lease: lease}
	case 2:
		save.Stage, save.Born, save.EditedIn, save.BaseSize = api.Save_FINISHED, w.last.Entry.Born, v, 100
		write.Tentative = true
		w.files--
	}
	w.stage = (w.stage + 1) % 3
	write.Ops = []*api.Op{op}
	return write
}

func main() {
	flag.Parse()
	for i := range data {
		data[i] = byte(rand.N(256))
	}
	var c struct {
		Processes []struct {
			Role, Address, HTTP string
			Pid                 int
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile(*dir+"/cluster.json")), &c))
	s := c.Processes[0]
	keys := must(access.LoadKeys(*dir + "/keys"))
	keys.Plaintext = true
	ctx := metadata.AppendToOutgoingContext(context.Background(), "coppice-tree", *tree)
	var links []*link
	for range 4 {
		cc := must(grpc.NewClient(s.Address, append(keys.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...))
		st := must(peer.NewPeerClient(cc).Forward(ctx))
		l := &link{out: sendqueue.New(func(b []byte) int { return len(b) }), w: map[uint64]func(*api.Outcome){}}
		links = append(links, l)
		go l.out.Drain(ctx, func(f [][]byte) error {
			err := st.Send(&peer.Forwarded{Requests: f})
			if len(f) > 1 && len(f) < 256 {
				time.Sleep(2 * time.Millisecond)
			}
			return err
		})
		go func() {
			for {
				for _, a := range must(st.Recv()).Answers {
					l.mu.Lock()
					done := l.w[a.Id]
					delete(l.w, a.Id)
					l.mu.Unlock()
					o := new(api.Outcome)
					must(0, proto.Unmarshal(a.Outcome, o))
					done(o)
				}
			}
		}()
	}
	mounts := make([]*mount, 4000)
	var wg sync.WaitGroup
	for i := range mounts {
		m := &mount{l: links[i%4], client: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64()), origin: api.NewOrigin("user", fmt.Sprint("node-", i))}
		mounts[i] = m
		n := rand.Uint64()
		wg.Add(1)
		m.write(&api.Write{Ops: []*api.Op{{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: n, Seconds: 60, Machine: m.origin.Machine, Polls: true}}}}}, func(o *api.Outcome) {
			m.lease = &api.Lease{Version: o.Version, Nonce: n}
			if !*puts {
				m.poll(nil)
			}
			wg.Done()
		})
	}
	wg.Wait()
	ready := make(chan *worker, 20000)
	for i := range cap(ready) {
		ready <- &worker{m: mounts[i%len(mounts)]}
	}
	var mu sync.Mutex
	var lat []time.Duration
	go func() {
		start, sent := time.Now(), 0
		for ; ; time.Sleep(time.Millisecond) {
			for ; sent < int(time.Since(start).Seconds()*float64(*rate)); sent++ {
				w, t := <-ready, time.Now()
				w.m.write(w.next(), func(o *api.Outcome) {
					w.last = o
					mu.Lock()
					lat = append(lat, time.Since(t))
					mu.Unlock()
					ready <- w
				})
			}
		}
	}()
	token := os.Getenv("COPPICE_TOKEN")
	get := func(p string) []byte {
		r := must(http.NewRequest("GET", "http://"+s.HTTP+p, nil))
		r.Header.Set("Authorization", "Bearer "+token)
		return must(io.ReadAll(must(http.DefaultClient.Do(r)).Body))
	}
	metric := func(name string) float64 {
		if name == "loop" {
			out, _ := exec.Command("coppice", "status", "--json").Output()
			if m := regexp.MustCompile(`commit_loop_us": ?"?(\d+)`).FindSubmatch(out); m != nil {
				return must(strconv.ParseFloat(string(m[1]), 64)) / 1e6
			}
			return 0
		}
		for l := range strings.Lines(string(get("/metrics"))) {
			if f := strings.Fields(l); len(f) == 2 && strings.Contains(f[0], name) {
				return must(strconv.ParseFloat(f[1], 64))
			}
		}
		return 0
	}
	cpu := func() (u, k float64) {
		f := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.Pid)))))
		return must(strconv.ParseFloat(f[13], 64)) * 1e4, must(strconv.ParseFloat(f[14], 64)) * 1e4
	}
	take := func() []time.Duration {
		mu.Lock()
		defer mu.Unlock()
		l := lat
		lat = nil
		return l
	}
	q := func(l []time.Duration, p float64) int64 {
		slices.Sort(l)
		if len(l) == 0 {
			return -1
		}
		return l[int(float64(len(l)-1)*p)].Milliseconds()
	}
	time.Sleep(6 * time.Second)
	if *prof != "" {
		os.WriteFile(*prof+".allocs0", get("/debug/pprof/allocs"), 0o644)
		wg.Go(func() { os.WriteFile(*prof, get(fmt.Sprint("/debug/pprof/profile?seconds=", *secs)), 0o644) })
	}
	take()
	u0, k0 := cpu()
	loop0, p0, m0, b0, g0 := metric("loop"), npolls.Load(), metric("mallocs_total"), metric("alloc_bytes_total"), metric("gc_duration_seconds_count")
	var all []time.Duration
	for range *secs {
		time.Sleep(time.Second)
		l := take()
		all = append(all, l...)
		if *series {
			fmt.Printf("%d:%d/%d ", len(l), q(l, .5), q(l, .99))
		}
	}
	u1, k1 := cpu()
	n := float64(len(all))
	fmt.Printf("\n%.0f writes/s cpu %.1f us (user %.1f sys %.1f) loop %.1f us; polls/write %.2f; allocs %.0f, %.0f B; gcs %.0f; p50 %d p99 %d; shed %d\n", n/float64(*secs), (u1-u0+k1-k0)/n, (u1-u0)/n, (k1-k0)/n,
		(metric("loop")-loop0)*1e6/n, float64(npolls.Load()-p0)/n, (metric("mallocs_total")-m0)/n, (metric("alloc_bytes_total")-b0)/n, metric("gc_duration_seconds_count")-g0, q(all, .5), q(all, .99), refused.Load())
	wg.Wait()
	if *prof != "" {
		os.WriteFile(*prof+".allocs", get("/debug/pprof/allocs"), 0o644)
		os.WriteFile(*prof+".metrics", get("/metrics"), 0o644)
	}
}
