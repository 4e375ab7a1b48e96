package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"
)

const endpointProgram = "coppice-s3"

// EndpointReady matches what an S3 endpoint says once it serves, and captures its URL.
var EndpointReady = regexp.MustCompile(`serving S3 at (\S+)\n?`)

var mountReady = regexp.MustCompile(`mounted on`)

// FindEndpointProgram looks for coppice-s3 beside another program, and then on the PATH.
func FindEndpointProgram(beside string) (string, error) {
	program, err := exec.LookPath(filepath.Join(filepath.Dir(beside), endpointProgram))
	if err != nil {
		return exec.LookPath(endpointProgram)
	}
	return program, nil
}

// StartMount makes dir and starts p, which mounts the tree there. It returns once the mount is ready.
func StartMount(ctx context.Context, p *Process, dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	_, err := p.AwaitLog(ctx, mountReady)
	if err != nil {
		p.Stop()
	}
	return err
}

// AwaitLog waits until the end of the log matches, and returns the last group of the match.
func (p *Process) AwaitLog(ctx context.Context, pattern *regexp.Regexp) (string, error) {
	for {
		if match := pattern.FindStringSubmatch(p.LogTail()); match != nil {
			return match[len(match)-1], nil
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-p.Exited():
			return "", fmt.Errorf("%s ended: %s", p.Name, p.LogTail())
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}
