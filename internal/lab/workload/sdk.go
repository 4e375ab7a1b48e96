package workload

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// Through makes a Client of the SDK's.
func Through(c *client.Client) Client { return sdk{Client: c} }

type sdk struct {
	*client.Client
	unfinished bool
}

func (c sdk) WithUnfinished() Client { return sdk{Client: c.Client, unfinished: true} }

func (c sdk) Write(ctx context.Context, ops ...*api.Op) (uint64, error) { return c.Apply(ctx, ops...) }

func (c sdk) Upload(ctx context.Context, path string, body []byte) (uint64, error) {
	return c.Put(ctx, path, body, client.PutOptions{})
}

func (c sdk) Stat(ctx context.Context, path string) (*api.Entry, uint64, error) {
	info, err := c.Client.Stat(ctx, path)
	return info.Entry, info.Version, err
}

func (c sdk) Read(ctx context.Context, path, at string, length int) ([]byte, uint64, error) {
	view := c.ParseView(at)
	if c.unfinished {
		view = view.WithUnfinished()
	}
	if length == 0 {
		data, info, err := view.ReadFile(ctx, path)
		return data, info.Version, err
	}
	f, err := view.Open(ctx, path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	data := make([]byte, length)
	n, err := f.ReadAt(data, 0)
	if n == length {
		err = nil
	}
	return data[:n], f.Info().Version, err
}

func (c sdk) List(ctx context.Context, path, at string, recursive bool, each func(*api.Entry)) (version uint64, _ error) {
	for page, err := range c.ParseView(at).Pages(ctx, path, client.ListOptions{Recursive: recursive}) {
		if err != nil {
			return 0, err
		}
		if version != 0 && page.Version != version {
			return 0, api.Errorf(api.Code_INTERNAL, path, "one listing mixes versions %d and %d", version, page.Version)
		}
		version = page.Version
		for _, entry := range page.Entries {
			each(entry)
		}
	}
	return version, nil
}
