package s3api

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
)

// listAll follows a listing to its end.
func (r *rig) listAll(in s3.ListObjectsV2Input) (all []string) {
	for pages := s3.NewListObjectsV2Paginator(r.Client, &in); pages.HasMorePages(); {
		page := must(pages.NextPage(r.ctx()))
		all = append(all, lines(page.Contents, page.CommonPrefixes)...)
	}
	return all
}

func lines(objects []types.Object, prefixes []types.CommonPrefix) (lines []string) {
	for _, o := range objects {
		lines = append(lines, *o.Key)
	}
	for _, p := range prefixes {
		lines = append(lines, *p.Prefix)
	}
	slices.Sort(lines)
	return lines
}

// modelListing is S3's definition, over a sorted list of all keys.
func modelListing(keys []string, prefix, delimiter, after string) (all []string) {
	for _, key := range keys {
		rest, ok := strings.CutPrefix(key, prefix)
		if i := strings.Index(rest, delimiter); delimiter != "" && i >= 0 {
			key = prefix + rest[:i] + delimiter
		}
		if ok && key > after {
			all = append(all, key)
		}
	}
	return slices.Compact(all)
}

// plant makes a random tree, of names that sort on both sides of "/", and returns its keys.
func plant(t *rapid.T, tx *client.Tx, dir, key string, depth int) (keys []string) {
	names := rapid.StringMatching(`[a!][a\-.0]{0,2}`)
	for _, name := range rapid.SliceOfNDistinct(names, 0, 6, rapid.ID).Draw(t, "names") {
		path, options := api.Join(dir, name), client.MkdirOptions{}
		switch kind := rapid.IntRange(0, min(depth, 1)*3).Draw(t, "kind"); kind {
		case 0:
			tx.Put(path, nil, client.PutOptions{})
			keys = append(keys, key+name)
			continue
		case 1:
			options.Attrs, keys = label{fieldETag: "0"}.attrs(), append(keys, key+name+"/")
		}
		keys = append(keys, plant(t, tx.Mkdir(path, options), path, key+name+"/", depth-1)...)
	}
	return keys
}

func TestListingsMatchAModel(t *testing.T) {
	r, trees := newRig(t), 0
	rapid.Check(t, func(t *rapid.T) {
		trees++
		name := fmt.Sprint("tree", trees)
		tx := r.tree.Begin().Mkdir("/"+name, client.MkdirOptions{})
		keys := plant(t, tx, "/"+name, "", 3)
		must(tx.Commit(r.ctx()))
		slices.Sort(keys)
		text := rapid.Custom(func(t *rapid.T) string {
			key := rapid.SampledFrom(append(keys, "")).Draw(t, "key")
			return key[:rapid.IntRange(0, len(key)).Draw(t, "cut")] + rapid.SampledFrom([]string{"", "", "", "/", ".", "-", "0"}).Draw(t, "end")
		})
		for range 6 {
			prefix, after := text.Draw(t, "prefix"), text.Draw(t, "after")
			delimiter := rapid.SampledFrom([]string{"", "/", "/", "-", "a", "/a", "./"}).Draw(t, "delimiter")
			limit := rapid.SampledFrom([]int32{1, 3, 1000}).Draw(t, "limit")
			got := r.listAll(s3.ListObjectsV2Input{Bucket: &name, Prefix: &prefix, Delimiter: &delimiter, StartAfter: &after, MaxKeys: &limit})
			if want := modelListing(keys, prefix, delimiter, after); !slices.Equal(got, want) {
				t.Fatalf("of %q\ngot  %q\nwant %q", keys, got, want)
			}
		}
	})
}

func TestADirectoryWaitsForItsTurnAcrossBatches(t *testing.T) {
	r := newRig(t)
	tx, want := r.tree.Begin().Put("/runs/a/file", nil, client.PutOptions{Parents: true}), []string{}
	for i := range 2*batch + 10 {
		want = append(want, fmt.Sprintf("a-%05d", i))
		tx.Put("/runs/"+want[i], nil, client.PutOptions{})
	}
	must(tx.Put("/runs/a.", nil, client.PutOptions{}).Commit(r.ctx()))
	r.expect("all", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: bucket})[2*batch:]), fmt.Sprint(append(want[2*batch:], "a.", "a/file")))
	r.expect("rolled up", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: bucket, Delimiter: new("-")})), "[a- a. a/file]")
}

func TestAListingLeavesOutWhatATaskHasYetToPublish(t *testing.T) {
	r, parents := newRig(t), client.PutOptions{Parents: true}
	must(r.tree.Begin().Put("/runs/42/in", nil, parents).Put("/runs/42/"+api.StageName(1)+"/out", nil, parents).Commit(r.ctx()))
	r.expect("all", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: bucket})), "[42/in]")
	r.expect("one level", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("42/"), Delimiter: new("/")})), "[42/in]")
}

func TestEveryPageIsFromTheFirstPagesVersion(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"a/1", "a/2", "b/3"} {
		must(r.put(key, ""))
	}
	one := new(int32(1))
	first := must(r.ListObjects(r.ctx(), &s3.ListObjectsInput{Bucket: bucket, MaxKeys: one}))
	second := must(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: one}))
	versions := must(r.ListObjectVersions(r.ctx(), &s3.ListObjectVersionsInput{Bucket: bucket, MaxKeys: one}))
	must(r.tree.Move(r.ctx(), "/runs/a", "/runs/c", client.MoveOptions{}))

	r = r.another()
	rest := must(r.ListObjects(r.ctx(), &s3.ListObjectsInput{Bucket: bucket, Marker: first.NextMarker}))
	r.expect("by marker", fmt.Sprint(lines(rest.Contents, nil)), "[a/2 b/3]")
	r.expect("by token", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: bucket, ContinuationToken: second.NextContinuationToken})), "[a/2 b/3]")
	more := must(r.ListObjectVersions(r.ctx(), &s3.ListObjectVersionsInput{Bucket: bucket, KeyMarker: versions.NextKeyMarker, VersionIdMarker: versions.NextVersionIdMarker}))
	r.expect("by version marker", *more.Versions[0].Key, "a/2")
	r.expect("afresh", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: bucket, StartAfter: new("a/1")})), "[b/3 c/1 c/2]")
	r.expect("a bad token", code(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, ContinuationToken: new("a/1")})), "InvalidArgument")
}

func TestAListingWhoseVersionHasExpiredFails(t *testing.T) {
	r := newRig(t, func(_ int, cfg *server.NodeConfig) { cfg.History = 2 * time.Second })
	must(r.tree.Begin().Put("/runs/a", nil, client.PutOptions{}).Put("/runs/b", nil, client.PutOptions{}).Commit(r.ctx()))
	in := &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: new(int32(1))}
	in.ContinuationToken = must(r.ListObjectsV2(r.ctx(), in)).NextContinuationToken
	stale := must(parseToken(*in.ContinuationToken))
	for r.cluster.Status(0).GetHorizon() <= stale.version {
		must(r.put("c", ""))
	}
	r.expect("the next page", code(r.ListObjectsV2(r.ctx(), in)), "ExpiredToken")
	r.expect("a version id", r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: new("a"), VersionId: new(fmt.Sprint(stale.version))}), "NoSuchVersion")
}

func TestWhatIsOutsideADirectorysNameIsRefusedForGood(t *testing.T) {
	r := newRig(t)
	must(r.put("42/f", "kept"))
	must(r.put("43/f", "outside"))
	must(r.tree.NameDirectory(r.ctx(), "paper", "/runs/42", 0))
	named := new("runs" + atVersion + "paper")
	r.expect("inside", r.fetch(&s3.GetObjectInput{Bucket: named, Key: new("42/f")}), "kept")
	r.expect("a listing inside", fmt.Sprint(r.listAll(s3.ListObjectsV2Input{Bucket: named, Prefix: new("42/")})), "[42/f]")
	r.expect("outside", code(r.GetObject(r.ctx(), &s3.GetObjectInput{Bucket: named, Key: new("43/f")})), "AccessDenied")
	r.expect("a listing above", code(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: named})), "AccessDenied")
	_, err := r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: named, Prefix: new("42")})
	if !strings.Contains(fmt.Sprint(err), "slash") {
		t.Errorf("the refusal of the directory's bare name does not say what it lacks: %v", err)
	}
}
