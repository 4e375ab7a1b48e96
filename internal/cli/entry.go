package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// entryJSON is how every command describes an entry.
type entryJSON struct {
	Path        string            `json:"path"`
	RawPath     []byte            `json:"path_base64,omitempty"` // if the path is not UTF-8
	Name        string            `json:"name"`
	Kind        string            `json:"kind"`
	Size        uint64            `json:"size"`
	Files       *uint64           `json:"files,omitempty"`
	Directories *uint64           `json:"directories,omitempty"`
	Mode        string            `json:"mode"`
	ModTime     time.Time         `json:"mtime"`
	Target      string            `json:"target,omitempty"`
	RawTarget   []byte            `json:"target_base64,omitempty"`
	Attrs       map[string]string `json:"attrs,omitempty"`
	Quota       *api.Quota        `json:"quota,omitempty"`
	Reference   *api.Reference    `json:"reference,omitempty"`
	Unfinished  bool              `json:"unfinished,omitempty"`
	Writer      *client.Holder    `json:"writer,omitempty"`
	Version     uint64            `json:"version,omitempty"` // at which it was seen
	Changed     uint64            `json:"changed"`
	Attached    uint64            `json:"attached"`
}

func describe(path string, info client.Info) *entryJSON {
	if info.Entry == nil {
		return nil
	}
	e := &entryJSON{
		Path: path, RawPath: rawIfInvalid(path), Name: info.Name, Kind: word(info.Kind), Size: info.Size,
		Mode: fmt.Sprintf("%04o", info.Mode), ModTime: info.ModTime().UTC(), Target: info.Target, RawTarget: rawIfInvalid(info.Target),
		Attrs: map[string]string{}, Quota: info.Quota, Reference: info.Reference,
		Version: info.Version, Changed: info.Changed, Attached: info.Attached,
		Unfinished: info.Unfinished, Writer: info.Writer,
	}
	if info.IsDir() {
		e.Files, e.Directories = &info.Files, &info.Directories
	}
	for name, value := range info.Attrs {
		e.Attrs[name] = string(value)
	}
	return e
}

// word is the name of an enum's value, as the command line spells it.
func word(value interface{ String() string }) string { return strings.ToLower(value.String()) }

// printRow prints an entry as ls does.
func (p *printer) printRow(path string, info client.Info, long bool) {
	name := p.name(info.Name)
	if p.terminal && info.IsDir() {
		name += "/"
	}
	switch {
	case p.json != nil:
		p.print(describe(path, info), "")
	case !long:
		_, _ = p.out.WriteString(name) // formatting would take longer than the listing does
		_ = p.out.WriteByte('\n')
	default:
		if info.Kind == api.Kind_SYMLINK {
			name += " -> " + p.name(info.Target)
		}
		if info.Unfinished {
			name += "  (" + printable(info.Progress()) + ")"
		}
		id := func(attr string) string { return printable(cmp.Or(string(info.Attrs[attr]), "-")) }
		owner := p.owner(id(api.UIDAttr), id(api.GIDAttr))
		if p.terminal {
			name = fmt.Sprintf("%-11s %s", owner, name)
		} else if owner != "-:-" { // For a script, the name is always the fifth field.
			name += "  (owner " + owner + ")"
		}
		p.print(nil, "%v %12s %s %s", info.ModeText(), p.size(info.Size), clock(info.ModTime()), name)
	}
}

// printDetails prints an entry as stat does.
func (p *printer) printDetails(path string, info client.Info) {
	p.print(describe(path, info), "%s", p.name(path))
	if p.json != nil {
		return
	}
	field := func(name string, value any) { p.print(nil, "  %-12s %v", name+":", value) }
	field("kind", word(info.Kind))
	field("size", info.Size)
	if info.IsDir() {
		field("files", info.Files)
		field("directories", info.Directories)
	}
	if info.Progress() != "" {
		field("state", printable(info.Progress()))
	}
	if info.Target != "" {
		field("target", p.name(info.Target))
	}
	if r := info.Reference; r != nil {
		field("refers to", p.name("s3://"+r.Bucket+"/"+r.Key))
	}
	if q := info.Quota; q.GetBytes()+q.GetEntries() > 0 {
		field("quota", fmt.Sprintf("%s bytes, %s entries", limit(q.Bytes), limit(q.Entries)))
	}
	field("mode", info.ModeText())
	field("modified", clock(info.ModTime()))
	for _, name := range slices.Sorted(maps.Keys(info.Attrs)) {
		field("attribute", fmt.Sprintf("%s=%q", p.name(name), info.Attrs[name]))
	}
	field("changed", info.Changed)
	if info.Version == 0 {
		field("version", "not settled: a mount with open files here has not answered; --json waits for it")
		return
	}
	field("version", info.Version)
}
