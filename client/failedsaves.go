package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

const (
	// maxReported bounds each name in a report, which is only for people.
	maxReported   = 700
	reportTimeout = 5 * time.Second
)

// FailedSaves describes what [Writer.Keep] has left in a local directory.
func FailedSaves(dir string) (*api.FailedSaves, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	machine, _ := os.Hostname() // It is only for people.
	report := &api.FailedSaves{Machine: reported(machine), Directory: reported(dir), TimeMs: time.Now().UnixMilli()}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		name, isRecord := strings.CutSuffix(entry.Name(), RecordSuffix)
		if !isRecord {
			continue
		}
		report.Count++
		if len(report.Examples) < api.MaxFailedSaveExamples {
			var record keptRecord
			encoded, _ := os.ReadFile(filepath.Join(dir, entry.Name()))
			_ = json.NewDecoder(bytes.NewReader(encoded)).Decode(&record) // One that cannot be read is reported without its path.
			report.Examples = append(report.Examples, &api.FailedSave{File: reported(name), Path: reported(string(record.Path))})
		}
	}
	return report, nil
}

func reported(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxReported)], "?")
}

// ReportFailedSaves has the servers show a report to administrators, in their status. It fails only if none took it.
// Servers forget reports when they restart, so repeat it while its Count is not 0, and once more when it is.
func (c *Client) ReportFailedSaves(ctx context.Context, report *api.FailedSaves) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	config := c.config
	errs := make([]error, len(config.Servers)+1)
	var group sync.WaitGroup
	for i, address := range config.Servers {
		group.Go(func() {
			_, errs[i] = unaryAt(ctx, config, address, api.NewAdminClient, api.AdminClient.ReportFailedSaves, report)
		})
	}
	// The client may have moved on to a server that it discovered.
	_, errs[len(config.Servers)] = conn.Unary(ctx, c.conn, api.NewAdminClient, api.AdminClient.ReportFailedSaves, report)
	group.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return errs[0]
}

// DropKept discards for good what [Writer.Keep] left in a local file.
func DropKept(name string) error {
	kept, err := openKept(name)
	if err != nil {
		return err
	}
	return kept.remove()
}
