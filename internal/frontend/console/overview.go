package console

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/health"
)

// glance is how long a page waits for what it can do without.
const glance = 2 * time.Second

type overviewPage struct {
	health.Cluster
	Usage  *client.Usage // nil if the token may not read "/", or there is no answer
	Plots  []plot
	Others []string // These are the consoles of the other servers.
}

func (c *Console) overview(v *visit) error {
	page, err := c.survey(v)
	if err != nil {
		return err
	}
	return v.render("overview", page)
}

// live is the part of the overview that the browser fetches again and again.
func (c *Console) live(v *visit) error {
	page, err := c.survey(v)
	if err == nil {
		write(v.w, http.StatusOK, "live", page)
	}
	return err
}

func (c *Console) survey(v *visit) (page overviewPage, _ error) {
	var group sync.WaitGroup
	group.Go(func() { page.Usage = usage(v) })
	config := v.session.config
	config.Timeout = glance
	page.Cluster = health.Survey(v.ctx, config)
	now := time.Now()
	group.Wait()
	// The plots are shared by all sessions, so it is this survey that shows the token to be good still.
	if i := slices.IndexFunc(page.Servers, func(s health.Server) bool { return errors.Is(s.Err, client.ErrDenied) }); i >= 0 {
		return page, page.Servers[i].Err
	}
	for _, s := range page.Servers {
		if url := s.Status.GetConsole(); url != "" && s.Address != config.Servers[0] {
			page.Others = append(page.Others, url)
		}
	}
	page.Plots = plots(c.pulse.take(now, page.Servers))
	return page, nil
}

func usage(v *visit) *client.Usage {
	ctx, cancel := context.WithTimeout(v.ctx, glance)
	defer cancel()
	c, err := v.session.connect(ctx)
	if err != nil {
		return nil
	}
	root, err := c.Lagging().Stat(ctx, "/") // Usage would count a denial against a project's token at each refresh.
	if err != nil || root.Files+root.Directories == 0 {
		return nil
	}
	return &client.Usage{Bytes: root.Size, Files: root.Files, Directories: root.Directories, Version: root.Version}
}

// StoreErrors is for the table of servers.
func (overviewPage) StoreErrors(s health.Server) string {
	requests, failed := s.StoreTraffic()
	return count(failed) + " of " + count(requests)
}
