package write

import (
	"slices"
	"sort"
)

// span is a range of a file that has been written and not saved.
type span struct {
	start, end int64
	upload     *chunkUpload // If nil, the span is dirty: its bytes are in the overlay's pages.
	at         int64        // Where the span starts in the upload.
}

func (s span) length() int64 { return s.end - s.start }

// clip returns the part of s that lies between start and end.
func (s span) clip(start, end int64) span {
	start = max(start, s.start)
	return span{start: start, end: min(end, s.end), upload: s.upload, at: s.at + start - s.start}
}

// overlay is what has been written over a file since it was last saved.
//
// Its spans are in order and do not overlap, and no two dirty ones touch.
// It holds a page for as long as a dirty span lies in it.
type overlay struct {
	spool *spool
	spans []span
	pages map[int64]*spoolPage // By offset / spoolPageSize.
}

// end returns where the last span ends.
func (o *overlay) end() int64 {
	if len(o.spans) == 0 {
		return 0
	}
	return o.spans[len(o.spans)-1].end
}

// overlapping returns the indexes from and up to which spans overlap a range.
func (o *overlay) overlapping(start, end int64) (from, to int) {
	from = sort.Search(len(o.spans), func(i int) bool { return o.spans[i].end > start })
	to = sort.Search(len(o.spans), func(i int) bool { return o.spans[i].start >= end })
	return from, to
}

// erase takes a range out of the spans, and returns the index at which a span for it belongs.
func (o *overlay) erase(start, end int64) int {
	from, to := o.overlapping(start, end)
	if from == to {
		return from
	}
	var rest []span
	index := from
	if first := o.spans[from]; first.start < start {
		rest = append(rest, first.clip(first.start, start))
		index++
	}
	if last := o.spans[to-1]; last.end > end {
		rest = append(rest, last.clip(end, last.end))
	}
	o.spans = slices.Replace(o.spans, from, to, rest...)
	return index
}

// insert lays s over the other spans, and returns it as it is after joining its dirty neighbours.
func (o *overlay) insert(s span) span {
	from, to := o.overlapping(s.start, s.end)
	// Otherwise no other span need move.
	if to != from+1 || o.spans[from].start != s.start || o.spans[from].end != s.end {
		from = o.erase(s.start, s.end)
		to = from
	}
	if s.upload == nil {
		if from > 0 && o.spans[from-1].upload == nil && o.spans[from-1].end == s.start {
			from--
			s.start = o.spans[from].start
		}
		if to < len(o.spans) && o.spans[to].upload == nil && o.spans[to].start == s.end {
			s.end = o.spans[to].end
			to++
		}
	}
	o.spans = slices.Replace(o.spans, from, to, s)
	return s
}

// write returns the dirty span that data has become part of.
//
// If the spool has no room, nothing is changed. So the bytes that need room go first, where no span shows them yet,
// and those that were dirty already are overwritten last.
func (o *overlay) write(data []byte, offset int64) (span, error) {
	end := offset + int64(len(data))
	from, to := o.overlapping(offset, end)
	at := offset
	for _, s := range o.spans[from:to] {
		if s.upload != nil {
			continue
		}
		s = s.clip(offset, end)
		if err := o.store(data[at-offset:s.start-offset], at); err != nil {
			return span{}, err
		}
		for index := s.start / spoolPageSize; index*spoolPageSize < s.end; index++ {
			if _, err := o.ownPage(index); err != nil {
				return span{}, err
			}
		}
		at = s.end
	}
	if err := o.store(data[at-offset:], at); err != nil {
		return span{}, err
	}
	for _, s := range o.spans[from:to] {
		if s.upload != nil {
			continue
		}
		s = s.clip(offset, end)
		if err := o.store(data[s.start-offset:s.end-offset], s.start); err != nil {
			return span{}, err
		}
	}
	return o.insert(span{start: offset, end: end}), nil
}

// store puts data in the pages, and leaves the spans alone.
func (o *overlay) store(data []byte, offset int64) error {
	end := offset + int64(len(data))
	for at := offset; at < end; {
		page, err := o.ownPage(at / spoolPageSize)
		if err != nil {
			return err
		}
		n := min(spoolPageSize-at%spoolPageSize, end-at)
		if err := page.write(data[at-offset:][:n], at%spoolPageSize); err != nil {
			return err
		}
		at += n
	}
	return nil
}

// ownPage returns a page that no upload shares.
func (o *overlay) ownPage(index int64) (page *spoolPage, err error) {
	old := o.pages[index]
	switch {
	case old == nil:
		page, err = o.spool.newPage(index == 0)
	case old.holders.Load() > 1:
		page, err = old.clone(index == 0)
	default:
		return old, nil
	}
	if err != nil {
		return nil, err
	}
	if old != nil {
		old.release()
	}
	if o.pages == nil {
		o.pages = map[int64]*spoolPage{}
	}
	o.pages[index] = page
	return page, nil
}

// bytesOf returns where the bytes of a dirty span are. It takes no hold on them.
func (o *overlay) bytesOf(s span) (bytes spooled) {
	for at := s.start; at < s.end; {
		n := min(spoolPageSize-at%spoolPageSize, s.end-at)
		bytes = append(bytes, spoolRange{
			page: o.pages[at/spoolPageSize], offset: at % spoolPageSize, length: n, at: at - s.start,
		})
		at += n
	}
	return bytes
}

// handOver adds the bytes of a dirty span to an upload that has not started.
func (o *overlay) handOver(s span, u *chunkUpload) {
	bytes := o.bytesOf(s)
	bytes.hold()
	o.insert(span{start: s.start, end: s.end, upload: u, at: u.size})
	for _, r := range bytes {
		r.at += u.size
		u.bytes = append(u.bytes, r)
	}
	u.size += s.length()
	for index := s.start / spoolPageSize; index*spoolPageSize < s.end; index++ {
		o.dropIfClean(index)
	}
}

func (o *overlay) dropIfClean(index int64) {
	from, to := o.overlapping(index*spoolPageSize, (index+1)*spoolPageSize)
	if !slices.ContainsFunc(o.spans[from:to], func(s span) bool { return s.upload == nil }) {
		o.pages[index].release()
		delete(o.pages, index)
	}
}

// truncate forgets all that lies beyond size.
func (o *overlay) truncate(size int64) {
	if size < o.end() {
		o.erase(size, o.end())
	}
	for index := range o.pages {
		if index >= size/spoolPageSize {
			o.dropIfClean(index)
		}
	}
}

// dirty returns a copy of the dirty spans.
func (o *overlay) dirty() []span {
	return slices.DeleteFunc(slices.Clone(o.spans), func(s span) bool { return s.upload != nil })
}
