package clustertest

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// tappedStore shows itself each body that the store sends.
type tappedStore func([]byte)

func (tap tappedStore) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	tap(data)
	response.Body = io.NopCloser(bytes.NewReader(data))
	return response, err
}

// dialGuest returns a client that may read only /pub, and shows tap all the bytes of chunks that it is sent.
func dialGuest(t *testing.T, cluster *servertest.Cluster, tap func([]byte)) *client.Client {
	root := cluster.Client()
	must(t)(root.Mkdir(t.Context(), "/pub", client.MkdirOptions{}))
	rights := admin.TokenOptions{Grants: []*admin.Grant{{Path: "/pub", Read: true}}}
	credential, err := admin.Of(root).CreateToken(t.Context(), "guest", rights)
	ok(t, err)
	return dialWith(t, cluster, func(config *client.Config) {
		config.Token = credential.Bearer()
		config.HTTPClient = &http.Client{Transport: tappedStore(tap)}
		tapCopies(config, func(message any) {
			if frame, isFrame := message.(*api.CopyFrame); isFrame {
				tap(frame.GetData())
			}
		})
	})
}

func truncation(path string, size uint64) *api.Patch {
	return &api.Patch{Path: path, Edits: []*api.Edit{{Content: &api.Edit_Size{Size: size}}}}
}

func TestAReaderIsSentNoBytesFromBesideItsFile(t *testing.T) {
	const piece = api.PieceSize
	for store, cluster := range map[string]*servertest.Cluster{
		"calm": servertest.Start(t, 1, servertest.WithKeys(t)), "hiding": startHiding(t, 3),
	} {
		root, ctx := cluster.Client(), within(t, 3*time.Minute)
		guest := dialGuest(t, cluster, func(data []byte) {
			if bytes.Contains(data, []byte("SSSSSSSS")) {
				t.Errorf("%s store: the guest was sent secret bytes", store)
			}
		})
		// Of a source of some size, only the bytes from start up to end are public.
		for name, c := range map[string]struct {
			how              string
			size, start, end uint64
		}{
			"tail":         {"truncate", 5 * piece, 0, 3*piece + 7},
			"last piece":   {"truncate", 2*piece + 100, 0, 2*piece + 50},
			"whole pieces": {"truncate", 5*piece + 1, 0, 2 * piece},
			"second chunk": {"truncate", chunkSize + 3*piece, 0, chunkSize + 9},
			"both ends":    {"overwrite", 6 * piece, 100, 6*piece - 100},
			"long range":   {"range", 7 * piece, piece + 1, 6*piece - 1},
			"two pieces":   {"range", 8 * piece, piece + 10, 3*piece - 10},
			"to the end":   {"range", 3*piece + 30, 3*piece + 10, 3*piece + 30},
		} {
			data := bytes.Repeat([]byte("S"), int(c.size))
			public := random(int(c.end - c.start))
			copy(data[c.start:], public)
			source, target := "/"+name, "/pub/"+name
			must(t)(root.Put(ctx, source, data, client.PutOptions{}))
			tx := root.Begin()
			switch c.how {
			case "truncate":
				tx.Patch(truncation(source, c.end)).Copy(source, target, client.CopyOptions{})
			case "overwrite":
				blank := &api.Edit_Data{Data: make([]byte, c.start)}
				tx.Patch(&api.Patch{Path: source, Edits: []*api.Edit{{Content: blank}, {Offset: c.end, Content: blank}}})
				tx.Move(source, target, client.MoveOptions{})
				public = slices.Concat(blank.Data, public, blank.Data)
			case "range":
				excerpt := &api.Edit_File{File: &api.FileRange{Path: source, Offset: c.start, Length: c.end - c.start}}
				tx.Patch(&api.Patch{Path: target, Create: true, Edits: []*api.Edit{{Content: excerpt}}})
			}
			must(t)(tx.Commit(ctx))
			got, _, err := guest.ReadFile(ctx, target)
			if err != nil || !bytes.Equal(got, public) {
				t.Errorf("%s store: %s has other bytes: %v", store, target, err)
			}
		}
	}
}

func TestDamageInACutPieceFailsOnlyTheReadsOfIt(t *testing.T) {
	const size = 20*api.PieceSize + 10
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	root, guest := cluster.Client(), dialGuest(t, cluster, func([]byte) {})
	must(t)(root.Put(ctx, "/pub/f", random(size+10), client.PutOptions{}))
	must(t)(root.Begin().Patch(truncation("/pub/f", size)).Commit(ctx))
	bucket := fakestoretest.Open(t, cluster.Store.Config)
	for object, err := range bucket.List(ctx, "data/", "") {
		ok(t, err)
		data, err := bucket.Get(ctx, object.Key, objstore.Range{})
		ok(t, err)
		data[size-1]++
		ok(t, bucket.Put(ctx, object.Key, data))
	}
	f, err := guest.Open(ctx, "/pub/f")
	ok(t, err)
	defer f.Close()
	ok(t, second(f.ReadAt(make([]byte, 5), 0)))
	wantCode(t, second(f.ReadAt(make([]byte, 5), size-5)), client.ErrCorrupt)
}
