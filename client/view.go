package client

import (
	"context"
	"strconv"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// View reads the tree at a chosen version. It is a small value, and costs no request to make.
type View struct {
	client  *Client
	at      *api.At // nil for the newest
	lagging bool
	// allowances makes Stat and StatAll fill in Info.Allowance.
	allowances bool
	unfinished bool // Files may be read although they are unfinished.
	shallow    bool
}

// At views a version by its number. An old one may have expired: see [Client.Pin].
func (c *Client) At(version uint64) View {
	return View{client: c, at: conn.At(version)}
}

// AtName views a named version.
func (c *Client) AtName(name string) View {
	return View{client: c, at: &api.At{Which: &api.At_Name{Name: name}}}
}

// AtTime views the version that was the newest at a time. It may have writes that landed up to a second later.
func (c *Client) AtTime(t time.Time) View {
	return View{client: c, at: &api.At{Which: &api.At_TimeMs{TimeMs: t.UnixMilli()}}}
}

// Lagging views the newest version that the server has, without asking a
// quorum. That is never older than what this client has written or read.
// If no server in reach has got that far after 20 s, as may be without a quorum, the read fails with [ErrUnavailable].
func (c *Client) Lagging() View { return View{client: c, lagging: true} }

// ParseView reads a version as a person gives it: a number, "@" and a time as api.ParseTime
// takes it, or a name. The empty string is the newest version.
func (c *Client) ParseView(text string) View {
	if text == "" {
		return c.View
	}
	if number, err := strconv.ParseUint(text, 10, 64); err == nil {
		return c.At(number)
	}
	if t, err := api.ParseTime(text[1:], api.LocalZone()); err == nil && text[0] == '@' {
		return c.AtTime(t)
	}
	return c.AtName(text)
}

// WithAllowances returns a view whose Stat and StatAll also tell what this client may write at each path.
func (v View) WithAllowances() View {
	v.allowances = true
	return v
}

// WithUnfinished returns a view that reads what there is of an unfinished file, where
// any other fails with [ErrUnfinished]. Info.Unfinished then tells such a file from a whole one.
func (v View) WithUnfinished() View {
	v.unfinished = true
	return v
}

// Shallow returns a view whose Stat of a directory does not wait for the mounts that have files open beneath it.
// Any other Stat has each of them asked whether it has closed its files, which takes about as long as a write.
// So at the Info.Version of a shallow one, a file there that has just been closed may still be unfinished.
func (v View) Shallow() View {
	v.shallow = true
	return v
}

func (v View) selector() *api.At {
	if v.lagging {
		return &api.At{Which: &api.At_AtLeast{AtLeast: v.client.Seen()}}
	}
	return v.at
}

// Version returns the number of the version that the view sees now.
func (v View) Version(ctx context.Context) (uint64, error) {
	info, err := v.Stat(ctx, "/")
	return info.Version, err
}

// Stat looks up one path. If it leads nowhere, Info.Version still tells when that was so.
func (v View) Stat(ctx context.Context, path string) (Info, error) {
	stats, err := v.stat(ctx, []string{path})
	if err != nil {
		return Info{}, err
	}
	found := stats.Found[0]
	return infoOf(found, stats.Version), conn.Err(found.Error)
}

func infoOf(found *api.Found, version uint64) Info {
	return Info{Entry: found.Entry, Version: version, PathAttached: found.PathAttached, Allowance: found.Allowance}
}

// StatAll looks up any number of paths at one version, and returns an Info for each.
func (v View) StatAll(ctx context.Context, paths []string) ([]Info, error) {
	infos := make([]Info, 0, len(paths))
	for len(paths) > 0 {
		n := statBatch(paths)
		stats, err := v.stat(ctx, paths[:n])
		if err != nil {
			return nil, err
		}
		for _, found := range stats.Found {
			info := infoOf(found, stats.Version)
			info.Err = conn.Err(found.Error)
			infos = append(infos, info)
		}
		if paths = paths[n:]; len(paths) > 0 && len(infos) == n {
			v.at = v.client.At(stats.Version).at
			v.lagging = false
			defer v.client.conn.PinLater(stats.Version)()
		}
	}
	return infos, nil
}

// statBatch returns how many of the paths make one request.
func statBatch(paths []string) int {
	n := 0
	for size := 0; n < min(len(paths), api.MaxOps) && size < api.MaxWrite/2; n++ {
		size += len(paths[n])
	}
	return n
}

func (v View) stat(ctx context.Context, paths []string) (*api.Stats, error) {
	stat := &api.Stat{Paths: paths, At: v.selector(), Allowances: v.allowances, Shallow: v.shallow}
	return v.client.conn.Stat(ctx, stat)
}

// Usage is the totals at and beneath a path.
type Usage struct {
	Bytes, Files, Directories uint64
	Quota                     Quota
	Version                   uint64
}

// Usage is du. It costs one lookup, since every directory carries its totals, and one more request if those are 0.
// It takes the right to read, also on the way to the token's own paths, where Stat shows totals of 0.
func (v View) Usage(ctx context.Context, path string) (Usage, error) {
	info, err := v.Stat(ctx, path)
	if err == nil && info.Size == 0 && info.Files == 0 && info.Directories == 0 {
		err = v.mayRead(ctx, path)
	}
	if err != nil {
		return Usage{Version: info.Version}, err
	}
	return info.Usage(), nil
}

// Usage returns the entry's totals.
func (i Info) Usage() Usage {
	usage := Usage{Bytes: i.GetSize(), Files: 1, Version: i.Version}
	if i.IsDir() {
		usage.Files, usage.Directories = i.Files, i.Directories
		usage.Quota = Quota{Bytes: i.Quota.GetBytes(), Entries: i.Quota.GetEntries()}
	}
	return usage
}

// mayRead asks by way of a listing, which is denied before the path is looked at.
func (v View) mayRead(ctx context.Context, path string) error {
	for _, err := range v.List(ctx, path, ListOptions{Limit: 1}) {
		if err != nil && !Absent(err) {
			return err
		}
	}
	return nil
}
