package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/objects"
)

// endpointLifetime is the longest that an endpoint runs before it is killed, while there are faults.
const endpointLifetime = 20 * time.Second

// raceEndpoints plays the races of package objects on two S3 endpoints, if
// their program is beside this one or on the PATH. This one does not link it.
func (r *run) raceEndpoints(ctx context.Context, c *client.Client) {
	program, err := cluster.FindEndpointProgram(r.cluster.Store().Argv[0])
	if err != nil {
		r.log("no S3 endpoints: %v", err)
		return
	}
	var urls [2]atomic.Value
	var keepers sync.WaitGroup
	serving, stop := context.WithCancel(ctx)
	for i := range urls {
		urls[i].Store("http://127.0.0.1:1") // nothing answers there
		keepers.Go(func() { r.keepEndpoint(serving, program, i, &urls[i]) })
	}
	load := &objects.Load{
		Endpoint: func() string { return fmt.Sprint(urls[rand.IntN(len(urls))].Load()) },
		Client:   c, Seed: r.config.Seed, Report: func(violation string) { r.fail(violation) },
	}
	load.Run(ctx, r.faulty.Done())
	stop()
	keepers.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.S3Races, r.report.S3RacesUndecided = load.Checked.Load(), load.Undecided.Load()
}

// keepEndpoint runs one endpoint after another, each with nothing in memory.
func (r *run) keepEndpoint(ctx context.Context, program string, number int, url *atomic.Value) {
	dice := rand.New(rand.NewPCG(r.config.Seed, uint64(number)))
	for incarnation := 0; ctx.Err() == nil; incarnation++ {
		name := fmt.Sprintf("s3-%d-%d", number, incarnation)
		p := &cluster.Process{
			Name: name, Log: filepath.Join(r.config.Dir, name+".log"),
			Argv: []string{program, "--listen", "127.0.0.1:0", "--timeout", "5s"},
			Env:  append(r.cluster.Env(), "AWS_ACCESS_KEY_ID="+objects.AccessKey, "AWS_SECRET_ACCESS_KEY="+objects.AccessKey),
		}
		if err := p.Start(); err != nil {
			r.must(err)
			return
		}
		if r.awaitEndpoint(ctx, p, url) {
			r.outlive(ctx, p, time.Duration(dice.Int64N(int64(endpointLifetime))))
		}
		p.Kill()
	}
}

// awaitEndpoint reports whether it serves. One that cannot reach a server gives up.
func (r *run) awaitEndpoint(ctx context.Context, p *cluster.Process, url *atomic.Value) bool {
	address, err := p.AwaitLog(ctx, cluster.EndpointReady)
	if err != nil {
		return false
	}
	url.Store(address)
	return true
}

// outlive returns when it is time to kill an endpoint.
func (r *run) outlive(ctx context.Context, p *cluster.Process, lifetime time.Duration) {
	for due := time.After(lifetime); ; due = nil {
		select {
		case <-due:
			if r.faulty.Err() == nil && len(r.config.Faults) == 0 {
				r.log("kill %s", p.Name)
				return
			}
		case <-p.Exited():
			r.fail(fmt.Sprintf("S3: %s ended by itself: %s", p.Name, p.LogTail()))
			return
		case <-ctx.Done():
			return
		}
	}
}
