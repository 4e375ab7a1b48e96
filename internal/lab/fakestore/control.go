package fakestore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// controlPath cannot be mistaken for a bucket, whose name has no underscore.
	controlPath    = "/_control/"
	maxControlBody = 1 << 20
)

// Control steers a running Server. Its requests suffer no faults.
type Control struct {
	Address string // a URL, or host:port
}

// Faults returns the faults in force.
func (c Control) Faults(ctx context.Context) (faults Faults, err error) {
	err = c.call(ctx, http.MethodGet, "faults", nil, &faults)
	return faults, err
}

// SetFaults replaces the faults in force, until the Server restarts.
func (c Control) SetFaults(ctx context.Context, faults Faults) error {
	return c.call(ctx, http.MethodPut, "faults", faults, new(Faults))
}

// CutOff makes every request signed with one access key fail, or ends that.
// That includes the URLs which were presigned with it.
func (c Control) CutOff(ctx context.Context, accessKey string, cut bool) error {
	return c.call(ctx, http.MethodPut, "cutoff/"+url.PathEscape(accessKey), cut, new(bool))
}

// Delay adds to the time of every request that is signed with one access key. Zero ends that.
func (c Control) Delay(ctx context.Context, accessKey string, delay time.Duration) error {
	return c.call(ctx, http.MethodPut, "delay/"+url.PathEscape(accessKey), delay, new(time.Duration))
}

// Stats returns the counters since the Server started.
func (c Control) Stats(ctx context.Context) (stats Stats, err error) {
	err = c.call(ctx, http.MethodGet, "stats", nil, &stats)
	return stats, err
}

// Usage returns what the writable bucket truly holds under prefix.
func (c Control) Usage(ctx context.Context, prefix string) (usage Usage, err error) {
	err = c.call(ctx, http.MethodGet, "usage?prefix="+url.QueryEscape(prefix), nil, &usage)
	return usage, err
}

func (c Control) call(ctx context.Context, method, path string, in, out any) error {
	base := c.Address
	if !strings.Contains(base, "://") {
		base = "http://" + base
	}
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, base+controlPath+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true // a kept connection would be dead after the store's restart
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("control the fake store: %w", err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(reply.Body, maxControlBody))
		return fmt.Errorf("control the fake store: %s: %s", reply.Status, bytes.TrimSpace(why))
	}
	return json.NewDecoder(reply.Body).Decode(out)
}

func controlHandler(e *engine) http.Handler {
	mux := http.NewServeMux()
	handle := func(method, path string, answer func(*http.Request) (any, error)) {
		mux.HandleFunc(method+" "+controlPath+path, func(w http.ResponseWriter, r *http.Request) {
			reply, err := answer(r)
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			_ = json.NewEncoder(w).Encode(reply) // fails only if the client has gone
		})
	}
	handle("GET", "faults", func(*http.Request) (any, error) { return e.dice.current(), nil })
	handle("GET", "stats", func(*http.Request) (any, error) { return e.stats(), nil })
	handle("GET", "usage", func(r *http.Request) (any, error) { return e.keys.usage(r.FormValue("prefix")), nil })
	handle("GET", "objects", func(r *http.Request) (any, error) {
		var objects []objstore.Object
		e.keys.each(r.FormValue("prefix"), func(o *object) { objects = append(objects, o.Object) })
		return objects, nil
	})
	handle("POST", "absent", func(r *http.Request) (any, error) {
		keys, err := decodeBody[[]string](r)
		return e.keys.absent(keys), err
	})
	handle("PUT", "hollow", func(r *http.Request) (any, error) {
		keys, err := decodeBody[[]string](r)
		if err != nil {
			return nil, err
		}
		return len(keys), e.addHollow(keys)
	})
	handle("PUT", "faults", func(r *http.Request) (any, error) {
		faults, err := decodeBody[Faults](r)
		if err = cmp.Or(err, faults.validate()); err == nil {
			e.dice.setFaults(faults)
		}
		return faults, err
	})
	handle("PUT", "cutoff/{accessKey}", func(r *http.Request) (any, error) {
		cut, err := decodeBody[bool](r)
		if err == nil {
			e.dice.setCutOff(r.PathValue("accessKey"), cut)
		}
		return cut, err
	})
	handle("PUT", "delay/{accessKey}", func(r *http.Request) (any, error) {
		delay, err := decodeBody[time.Duration](r)
		if err == nil {
			e.dice.setDelay(r.PathValue("accessKey"), delay)
		}
		return delay, err
	})
	return http.MaxBytesHandler(mux, maxControlBody)
}

func decodeBody[T any](r *http.Request) (value T, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&value)
	return value, err
}
