package s3api

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
)

// maxDeletes is S3's limit on a batch. Its keys are sent together, and so share a commit or two.
const maxDeletes = 1000

func (c *call) deleteObject(ctx context.Context, in *s3.DeleteObjectInput) error {
	version := protocol.GetPtrFromString(aws.ToString(in.VersionId)) // The gateway gives an empty one for none.
	p, err := c.remove(ctx, *in.Bucket, types.ObjectIdentifier{
		Key: in.Key, VersionId: version, ETag: in.IfMatch, Size: in.IfMatchSize, LastModifiedTime: in.IfMatchLastModifiedTime,
	})
	if err == nil {
		c.prune(ctx, p.home())
	}
	return err
}

// deleteObjects has its own answer, since that repeats the keys, and can be five times as long as the request.
func (c *call) deleteObjects(ctx context.Context, in *s3.DeleteObjectsInput) error {
	objects := in.Delete.Objects
	var options struct{ Quiet bool } // The gateway passes it over.
	body := c.http.Request.Body()
	if len(objects) > maxDeletes || !wellKnown(body, "Delete") || xml.Unmarshal(body, &options) != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	places, failures := make([]place, len(objects)), make([]error, len(objects))
	together(len(objects), func(i int) { places[i], failures[i] = c.remove(ctx, *in.Bucket, objects[i]) })

	var out s3response.DeleteResult
	homes := map[place]bool{}
	for i, id := range objects {
		switch failure := translate(failures[i]); failure {
		case nil:
			out.Deleted, homes[places[i].home()] = append(out.Deleted, types.DeletedObject{Key: id.Key, VersionId: id.VersionId}), true
		case errNoSuchBucket:
			return failure
		default:
			out.Error = append(out.Error, s3err.ObjectDeleteError(id.Key, id.VersionId, failure))
		}
	}
	dirs := slices.Collect(maps.Keys(homes))
	together(len(dirs), func(i int) { c.prune(ctx, dirs[i]) })
	if options.Quiet {
		out.Deleted = nil
	}
	c.answer = out
	return nil
}

func together(n int, do func(i int)) {
	var group sync.WaitGroup
	for i := range n {
		group.Go(func() { do(i) })
	}
	group.Wait()
}

// remove sends one object to the trash. It never removes what is beneath a folder, nor what has been moved to a key
// since that was listed. So a delete by prefix cannot take a file that was moved in meanwhile.
func (c *call) remove(ctx context.Context, bucket string, id types.ObjectIdentifier) (place, error) {
	p, err := address{bucket, aws.ToString(id.Key), aws.ToString(id.VersionId)}.live()
	if err != nil {
		return p, err
	}
	if aws.ToString(id.Key) == "" {
		return p, invalid("A key cannot be empty.")
	}
	if id.VersionId != nil && *id.VersionId == "" {
		return p, errEmptyVersion
	}
	when := protocol.ObjectDeletePreconditions{IfMatchSize: id.Size, IfMatchLastModTime: id.LastModifiedTime}
	if id.ETag != nil && *id.ETag != "*" {
		when.IfMatch = new(strings.Trim(*id.ETag, `"`)) // An empty one matches nothing.
	}
	outright := true // An empty folder is removed, which even a full store takes.
	var removal *sweep.Removal
	var last sight
	plan := func(s sight, tx *client.Tx) (err error) {
		removal, last = nil, s
		o, ok := s.object()
		if !ok {
			return nil
		}
		if when != (protocol.ObjectDeletePreconditions{}) {
			tx.IfUnchanged(p.path, s.seen)
		}
		switch {
		case !p.folder && when.IfMatch != nil: // The caller has said which file it means.
			tx.Remove(p.path, client.RemoveOptions{Only: api.Kind_FILE})
		case !p.folder:
			if removal, err = c.prepareRemoval(ctx, s); err != nil {
				return err
			}
			tx.Add(&api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: p.path, Only: api.Kind_FILE, Look: removal.Look}}})
			if note := removal.Note(); note != nil {
				tx.Add(note.Op())
			}
		case outright && o.Files+o.Directories == 0 && o.Quota == nil:
			tx.IfUnchanged(p.path, s.seen).Remove(p.path, client.RemoveOptions{Only: api.Kind_DIRECTORY})
		default:
			tx.IfSame(p.path, s.seen).Update(p.path, client.Metadata{Attrs: map[string][]byte{labelAttr: nil, impliedAttr: {1}}})
		}
		return protocol.EvaluateObjectDeletePreconditions(o.etag, o.modified(), o.size(), when)
	}
	version, err := c.change(ctx, p, plan)
	if p.folder && errors.Is(err, client.ErrDenied) { // It may be the directory that the caller was granted.
		outright = false
		version, err = c.change(ctx, p, plan)
	}
	if removal == nil || last.last().GetWriter() != nil && errors.Is(err, client.ErrBusy) { // Its writer has kept it, and no guard.
		return p, err
	}
	removal.Done(version, err)
	if !errors.Is(err, client.ErrBusy) {
		return p, err
	}
	if note := removal.NoteOfRefusal(last.seen, version); note != nil { // The client may try again at another endpoint.
		err = cmp.Or(c.commitNote(ctx, note), err)
	}
	return p, err
}

// home returns the directory that may be empty once the object is gone.
func (p place) home() place {
	if p.folder {
		return place{path: p.path}
	}
	return place{path: path.Dir(p.path)}
}

// prune removes a directory, and those above it, as far as they hold nothing, and have
// no more to them than a key had implied. It follows the delete, since deletes that
// run side by side each see the others' files. Listings do not show empty
// directories, so a failure leaves only clutter.
func (c *call) prune(ctx context.Context, dir place) {
	most := maxKey
	for range maxTries {
		s, err := c.look(ctx, dir)
		if err != nil {
			return
		}
		dead := c.deadEnd(ctx, s)
		if dead = dead[:min(len(dead), most)]; len(dead) == 0 {
			return
		}
		tx := c.client.Begin().IfUnchanged(dead[len(dead)-1], s.seen)
		for _, path := range dead {
			tx.Remove(path, client.RemoveOptions{Only: api.Kind_DIRECTORY, SkipTrash: true})
		}
		// Look again after a success too: a sibling may have gone at the same time.
		if _, err := tx.Commit(ctx); errors.Is(err, client.ErrDenied) {
			most = len(dead) - 1 // the highest may be the one that the caller was granted
		} else if err != nil && !overtaken(err) {
			return
		}
	}
}

// deadEnd returns the steps that can be pruned, the deepest first.
func (c *call) deadEnd(ctx context.Context, s sight) (dead []string) {
	steps := s.steps()
	for i := len(steps) - 1; i > 0; i-- {
		dir := s.trail[i]
		if client.Absent(dir.Err) {
			continue
		}
		if !dir.IsDir() || dir.Files+dir.Directories > uint64(len(dead)) || !c.isOnlyImplied(ctx, dir, s.trail[i-1]) {
			break
		}
		dead = append(dead, steps[i])
	}
	return dead
}
