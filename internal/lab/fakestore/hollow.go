package fakestore

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hollow is the body of an object that has no bytes, and that no medium holds.
var hollow body = readerBody{bytes.NewReader(nil)}

// AddHollow puts empty objects in the writable bucket, at most some thousands at a time. They are hidden, listed
// and deleted as any others are, but do not survive the Server. They stand in for uploads too many to make.
func (c Control) AddHollow(ctx context.Context, keys []string) error {
	return c.call(ctx, http.MethodPut, "hollow", keys, new(int))
}

// Absent returns those of some keys that the writable bucket truly lacks.
func (c Control) Absent(ctx context.Context, keys []string) (absent []string, err error) {
	err = c.call(ctx, http.MethodPost, "absent", keys, &absent)
	return absent, err
}

// Objects returns what the writable bucket truly holds under prefix.
func (c Control) Objects(ctx context.Context, prefix string) (objects []objstore.Object, err error) {
	err = c.call(ctx, http.MethodGet, "objects?prefix="+url.QueryEscape(prefix), nil, &objects)
	return objects, err
}

func (e *engine) addHollow(keys []string) error {
	for _, key := range keys {
		o := &object{objstore.Object{Key: key, Modified: time.Now()}, hollow}
		if err := e.apply(key, o); err != nil {
			return err
		}
	}
	return nil
}

func (k *keyspace) absent(keys []string) (absent []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range keys {
		if h, ok := k.histories.Get(&history{key: key}); !ok || h.newest().object == nil {
			absent = append(absent, key)
		}
	}
	return absent
}

// each visits what the store truly holds under prefix. It lets requests in between pages, since there may be millions.
func (k *keyspace) each(prefix string, visit func(*object)) {
	for from, more := prefix, true; more; {
		more = false
		left := maxPage
		k.mu.Lock()
		k.histories.AscendGreaterOrEqual(&history{key: from}, func(h *history) bool {
			if !strings.HasPrefix(h.key, prefix) {
				return false
			}
			if left == 0 {
				from = h.key
				more = true
				return false
			}
			left--
			if o := h.newest().object; o != nil {
				visit(o)
			}
			return true
		})
		k.mu.Unlock()
	}
}
