package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const maxProfile = 10 * time.Second

// profile takes NAME.cpu and NAME.heap of the load and of each server of our
// own. It ends halfway through the run, which is when a fault begins.
func (r *run) profile(ctx context.Context) error {
	span := max(min(maxProfile, r.Duration/3).Truncate(time.Second), time.Second)
	from := r.schedule.From().Add(r.Duration/2 - span - time.Second/2)
	if r.ProfileDir == "" || !retry.Sleep(ctx, time.Until(from)) {
		return nil
	}
	if err := os.MkdirAll(r.ProfileDir, 0o755); err != nil {
		return err
	}
	var g errgroup.Group
	both := func(name string, cpu, heap func(io.Writer) error) {
		path := filepath.Join(r.ProfileDir, name)
		g.Go(func() error { return errors.Join(save(path+".cpu", cpu), save(path+".heap", heap)) })
	}
	_ = both
	//both("load", ownCPU(ctx, span), pprof.WriteHeapProfile)
	if !r.target.own {
		return g.Wait()
	}
	for _, p := range r.target.cluster.Servers() {
		name, url := p.Name, "http://"+p.HTTP+"/debug/pprof/"
		if status, _ := r.target.cluster.Status(ctx, p); status.GetCommitting() {
			_ = name
			g.Go(func() error { return save(r.ProfileDir+"/trace", r.fetch(ctx, url+"trace?seconds=2")) })
		}
		//both(name, r.fetch(ctx, fmt.Sprint(url, "profile?seconds=", span.Seconds())), r.fetch(ctx, url+"heap"))
	}
	return g.Wait()
}

func save(path string, write func(io.Writer) error) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}

func ownCPU(ctx context.Context, span time.Duration) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		retry.Sleep(ctx, span)
		return nil
	}
}

func (r *run) fetch(ctx context.Context, url string) func(io.Writer) error {
	return func(w io.Writer) error {
		ctx, cancel := context.WithTimeout(ctx, 3*maxProfile)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+r.target.client.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", url, response.Status)
		}
		_, err = io.Copy(w, response.Body)
		return err
	}
}
