package fakestore

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Config describes a Server.
type Config struct {
	Dir         string
	Bucket      string            // the one that can be written; "coppice" if empty
	Credentials map[string]string // secrets by access key
	Faults      Faults
	Seed        uint64
	Archive     Archive
	// ClassPrefix is the directory in the bucket whose children are the classes of Stats.
	ClassPrefix string
}

// A Server is the fake store as an http.Handler that speaks S3, with buckets in
// the path. It also answers Control, which needs no credentials.
type Server struct {
	engine   *engine
	disk     *disk
	bucket   string
	archive  Archive
	accounts map[string]*account
	control  http.Handler
}

// Open returns a Server that holds every object acknowledged in cfg.Dir before.
func Open(cfg Config) (*Server, error) {
	if cfg.Archive.Objects < 0 || cfg.Archive.Objects > MaxArchiveObjects {
		return nil, fmt.Errorf("an archive has at most %d objects", MaxArchiveObjects)
	}
	d, objects, err := openDisk(filepath.Join(cfg.Dir, "objects"))
	if err != nil {
		return nil, fmt.Errorf("open fake store: %w", err)
	}
	s := &Server{
		engine:   newEngine(cfg.Faults, cfg.Seed, d),
		disk:     d,
		bucket:   cmp.Or(cfg.Bucket, "coppice"),
		archive:  cfg.Archive,
		accounts: make(map[string]*account),
	}
	s.engine.classPrefix = strings.TrimPrefix(strings.Trim(cfg.ClassPrefix, "/")+"/", "/")
	s.control = controlHandler(s.engine)
	for accessKey, secret := range cfg.Credentials {
		s.accounts[accessKey] = &account{secret: secret}
	}
	for _, o := range objects {
		// Dated back, so that a restart neither reveals fresh keys nor hides old ones.
		s.engine.keys.write(o.Key, o, o.Modified)
	}
	return s, nil
}

// Serve answers requests until ctx ends, and then cuts the connections.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: s, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close lets go of the directory.
func (s *Server) Close() error {
	s.engine.close()
	return s.disk.close()
}

// An exchange is one S3 request and its reply.
type exchange struct {
	engine     *engine
	w          http.ResponseWriter
	r          *http.Request
	query      url.Values
	caller     caller
	bucketName string
	bucket     bucket
	key        string
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, controlPath) {
		s.control.ServeHTTP(w, r)
		return
	}
	w.Header().Set("X-Amz-Request-Id", "0")
	x := &exchange{engine: s.engine, w: w, r: r, query: r.URL.Query(), caller: caller{arrived: time.Now()}}
	if err := s.serve(x); err != nil {
		x.fail(err)
	}
}

func (s *Server) serve(x *exchange) (err error) {
	if x.caller.accessKey, err = authenticate(x.r, x.query, s.accounts, x.caller.arrived); err != nil {
		return err
	}
	x.bucketName, x.key, _ = strings.Cut(strings.TrimPrefix(x.r.URL.Path, "/"), "/")
	reads := x.r.Method == http.MethodGet || x.r.Method == http.MethodHead
	switch {
	case x.bucketName == s.bucket:
		x.bucket = s.engine.keys
	case x.bucketName != ArchiveBucket:
		return refusal{http.StatusNotFound, "NoSuchBucket", "no such bucket"}
	case !reads:
		return denied("the archive is read-only")
	default:
		x.bucket = s.archive
	}
	if x.key == "" {
		return x.serveBucket()
	}
	return x.serveObject()
}

// A refusal is an S3 error reply.
type refusal struct {
	status  int
	Code    string
	Message string
}

func (r refusal) Error() string { return r.Code + ": " + r.Message }

func denied(why string) error  { return refusal{http.StatusForbidden, "AccessDenied", why} }
func invalid(why string) error { return refusal{http.StatusBadRequest, "InvalidArgument", why} }

func notImplemented(what string) error {
	return refusal{http.StatusNotImplemented, "NotImplemented", "the fake store has no " + what}
}

func (x *exchange) fail(err error) {
	reply := refusal{http.StatusInternalServerError, "InternalError", err.Error()}
	switch {
	case errors.Is(err, errCut):
		panic(http.ErrAbortHandler) // how a handler asks net/http to drop the connection
	case errors.Is(err, objstore.ErrMissing):
		reply.status, reply.Code = http.StatusNotFound, "NoSuchKey"
	case errors.Is(err, objstore.ErrRange):
		reply.status, reply.Code = http.StatusRequestedRangeNotSatisfiable, "InvalidRange"
	case errors.Is(err, objstore.ErrFull):
		reply.status = http.StatusForbidden
		reply.Code = "QuotaExceeded" // This is what Ceph says.
	case errors.Is(err, objstore.ErrThrottled):
		reply.status, reply.Code = http.StatusServiceUnavailable, "SlowDown"
	default:
		errors.As(err, &reply)
	}
	x.sendXML(reply.status, "Error", reply)
}

func (x *exchange) sendXML(status int, root string, document any) {
	x.w.Header().Set("Content-Type", "application/xml")
	x.w.WriteHeader(status)
	// These fail only if the client has gone.
	_, _ = io.WriteString(x.w, xml.Header)
	_ = xml.NewEncoder(x.w).EncodeElement(document, xml.StartElement{Name: xml.Name{Local: root}})
}
