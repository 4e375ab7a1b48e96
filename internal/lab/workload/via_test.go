package workload

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// modelFrontend is a mount or an S3 endpoint in front of the model. It tells its lie now and then.
type modelFrontend struct {
	model *model
	via   Via
	lie   string
	calls atomic.Int64
}

func (f *modelFrontend) lies(how string) bool { return f.lie == how && f.calls.Add(1)%50 == 0 }

func (f *modelFrontend) write(ctx context.Context, ops ...*api.Op) error {
	_, err := f.model.Write(ctx, ops...)
	return err
}

func (f *modelFrontend) Mkdir(ctx context.Context, path string) error {
	if f.via == ViaS3 {
		return f.write(ctx, mkdirAll(path))
	}
	parent := &api.Guard{Path: path[:strings.LastIndexByte(path, '/')], Seen: 1 << 40}
	return f.write(ctx, &api.Op{Op: &api.Op_Guard{Guard: parent}}, mkdirAll(path))
}

func (f *modelFrontend) Create(ctx context.Context, path string, body []byte) error {
	if f.lies("drops a file") {
		return nil
	}
	if f.lies("saves no bytes") {
		body = []byte{}
	}
	put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Content: &api.Put_Data{Data: body}}}}
	if f.via == ViaS3 {
		return f.write(ctx, mkdirAll(path[:strings.LastIndexByte(path, '/')]), put)
	}
	return f.write(ctx, put)
}

func (f *modelFrontend) Rename(ctx context.Context, from, to string) error {
	if f.lies("skips a rename") {
		return nil
	}
	return f.write(ctx, move(from, to))
}

func (f *modelFrontend) Stat(ctx context.Context, path string) (*api.Entry, error) {
	if strings.Contains(path, "/runs/") && f.lies("misses a new file") {
		return nil, api.Errorf(api.Code_NOT_FOUND, path, "")
	}
	entry, _, err := f.model.Stat(ctx, path)
	return entry, err
}

func (f *modelFrontend) Read(ctx context.Context, path string) ([]byte, error) {
	data, _, err := f.model.Read(ctx, path, "", 0)
	return data, err
}

func TestAnswersWithoutVersionsAreChecked(t *testing.T) {
	for _, f := range []*modelFrontend{
		{via: ViaMount}, {via: ViaS3},
		{via: ViaMount, lie: "drops a file"}, {via: ViaS3, lie: "drops a file"},
		{via: ViaMount, lie: "saves no bytes"}, {via: ViaMount, lie: "skips a rename"}, {via: ViaMount, lie: "misses a new file"},
	} {
		t.Run(string(f.via)+" "+f.lie, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const workers = 61
				f.model = newModel()
				w, err := New("lab", Config{Seed: 7, Workers: workers, Via: f.via, Entries: 300, LargeRun: 300})
				if err != nil {
					t.Fatal(err)
				}
				if err := w.Prepare(t.Context(), f.model); err != nil {
					t.Fatal(err)
				}
				result, _ := drive(t.Context(), w, f.model, workers, 20*time.Second, func(i int) load.Worker { return w.FrontendWorker(i, f) })
				if _, err := w.Audit(t.Context(), f.model); err != nil {
					t.Fatal(err)
				}
				wrong, examples := w.Wrong()
				if (wrong > 0) != (f.lie != "") || result.Creates < 1000 {
					t.Errorf("%d files were created, and %d answers were wrong:\n%s", result.Creates, wrong, strings.Join(examples, "\n"))
				}
			})
		})
	}
}

func TestWhatAListingMayShowOfACreateThatFailed(t *testing.T) {
	notFound := api.Errorf(api.Code_NOT_FOUND, "", "")
	for _, c := range []struct {
		name              string
		err               error
		unfinished, wrong bool
	}{
		{"the close failed, and it is unfinished", errors.Join(notFound, ErrRemovedOpen), true, false},
		{"the close failed, and it is whole", errors.Join(notFound, ErrRemovedOpen), false, true},
		{"the open failed", notFound, true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			made := newTask(&run{project: &project{via: ViaMount}}, 0)
			made.made.set(moment())
			made.files[0].created.set(unversionedAnswer("", 1, c.err).event())
			l := runListing{checker: &checker{}, asked: moment(), task: made, shown: map[*task]*shown{made: {task: true}}}
			name := made.path("", 0, made.drafted(0))[1:]
			l.visitFile(&api.Entry{Name: name, Kind: api.Kind_FILE, Size: made.body(0).size(), Unfinished: c.unfinished})
			l.compare(made, view{asked: l.asked})
			if (len(l.examples) > 0) != c.wrong {
				t.Errorf("the wrong answers are %q", l.examples)
			}
		})
	}
}
