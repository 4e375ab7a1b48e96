package server

import (
	"cmp"
	"context"
	"regexp"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

// trashPulse is how many items a listing looks at between signs of life. All of them may be filtered out.
const trashPulse = 4096

// queuedBytes is well within the 64 KiB that gRPC takes from a call without waiting for its caller.
const queuedBytes = 32 << 10

// ListTrash implements api.TreeServer.
func (s *Server) ListTrash(req *api.ListTrashRequest, stream api.Tree_ListTrashServer) error {
	dir := cmp.Or(req.GetPath(), "/")
	t, err := s.ready()
	if err != nil {
		return err
	}
	if err := api.CheckPath(dir); err != nil {
		return err
	}
	want, err := trashRange(req)
	if err != nil {
		return err
	}
	ctx := stream.Context()
	if req.GetOnlyExpiry() {
		return t.sendExpiry(ctx, stream)
	}
	state, err := t.replica.Latest(ctx)
	if err == nil && want.To == trash.Newest { // The finish of a removed file adds an item, after its close has returned.
		state, err = t.askHolders(ctx, state, (*leases.Search).Everybody)
	}
	if err != nil {
		return err
	}
	kept := access.From(ctx).NewHolding()
	defer kept.Close()
	send := trashSender(stream, kept, int64(state.TailWeight))
	reader := t.trashReader(ctx)
	if since := req.GetSinceMs(); since > 0 {
		start, err := reader.Cut(state.Trash, since-1)
		if err != nil {
			return err
		}
		if want.From.Before(start.ID) {
			want.From = start.ID
		}
	}
	seen, recaller := 0, t.recaller(ctx, t.log.BlockStore.Source(ctx))
	for item, err := range reader.Scan(state.Trash, want) {
		if err != nil {
			return err
		}
		listed := api.Within(item.Path, dir) || req.GetDisplaced() && wasDisplacedFrom(item.Path, dir)
		if (listed || req.GetHolders() && api.Within(dir, item.Path)) && item.TimeMs >= req.GetSinceMs() {
			item, err = recaller.knownItem(item)
			if err != nil {
				return api.Errorf(api.CodeOf(err), "", "item %s of the trash: %s", item.ID, api.AsError(err).GetDetail())
			}
		}
		if listed && item.TimeMs >= req.GetSinceMs() {
			if err := send(describeTrashed(item)); err != nil {
				return err
			}
		}
		if req.GetHolders() && item.Path != dir && api.Within(dir, item.Path) && item.TimeMs >= req.GetSinceMs() {
			if err := t.sendIfHolder(ctx, item, dir, send); err != nil {
				return err
			}
		}
		seen++
		if seen%trashPulse == 0 {
			if err := send(&api.TrashItem{Id: item.ID.String()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// displacedSuffix is what the committer adds to the path of an item, if another file has taken that.
var displacedSuffix = regexp.MustCompile(`^(\.~\d+~)+$`)

func wasDisplacedFrom(itemPath, path string) bool {
	suffix, found := strings.CutPrefix(itemPath, path)
	return found && displacedSuffix.MatchString(suffix)
}

// sendExpiry tells the time after which no item has expired. The floor alone would not do: it has the time of the oldest
// item that is left, which on a quiet tree may have been removed a moment ago.
func (t *core) sendExpiry(ctx context.Context, stream api.Tree_ListTrashServer) error {
	state, err := t.replica.Latest(ctx)
	if err != nil || state.Trash.Floor.Earlier.Items == 0 {
		return err
	}
	rows := t.log.Catalog(ctx, state)
	kept, err := rows.Retention()
	if err != nil {
		return err
	}
	noted, err := catalog.Settings.Get(rows, catalog.TrashExpiredKey)
	if err != nil {
		return err
	}
	// Earlier releases did not note their expiries. But only the note is right if the trash has been lengthened since.
	due := max(int64(noted.Value.GetValue()), state.TimeMs-cmp.Or(kept.TrashMs, usualRetention().TrashMs))
	return stream.Send(&api.TrashItem{ExpiredMs: min(due, state.Trash.Floor.TimeMs)})
}

// sendIfHolder sends an item from above a path if it took that path with it. A token that may not read the path must
// not learn whether it existed, so there every item counts, and the gate leaves what the token may know of it.
func (t *core) sendIfHolder(ctx context.Context, item trash.Item, path string, send func(*api.TrashItem) error) error {
	holder := describeTrashed(item)
	if !access.From(ctx).MayRead(path) {
		return send(holder)
	}
	if !item.Entry.IsDir() {
		return nil
	}
	found, err := t.reader(ctx).Lookup(item.Entry, path[len(strings.TrimSuffix(item.Path, "/")):])
	switch api.CodeOf(err) {
	case api.Code_OK:
		holder.Held = describe(path, found.Entry)
		return send(holder)
	case api.Code_NOT_FOUND, api.Code_NOT_DIRECTORY:
		return nil
	case api.Code_EXPIRED:
		return api.Errorf(api.Code_UNAVAILABLE, "", "the trash has changed while it was being read")
	default:
		return err
	}
}

// trashSender returns a function that sends an item. Before that may have to wait for the caller, it charges for the tail,
// since the recent items can hold any part of it. So a short listing is never refused, and a long one that resumes always gets further.
func trashSender(stream api.Tree_ListTrashServer, kept *access.Holding, tailWeight int64) func(*api.TrashItem) error {
	keep := sync.OnceValue(func() error { return kept.KeepTail(func(int64) int64 { return tailWeight }) })
	pass, sent := access.From(stream.Context()), 0
	return func(item *api.TrashItem) error {
		if pass.Withholds(item) { // It neither waits for the caller nor gets that further.
			return nil
		}
		if sent < queuedBytes {
			sent += proto.Size(item)
		} else if err := keep(); err != nil {
			return err
		}
		return stream.Send(item)
	}
}

func (t *core) trashReader(ctx context.Context) trash.Reader {
	return trash.NewReader(t.log.BlockStore.Scan(ctx, readTimeout))
}

// trashRange returns the items that come after a listing's cursor.
func trashRange(req *api.ListTrashRequest) (trash.Range, error) {
	want := trash.Range{To: trash.Newest, NewestFirst: req.GetNewestFirst()}
	if req.GetId() != "" {
		want.From = trash.IDOf(req.GetId())
		want.To = want.From.Next()
	}
	after, ok := trash.ParseID(req.GetAfter())
	switch {
	case req.GetAfter() == "":
	case !ok:
		return want, api.Errorf(api.Code_INVALID, "", "the cursor is not the id of an item")
	case want.NewestFirst && after.Before(want.To):
		want.To = after
	case !want.NewestFirst && !after.Before(want.From):
		want.From = after.Next()
	}
	return want, nil
}

func describeTrashed(item trash.Item) *api.TrashItem {
	return &api.TrashItem{
		Id: item.ID.String(), Path: item.Path, Version: item.ID.Version, TimeMs: item.TimeMs,
		Who: item.Who, Origin: item.Origin, Replaced: item.Replaced, Entry: describe(item.Path, item.Entry),
	}
}
