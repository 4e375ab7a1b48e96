package console

import (
	"fmt"
	"html/template"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var functions = template.FuncMap{
	"show": show, "link": link, "crumbs": crumbs, "join": api.Join, "kind": kind, "count": count, "share": share,
	"counted": counted,
	"bytes":   humanize.IBytes,
	"whenMs":  func(ms int64) string { return when(time.UnixMilli(ms)) },
	"whenNs":  func(ns int64) string { return when(time.Unix(0, ns)) },
	"microMs": func(us uint64) string { return fmt.Sprintf("%.0f ms", float64(us)/1000) },
}

const zeroWidthNonJoiner, zeroWidthJoiner, fullWidthSpace = '\u200c', '\u200d', '\u3000'

// show spells out, as Go would, whatever in a name would be acted on and not seen:
// controls, marks that reverse the text, and bytes that are not UTF-8.
func show(name string) string {
	if !utf8.ValidString(name) {
		return strconv.Quote(name)
	}
	var last rune
	for _, r := range name {
		// Persian, Indic scripts and emoji are spelt with joiners. After ASCII, one could only make two names look alike.
		joins := (r == zeroWidthNonJoiner || r == zeroWidthJoiner) && last >= utf8.RuneSelf && strconv.IsPrint(last)
		if !strconv.IsPrint(r) && r != fullWidthSpace && !joins {
			return strconv.Quote(name)
		}
		last = r
	}
	return name
}

// link makes a URL of a page and pairs of names and values. Empty values are left out.
func link(page string, pairs ...any) string {
	query := make(url.Values)
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		if value := fmt.Sprint(pairs[1]); value != "" {
			query.Set(fmt.Sprint(pairs[0]), value)
		}
	}
	return (&url.URL{Path: page, RawQuery: query.Encode()}).String()
}

type crumb struct{ Name, Path string }

func crumbs(p string) (trail []crumb) {
	for end := 2; end <= len(p); end++ {
		if end == len(p) || p[end] == '/' {
			trail = append(trail, crumb{path.Base(p[:end]), p[:end]})
		}
	}
	const most = 32 // a path of 64 KiB would otherwise make a page of gigabytes
	return trail[max(len(trail)-most, 0):]
}

func kind(e *client.Entry) string { return strings.ToLower(e.GetKind().String()) }

func count(n uint64) string { return humanize.Comma(int64(n)) }

func counted(n uint64, one, several string) string {
	if n == 1 {
		return "1 " + one
	}
	return count(n) + " " + several
}

// share is a percentage.
func share(part, whole uint64) int { return int(100 * float64(part) / float64(max(whole, 1))) }

func when(t time.Time) string { return t.UTC().Format("2006-01-02 15:04") }
