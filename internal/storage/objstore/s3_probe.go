package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"

	"github.com/coppicefs/coppice/internal/base/s3error"
)

// probePrefix starts the keys of the small objects that probes write, and then delete. Nothing relies on their content.
const probePrefix = "probe/"

// NewProbeKey returns a key for a small object that is needed for a moment. If it is left behind, a later Probe deletes it.
func NewProbeKey() string { return probePrefix + rand.Text() }

// isProbeKey tells those from whatever else the bucket's owner may keep under that prefix.
var isProbeKey = regexp.MustCompile("^" + probePrefix + "[A-Z2-7]{26}([./]order)?$").MatchString

// Traits are what a probe has found out about a store that accepts all our requests.
type Traits struct {
	// Versioned is set if the bucket keeps what is deleted, so that collection frees nothing.
	Versioned bool
	// TakesWrongBodies is set if the store checks the content of a signed upload in none of the ways that we know.
	TakesWrongBodies bool
	// TakesUnsignedHeaders is set if the bearer of a signed upload can add headers, such as one that makes it public.
	TakesUnsignedHeaders bool
	// OverwritesForbidden is set if such a store heeds If-None-Match, which SignPut then signs. Otherwise a worker
	// could send its URL again, and have the chunk encrypted with a key of its own.
	OverwritesForbidden bool
}

// Probe tries each kind of request just as servers and clients send it, and adapts s to what the store enforces. It
// repeats a request that fails for a passing reason. An error that is ErrRefused says which kind does
// not work, and why.
func (s *S3) Probe(ctx context.Context) (Traits, error) {
	p := &probe{S3: s, key: probePrefix + rand.Text(), data: []byte("Coppice is trying this store out.\n")}
	steps := []struct {
		what string
		run  func(context.Context) error
	}{
		{"a signed PUT, which every file over 64 KiB needs", p.chooseForm},
		{"a signed PUT with a header added", p.tryUnsignedHeader},
		{"a PUT, which every write needs", func(ctx context.Context) error { return s.Put(ctx, p.key, p.data) }},
		{"a GET or a HEAD, which every read needs", p.tryReads},
		{"a signed GET, which every file over 64 KiB needs", p.trySignedGet},
		{"a listing or a batch delete, which collection needs", p.clean},
	}
	const lastOnSigning = 1
	var refusals []error
	for i, step := range steps {
		err := retryUnlessFull(ctx, func() error { return step.run(ctx) })
		switch {
		case errors.Is(err, ErrRefused):
			refusals = append(refusals, fmt.Errorf("%s: %w", step.what, err))
		case err != nil:
			return p.traits, err
		}
		if i == lastOnSigning && len(refusals) == 0 {
			s.knowSigning.Do(func() { close(s.signingKnown) })
		}
	}
	return p.traits, errors.Join(refusals...)
}

// SigningKnown is closed once Probe has found how an upload must be signed. The bearer of one that was signed
// earlier may be able to store other bytes, or to replace the object later.
func (s *S3) SigningKnown() <-chan struct{} { return s.signingKnown }

// ProbeSize fails if the store, or a proxy before it, refuses a body of this size as too large. It does not outwait a thin link.
func (s *S3) ProbeSize(ctx context.Context, size int) error {
	key := probePrefix + rand.Text()
	brief, cancel := context.WithTimeout(ctx, firstStall)
	defer cancel()
	err := Retry(FailWhenFull(s, "")).Put(brief, key, make([]byte, size))
	if refusal := Refusal(err); refusal.Status == http.StatusRequestEntityTooLarge || refusal.Code == "EntityTooLarge" {
		return fmt.Errorf("a PUT of %d MiB, which large files need: %w", size>>20, refusal)
	}
	_ = s.Delete(ctx, key) // Otherwise a later probe does.
	return nil
}

// retryUnlessFull is retry, but does not wait for room.
func retryUnlessFull(ctx context.Context, attempt func() error) error {
	var full error
	err := retry(ctx, func() error {
		err := attempt()
		if errors.Is(err, ErrFull) {
			full = err
			return nil
		}
		return err
	})
	return errors.Join(full, err)
}

// probe is one run of Probe.
type probe struct {
	*S3
	key    string
	data   []byte
	traits Traits
}

// chooseForm finds the first form of upload with which the store takes the right body, and refuses a wrong one.
func (p *probe) chooseForm(ctx context.Context) error {
	var accepted []uploadForm
	var refusal error
	for form := range uploadForms {
		signed, err := p.signPut(ctx, p.key, ContentOf(p.data), form, false)
		if err != nil {
			return err
		}
		header, err := p.bear(ctx, http.MethodPut, signed, p.data)
		if turnedDown(err) {
			refusal = err
			continue
		}
		if err != nil {
			return err
		}
		version := header.Get("X-Amz-Version-Id")
		p.traits.Versioned = version != "" && version != "null"
		_, err = p.bear(ctx, http.MethodPut, signed, bytes.ToUpper(p.data))
		if turnedDown(err) {
			p.upload.Store(int32(form))
			p.omitMD5.Store(form != byMD5) // A store that ignores the SHA-256 of a client's upload may ignore a server's too.
			return nil
		}
		if err != nil {
			return err
		}
		accepted = append(accepted, form)
	}
	if len(accepted) == 0 {
		return refusal
	}
	p.upload.Store(int32(accepted[0]))
	p.traits.TakesWrongBodies = true
	return nil
}

// turnedDown reports whether the store has refused a request for what it is.
func turnedDown(err error) bool {
	return (errors.Is(err, ErrRefused) || errors.Is(err, errDoubtful)) && Refusal(err).Kind() != s3error.Expired
}

// takesUnsigned reports whether the store accepts an upload to which a harmless header has been added.
func (p *probe) takesUnsigned(ctx context.Context, name, value string) (bool, error) {
	signed, err := p.signPut(ctx, p.key, ContentOf(p.data), uploadForm(p.upload.Load()), false)
	if err != nil {
		return false, err
	}
	signed.Header[name] = value
	_, err = p.bear(ctx, http.MethodPut, signed, p.data)
	if turnedDown(err) {
		return false, nil
	}
	return err == nil, err
}

func (p *probe) tryUnsignedHeader(ctx context.Context) (err error) {
	p.traits.TakesUnsignedHeaders, err = p.takesUnsigned(ctx, "X-Amz-Meta-Unsigned", "1")
	if err != nil {
		return err
	}
	// MinIO refuses that one, and has no ACLs. But it takes others, so it too is asked to forbid overwrites.
	takesSome, err := p.takesUnsigned(ctx, "X-Amz-Storage-Class", "STANDARD")
	if err != nil || !takesSome && !p.traits.TakesUnsignedHeaders {
		return err
	}
	signed, err := p.signPut(ctx, p.key, ContentOf(p.data), uploadForm(p.upload.Load()), true)
	if err != nil {
		return err
	}
	_, err = p.bear(ctx, http.MethodPut, signed, p.data)
	if Refusal(err).Kind() == s3error.Condition {
		p.writeOnce.Store(true)
	}
	p.traits.OverwritesForbidden = p.writeOnce.Load()
	if turnedDown(err) {
		return nil
	}
	return err
}

func (p *probe) tryReads(ctx context.Context) error {
	_, getErr := p.Get(ctx, p.key, Range{Offset: 1, Length: 2})
	_, headErr := p.Head(ctx, p.key)
	return errors.Join(unlessMissing(getErr), unlessMissing(headErr))
}

func (p *probe) trySignedGet(ctx context.Context) error {
	signed, err := p.SignGet(ctx, p.key, Range{Offset: 1, Length: 2})
	if err != nil {
		return err
	}
	_, err = p.bear(ctx, http.MethodGet, signed, nil)
	return unlessMissing(err)
}

// unlessMissing passes a read of a fresh object that the store still hides. It has accepted the request.
func unlessMissing(err error) error {
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}

// clean deletes the probe's object, and those that probes which were cut short have left.
// Their age is by the store's clock, since a server may be waiting for a fresh one to show.
func (p *probe) clean(ctx context.Context) error {
	keys := []string{p.key}
	for object, err := range p.List(ctx, probePrefix, "") {
		if err != nil {
			return err
		}
		if len(keys) == maxDelete {
			break
		}
		e := p.owner(p.prefix + object.Key)
		if isProbeKey(object.Key) && e.clock.now(e.home.Host).Sub(object.Modified) > time.Hour {
			keys = append(keys, object.Key)
		}
	}
	return p.Delete(ctx, keys...)
}

// bear sends a signed request as a client would, and returns the header of the answer. If that is throttled it is
// repeated by itself: some stores take one write a second to a key, so a step that began again would never get further.
// A refusal that has no code may be a gateway's passing mistake, so it counts only once it has lasted.
func (p *probe) bear(ctx context.Context, method string, signed SignedRequest, body []byte) (header http.Header, err error) {
	gaveUp := retry(ctx, func() error {
		header, err = p.bearOnce(ctx, method, signed, body)
		switch {
		case errors.Is(err, ErrThrottled):
			return err
		case turnedDown(err) && Refusal(err).Code == "":
			return errDoubtful
		}
		return nil
	})
	if errors.Is(gaveUp, ErrRefused) {
		return nil, err
	}
	return header, cmp.Or(ctx.Err(), err)
}

func (p *probe) bearOnce(ctx context.Context, method string, signed SignedRequest, body []byte) (http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	out, err := http.NewRequestWithContext(ctx, method, signed.URL, bytes.NewReader(body))
	if err != nil {
		return nil, translate(method, p.key, err)
	}
	for name, value := range signed.Header {
		out.Header.Set(name, value)
	}
	reply, err := p.others.Do(out)
	if err != nil {
		return nil, translate(method, p.key, err)
	}
	defer reply.Body.Close()
	if reply.StatusCode >= http.StatusMultipleChoices {
		return nil, translate(method, p.key, s3error.Parse(reply))
	}
	_, err = io.Copy(io.Discard, io.LimitReader(reply.Body, maxDocument))
	return reply.Header, translate(method, p.key, err)
}
