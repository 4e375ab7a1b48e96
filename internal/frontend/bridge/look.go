package bridge

import (
	"context"
	"encoding/hex"
	"iter"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// releaseWithin bounds the release of a pin, which otherwise expires by itself.
const releaseWithin = 2 * time.Second

type object = map[string]any

type entry struct {
	Path        name   `json:"path"`
	Kind        string `json:"kind"`
	Size        uint64 `json:"size"`
	Files       uint64 `json:"files"`
	Directories uint64 `json:"directories"`
	Mode        uint32 `json:"mode"`
	MtimeNs     int64  `json:"mtime_ns"`
	Target      name   `json:"target"`
	Unfinished  bool   `json:"unfinished"`
	Changed     uint64 `json:"changed"`
	Version     uint64 `json:"version"`
	ID          string `json:"id"`
}

func entryOf(path string, e *api.Entry, version uint64) *entry {
	if e == nil {
		return nil
	}
	return &entry{
		Path: name(path), Kind: strings.ToLower(e.Kind.String()), Size: e.Size, Files: e.Files,
		Directories: e.Directories, Mode: e.Mode, MtimeNs: e.MtimeNs, Target: name(e.Target),
		Unfinished: e.Unfinished, Changed: e.Changed, Version: version, ID: hex.EncodeToString(e.Id),
	}
}

// sendPages sends a frame for each page, with the items that convert makes of it.
func sendPages[P any](c *call, pages iter.Seq2[P, error], convert func(P) []any) (any, error) {
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		if err := c.send(answer{Result: convert(page), More: true}, nil); err != nil {
			return nil, err
		}
	}
	return []any{}, nil
}

func (c *call) version() (any, error) { return c.view().Version(c.ctx) }

func (c *call) stat() (any, error) {
	info, err := c.view().Stat(c.ctx, c.path())
	return entryOf(c.path(), info.Entry, info.Version), err
}

func (c *call) usage() (any, error) {
	usage, err := c.view().Usage(c.ctx, c.path())
	return usage.Bytes, err
}

// list leaves out the parts of tasks and uploads even if it is not recursive, since fsspec walks by such listings.
func (c *call) list() (any, error) {
	pages := c.view().Pages(c.ctx, c.path(), client.ListOptions{Recursive: c.Recursive})
	return sendPages(c, pages, func(page *client.Page) (items []any) {
		for _, e := range page.GetEntries() {
			if api.InStage(e.GetName()) || api.InUpload(e.GetName()) {
				continue
			}
			items = append(items, entryOf(api.Join(c.path(), e.GetName()), e, page.GetVersion()))
		}
		return items
	})
}

func (c *call) diff() (any, error) {
	pages := c.client.DiffPages(c.ctx, c.view(), c.client.ParseView(string(c.To)), c.path())
	return sendPages(c, pages, func(page *api.Differences) (items []any) {
		for _, d := range page.GetDifferences() {
			before, after := entryOf(d.Path, d.Before, page.From), entryOf(d.Path, d.After, page.To)
			items = append(items, object{"path": name(d.Path), "before": before, "after": after})
		}
		return items
	})
}

func eventsOf(page *api.Events) []any {
	items := []any{}
	for _, e := range page.GetEvents() {
		items = append(items, object{
			"version": e.Version, "time_ms": e.TimeMs, "type": strings.ToLower(e.Type.String()), "path": name(e.Path),
			"source": name(e.From), "who": e.Who, "user": e.Origin.GetUser(), "machine": e.Origin.GetMachine(),
		})
	}
	return items
}

func (c *call) watch() (any, error) {
	return sendPages(c, c.client.WatchPages(c.ctx, c.path(), c.Version), eventsOf)
}

func (c *call) log() (any, error) {
	events, err := c.client.Log(c.ctx, c.path(), c.Limit)
	return eventsOf(&api.Events{Events: events}), err
}

func (c *call) versions() (any, error) {
	return sendPages(c, c.client.ReadableVersions(c.ctx), func(v *client.NamedVersion) []any {
		return []any{object{
			"name": name(v.Name), "path": name(v.Path), "version": v.Version, "time_ms": v.TimeMs, "who": v.Who,
		}}
	})
}

func (c *call) trash() (any, error) {
	items := c.client.ListTrash(c.ctx, client.TrashOptions{Path: c.path(), Holders: true})
	return sendPages(c, items, func(t *client.TrashItem) []any {
		if t.Entry == nil { // The token may not read it.
			return nil
		}
		return []any{object{
			"id": t.Id, "path": name(t.Path), "version": t.Version, "time_ms": t.TimeMs, "replaced": t.Replaced,
			"who": t.Who, "user": t.Origin.GetUser(), "machine": t.Origin.GetMachine(),
			"entry": entryOf(t.Path, t.Entry, t.Version),
		}}
	})
}

// pin answers with the number of a version, and holds that until the next frame.
func (c *call) pin() (any, error) {
	pin, err := c.client.Pin(c.ctx, c.Version)
	if err != nil {
		return nil, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), releaseWithin)
		defer cancel()
		_ = pin.Release(ctx)
	}()
	if err := c.reply(pin.Number(), nil); err != nil {
		return nil, err
	}
	_, err = c.next()
	return nil, err
}

// hold is pin for reads that are mostly brief. See client.View.Hold.
func (c *call) hold() (any, error) {
	version, err := c.view().Version(c.ctx)
	if err != nil {
		return nil, err
	}
	defer c.client.Internal().Conn.PinLater(version)()
	if err := c.reply(version, nil); err != nil {
		return nil, err
	}
	_, err = c.next()
	return nil, err
}
