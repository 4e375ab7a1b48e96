// Package objects is the load that the fault tests put on S3 endpoints: races
// between S3 clients, who send each request to any endpoint, and an analyst
// with the SDK.
//
// S3 tells no versions, so there is no history to replay. Each race checks its
// own promise instead, against the tree as the SDK reads it afterwards.
package objects

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// AccessKey is also the secret that the endpoints must accept.
const AccessKey = "torture"

// Load runs the races.
type Load struct {
	// Endpoint returns the URL of one of them, which may be down.
	Endpoint func() string
	Client   *client.Client
	Seed     uint64
	Report   func(violation string)

	Checked   atomic.Uint64 // races that kept their promise
	Undecided atomic.Uint64 // that a fault left with nothing to check
}

// errUndecided ends a race that a fault cut short.
var errUndecided = errors.New("undecided")

// race is one play, under a prefix of its own.
type race struct {
	*Load
	s3     *s3.Client
	bucket *string
	prefix string
}

// Run plays each kind of race again and again until stop is closed, and returns when all have been checked.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) {
	c := s3.New(s3.Options{
		Region: "us-east-1", UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider(AccessKey, AccessKey, ""),
		Retryer:                    aws.NopRetryer{}, // a second attempt would hide what became of the first
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	var tracks sync.WaitGroup
	for name, play := range map[string]func(*race, context.Context) error{
		"appends": (*race).appends, "listing": (*race).listing, "purge": (*race).purge, "upload": (*race).upload,
	} {
		tracks.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				select {
				case <-stop:
					return
				default:
					l.judge(ctx, &race{l, c, new(fmt.Sprint("objects-", l.Seed)), fmt.Sprintf("%s/%d/", name, n)}, play)
				}
			}
		})
	}
	tracks.Wait()
}

func (l *Load) judge(ctx context.Context, r *race, play func(*race, context.Context) error) {
	err := insist(ctx, func() error {
		_, err := l.Client.Mkdir(ctx, "/"+*r.bucket, client.MkdirOptions{Parents: true})
		return err
	})
	if err == nil {
		err = play(r, ctx)
	}
	switch {
	case ctx.Err() != nil:
		l.Report(fmt.Sprintf("progress: the S3 race in %s could not finish: %v", r.path(""), err))
	case err == nil:
		l.Checked.Add(1)
	case errors.Is(err, errUndecided):
		l.Undecided.Add(1)
	default:
		l.Report(fmt.Sprintf("S3: in %s: %v", r.path(""), err))
	}
}

func (r *race) key(name string) *string { return new(r.prefix + name) }
func (r *race) path(name string) string { return "/" + *r.bucket + "/" + r.prefix + name }

// anywhere sends one request to any endpoint.
func (r *race) anywhere(o *s3.Options) { o.BaseEndpoint = new(r.Endpoint()) }

// code returns the S3 code of an error, or "" if no endpoint gave one.
func code(err error) string {
	if e, ok := errors.AsType[smithy.APIError](err); ok {
		return e.ErrorCode()
	}
	return ""
}

// didNothing reports whether an endpoint said that a request failed for now, and had no effect.
func didNothing(err error) bool { return code(err) == "ServiceUnavailable" || code(err) == "SlowDown" }

// transient reports whether a fault can explain an error, of S3 or of the SDK.
func transient(err error) bool {
	if _, ok := errors.AsType[*smithy.OperationError](err); ok {
		return code(err) == "" || didNothing(err) || strings.Contains(err.Error(), client.ErrUnknown.Error())
	}
	// Versions are kept for seconds only, and a pause can outlast one.
	return errors.Is(err, errCut) || api.CodeOf(err).Transient() || errors.Is(err, client.ErrExpired)
}

// insist repeats what is safe to repeat until it has an answer.
func insist(ctx context.Context, call func() error) error {
	for {
		if err := call(); !transient(err) || ctx.Err() != nil {
			return err
		}
		time.Sleep(rand.N(200 * time.Millisecond))
	}
}

// orUndecided is for a step that a race cannot go on without.
func orUndecided(err error) error {
	if transient(err) {
		return errUndecided
	}
	return err
}
