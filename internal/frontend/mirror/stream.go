package mirror

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// interruptLag is how much later than the end of a stream a signal may be seen, though it came first.
const interruptLag = 100 * time.Millisecond

// ErrEmptyStream refuses to empty a file with a stream, whose producer has probably failed.
var ErrEmptyStream = api.Errorf(api.Code_CONFLICT, "", "the input is empty, and the file that it would replace is not")

// Output makes a file of what a command prints, if that succeeds. The command shares standard input and error.
func (p Putter) Output(ctx context.Context, command []string, to string) error {
	if err := p.foresee(ctx, to); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	out, in := io.Pipe()
	producer := exec.CommandContext(ctx, command[0], command[1:]...)
	producer.Stdin, producer.Stdout, producer.Stderr = os.Stdin, in, os.Stderr
	defer cancel()
	if err := producer.Start(); err != nil {
		return err
	}
	// The producer must not outlive a failed put, and this process may end before a cancellation is acted on.
	defer func() { _ = producer.Process.Kill() }()
	context.AfterFunc(ctx, func() { in.CloseWithError(ctx.Err()) })
	go func() {
		err := producer.Wait()
		if err != nil {
			err = fmt.Errorf("%s failed, so nothing was saved: %w", command[0], err)
		}
		in.CloseWithError(err)
	}()
	return p.unlessEmpty(ctx, out, to)
}

// Stream makes a file of all that r holds. It ends with the context even if
// r blocks, as a terminal or a pipe may; that last read is then left behind.
func (p Putter) Stream(ctx context.Context, r io.Reader, to string) error {
	if err := p.foresee(ctx, to); err != nil {
		return err
	}
	stream := interruptible(ctx, r)
	defer stream.Close()
	return p.unlessEmpty(ctx, stream, to)
}

// unlessEmpty puts a stream, or fails with ErrEmptyStream.
func (p Putter) unlessEmpty(ctx context.Context, stream io.Reader, to string) error {
	buffered := bufio.NewReader(stream)
	_, err := buffered.Peek(1)
	if errors.Is(err, io.EOF) && p.Replace && !p.Empty && p.mayHaveBytes(ctx, to) {
		return ErrEmptyStream
	}
	_, err = p.stream(ctx, buffered, to, p.options(Own(api.Kind_FILE)))
	return err
}

// mayHaveBytes reports false only for a path that is known to be absent or empty.
func (p Putter) mayHaveBytes(ctx context.Context, path string) bool {
	usage, err := p.Client.Usage(ctx, path)
	return usage.Bytes > 0 || err != nil && !client.Absent(err)
}

// interruptible returns a copy of r that fails when ctx ends, even if that is just after the end of r.
// Ctrl-C reaches both ends of a pipeline, and the producer's death looks like the end of its output.
func interruptible(ctx context.Context, r io.Reader) io.ReadCloser {
	out, in := io.Pipe()
	stop := context.AfterFunc(ctx, func() { in.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		_, err := io.Copy(in, r)
		if err == nil {
			retry.Sleep(ctx, interruptLag)
			err = ctx.Err()
		}
		in.CloseWithError(err)
	}()
	return out
}
