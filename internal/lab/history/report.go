package history

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"slices"
	"time"
)

// Text returns the whole history for people to read, in order of version.
func (h *History) Text(violations []Violation) []byte {
	var b bytes.Buffer
	for _, v := range violations {
		fmt.Fprintln(&b, "VIOLATION", v)
	}
	place := func(r *Record) uint64 { return cmp.Or(r.Version, r.Floor) }
	for _, r := range slices.SortedStableFunc(slices.Values(h.records), func(a, b *Record) int { return cmp.Compare(place(a), place(b)) }) {
		fmt.Fprintln(&b, r)
		printAll(&b, r.Entries)
		printAll(&b, r.Events)
		printAll(&b, r.Trash)
	}
	return b.Bytes()
}

func printAll[T any](b *bytes.Buffer, items []T) {
	for _, item := range items {
		fmt.Fprintf(b, "\t%+v\n", item)
	}
}

// Picture returns an SVG with a row for each client and a bar for each call,
// around the first violation. Time is not to scale: each call or return takes one column.
func (h *History) Picture(violations []Violation) []byte {
	const around, column, row = 60, 36, 44
	middle := len(h.records) - 1
	if len(violations) > 0 && violations[0].Record != nil {
		middle = slices.Index(h.records, violations[0].Record)
	}
	shown := h.records[max(0, middle-around):min(len(h.records), middle+around/4)]
	var times []time.Duration
	for _, r := range shown {
		times = append(times, r.Call, r.Return)
	}
	slices.Sort(times)
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="monospace" font-size="11">`+"\n",
		column*(len(times)+1), row*(h.clients+1))
	for _, v := range violations[:min(1, len(violations))] {
		fmt.Fprintf(&b, `<text y="20">%s</text>`+"\n", html.EscapeString(v.String()))
	}
	for _, r := range shown {
		call, _ := slices.BinarySearch(times, r.Call)
		end, _ := slices.BinarySearch(times, r.Return)
		fmt.Fprintf(&b, `<svg x="%d" y="%d" width="%d" height="36"><title>%s</title><rect width="100%%" height="36" fill="%s"/>`+
			`<text x="2" y="14">%s</text><text x="2" y="29">%s %d</text></svg>`+"\n",
			column*call, row*(r.Client+1), column*max(1, end-call), html.EscapeString(r.String()), colour(r, violations),
			html.EscapeString(r.request()), r.Code.String(), r.Version)
	}
	return append(b.Bytes(), "</svg>\n"...)
}

func colour(r *Record, violations []Violation) string {
	switch {
	case slices.ContainsFunc(violations, func(v Violation) bool { return v.Record == r }):
		return "tomato"
	case r.Code.Transient():
		return "khaki"
	case r.Verb != Write:
		return "lightblue"
	case r.Code != ok:
		return "lightgray"
	}
	return "lightgreen"
}
