package workload

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

// liar is the model, but for the calls that it has a lie for.
type liar struct {
	*model
	write func(ctx context.Context, op *api.Op) (uint64, error) // a transaction of one operation
	stat  func(path string) (*api.Entry, uint64, error)
	read  func(data []byte) []byte
	list  func(e *api.Entry, each func(*api.Entry))

	untold atomic.Bool // The lie needs a race, which has not come about yet.
}

func (l *liar) Write(ctx context.Context, ops ...*api.Op) (uint64, error) {
	if l.write == nil || len(ops) > 1 {
		return l.model.Write(ctx, ops...)
	}
	return l.write(ctx, ops[0])
}

func (l *liar) Stat(ctx context.Context, path string) (*api.Entry, uint64, error) {
	if l.stat == nil || strings.Count(path, "/") == 1 {
		return l.model.Stat(ctx, path)
	}
	return l.stat(path)
}

func (l *liar) Read(ctx context.Context, path, at string, length int) ([]byte, uint64, error) {
	data, version, err := l.model.Read(ctx, path, at, length)
	if l.read != nil && len(data) > 0 {
		data = l.read(slices.Clone(data))
	}
	return data, version, err
}

func (l *liar) List(ctx context.Context, path, at string, recursive bool, each func(*api.Entry)) (uint64, error) {
	if l.list == nil {
		return l.model.List(ctx, path, at, recursive, each)
	}
	return l.model.List(ctx, path, at, recursive, func(e *api.Entry) { l.list(e, each) })
}

// once is true the nth time that it is given true.
func once(n int64) func(bool) bool {
	var count atomic.Int64
	return func(counts bool) bool { return counts && count.Add(1) == n }
}

// behind answers from an old version. If it owns up, it says which.
func behind(m *model, versions uint64, ownsUp func(bool) bool) func(string) (*api.Entry, uint64, error) {
	return func(path string) (*api.Entry, uint64, error) {
		if ownsUp != nil && !ownsUp(true) {
			return m.Stat(context.Background(), path)
		}
		n, version, err := m.look(path, "", versions)
		if ownsUp == nil {
			version += versions
		}
		if err != nil {
			return nil, version, err
		}
		return n.entry(""), version, nil
	}
}

var lies = []struct {
	name      string
	workloads []string
	finding   string // a part of it
	lie       func(l *liar, m *model)
}{
	{"one write is acknowledged and lost", []string{"lab", "bigdir", "cold", "scattered", "churn"}, "lost", func(l *liar, m *model) {
		now := once(300)
		l.write = func(ctx context.Context, op *api.Op) (uint64, error) {
			if now(op.GetPut() != nil) {
				return m.Write(ctx)
			}
			return m.Write(ctx, op)
		}
	}},
	{"one write is applied twice", Names, "got", func(l *liar, m *model) {
		now := once(20)
		l.write = func(ctx context.Context, op *api.Op) (uint64, error) {
			if now(op.GetPut() != nil || op.GetMove() != nil) {
				_, _ = m.Write(ctx, op)
			}
			return m.Write(ctx, op)
		}
	}},
	{"a rename leaves its source behind", []string{"lab", "moves"}, "", func(l *liar, m *model) {
		l.write = func(ctx context.Context, op *api.Op) (uint64, error) {
			if mv := op.GetMove(); mv != nil {
				op = &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: mv.From, To: mv.To}}}
			}
			return m.Write(ctx, op)
		}
	}},
	{"a refused write takes effect", []string{"bigdir"}, "already exists", func(l *liar, m *model) {
		now := once(20)
		l.write = func(ctx context.Context, op *api.Op) (uint64, error) {
			if version, err := m.Write(ctx, op); !now(true) {
				return version, err
			}
			return 0, api.Code_UNAVAILABLE
		}
	}},
	{"a delete ignores its guard", []string{"lab"}, "swallowed", func(l *liar, m *model) {
		l.untold.Store(true) // It is a lie only if a write comes between a look and its delete.
		l.write = func(ctx context.Context, op *api.Op) (uint64, error) {
			version, err := m.Write(ctx, op)
			if op.GetRemove() == nil || !errors.Is(err, api.Code_CONFLICT) {
				return version, err
			}
			version, err = m.Write(ctx, &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: op.GetRemove().GetPath(), Force: true}}})
			l.untold.Store(false)
			return version, err
		}
	}},
	{"a delete is acknowledged and lost", []string{"lab"}, "moved or deleted", func(l *liar, m *model) {
		l.write = func(ctx context.Context, op *api.Op) (uint64, error) {
			if op.GetRemove().GetForce() {
				return m.Write(ctx)
			}
			return m.Write(ctx, op)
		}
	}},
	{"one read is stale", []string{"lab", "cold"}, "stale", func(l *liar, m *model) {
		l.stat = behind(m, 4, once(200))
	}},
	{"reads are stale and claim not to be", []string{"lab", "churn"}, "lost", func(l *liar, m *model) {
		l.stat = behind(m, 4, nil)
	}},
	{"one bit is flipped", Names, "not those written", func(l *liar, _ *model) {
		now := once(10)
		l.read = func(data []byte) []byte {
			if now(true) {
				data[len(data)-1] ^= 1
			}
			return data
		}
	}},
	{"one entry is listed twice", Names, "duplicated", func(l *liar, _ *model) {
		now := once(20)
		l.list = func(e *api.Entry, each func(*api.Entry)) {
			if each(e); now(e.Kind == api.Kind_FILE) {
				each(e)
			}
		}
	}},
	{"one total is off", Names, "totals", func(l *liar, _ *model) {
		now := once(12)
		l.list = func(e *api.Entry, each func(*api.Entry)) {
			if now(e.Kind == api.Kind_DIRECTORY) {
				e.Size++
			}
			each(e)
		}
	}},
}

func TestLiesAreCaught(t *testing.T) {
	for _, c := range lies {
		for _, name := range c.workloads {
			t.Run(c.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				// The first trial in which the lie is told must catch it.
				var r trial
				for range 20 {
					l := new(liar)
					r = try(t, name, 6*time.Second, func(m *model) Client {
						l.model = m
						c.lie(l, m)
						return l
					})
					if !l.untold.Load() {
						break
					}
				}
				if !slices.ContainsFunc(r.examples, func(e string) bool { return strings.Contains(e, c.finding) }) {
					t.Errorf("no finding says %q: %q", c.finding, r.examples)
				}
			})
		}
	}
}

// Writes that end as unknown, whether or not they took effect, are late and never wrong.
func TestUnknownOutcomesAreNotWrong(t *testing.T) {
	for _, name := range Names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var count atomic.Int64
			r := try(t, name, 10*time.Second, func(m *model) Client {
				return &liar{model: m, write: func(ctx context.Context, op *api.Op) (uint64, error) {
					switch count.Add(1) % 20 {
					case 0:
						return 0, api.Code_OVERLOADED
					case 7:
						_, _ = m.Write(ctx, op)
						return 0, api.Code_UNKNOWN
					case 14:
						return 0, api.Code_UNKNOWN
					}
					return m.Write(ctx, op)
				}}
			})
			if r.wrong > 0 || r.Failed == 0 || r.Late < r.Failed {
				t.Errorf("%d failed, %d late and %d wrong:\n%s", r.Failed, r.Late, r.wrong, strings.Join(r.examples, "\n"))
			}
		})
	}
}
