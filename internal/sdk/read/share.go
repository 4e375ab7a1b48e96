package read

// Chunks are checked in whole pieces. If a copy of a range shared the pieces at its ends, they would also hold the bytes
// that lie beside the range in the source, and most readers of the copy would have to fetch them through a server.

import (
	"context"
	"errors"
	"io"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

// Share returns the edits that copy a range of a file to an offset of another, in order.
// They share its chunks, but hold the bytes of any piece that the range cuts.
func (r *Reader) Share(ctx context.Context, from *api.FileRange, to uint64) ([]*api.Edit, error) {
	f, err := r.Open(ctx, &api.Read{Path: from.GetPath(), At: from.GetAt()})
	if err != nil {
		return nil, err
	}
	defer f.Close()
	start, end := int64(from.GetOffset()), int64(from.GetOffset()+from.GetLength())
	first, last, err := f.uncut(ctx, start, end)
	if err != nil {
		return nil, err
	}
	var edits []*api.Edit
	for i, span := range [][2]int64{{start, first}, {first, last}, {last, end}} {
		for at := span[0]; at < span[1]; {
			edit := &api.Edit{Offset: to + uint64(at-start)}
			edits = append(edits, edit)
			if i == 1 {
				shared := &api.FileRange{Path: from.GetPath(), At: from.GetAt(), Offset: uint64(first), Length: uint64(last - first)}
				edit.Content = &api.Edit_File{File: shared}
				break
			}
			data := make([]byte, min(span[1]-at, api.MaxInline))
			if _, err := f.ReadAt(ctx, data, at); err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
			edit.Content = &api.Edit_Data{Data: data}
			at += int64(len(data))
		}
	}
	return edits, nil
}

// uncut narrows a range until none of its pieces reaches the rest of the file. It leaves one beyond the end for a server to refuse.
func (f *File) uncut(ctx context.Context, start, end int64) (first, last int64, _ error) {
	first, last = start, end
	if f.body == nil || end > f.Size() || end-start == f.Size() {
		return first, last, nil
	}
	for _, near := range []int64{start, max(start, end-api.PieceSize)} {
		for at, until := near, min(end, near+api.PieceSize); at < until; {
			parts, err := f.body.locate(ctx, at, until-at)
			if err != nil {
				return 0, 0, err
			}
			for _, part := range parts {
				from, to := int64(part.Offset), int64(part.Offset+part.Size)
				at = max(at, to)
				if part.Get == nil || to <= start || from >= end {
					continue
				}
				grid := from - int64(part.Before) // The part's pieces begin at multiples of their size from here.
				if transfer.IsCut(part.Get) {
					grid -= int64(part.ObjectOffset)
				}
				if cut := (start - grid) % api.PieceSize; start > 0 && cut > 0 {
					first = max(first, min(to, start-cut+api.PieceSize))
				}
				if cut := (end - grid) % api.PieceSize; end < f.Size() && end-cut < to {
					last = min(last, max(from, end-cut))
				}
			}
		}
	}
	first = min(first, end)
	return first, max(first, last), nil
}
