package cli_test

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// otherStore is a store with the ways of real ones. The content of each object is its key and the number
// of its version.
type otherStore struct {
	order                    func(a, b string) int
	region                   string // These are of the bucket "old".
	versioned, requesterPays bool
	server                   string

	mu       sync.Mutex
	versions map[string]int // It has the newest of each object, by bucket and key.
}

func (s *otherStore) put(names ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		s.versions[name]++
	}
}

func (s *otherStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	w.Header().Set("Server", s.server)
	name, query := r.URL.Path[1:], r.URL.Query()
	bucket, key, _ := strings.Cut(name, "/")
	switch {
	case bucket == "old" && !strings.Contains(r.Header.Get("Authorization")+query.Get("X-Amz-Credential"), s.region+"/s3/"):
		w.Header().Set("X-Amz-Bucket-Region", s.region)
		refuse(http.StatusMovedPermanently, "PermanentRedirect")
	case bucket == "old" && s.requesterPays && r.Header.Get("X-Amz-Request-Payer") != "requester":
		refuse(http.StatusForbidden, "AccessDenied")
	case r.Method == http.MethodPut:
		s.versions[name]++
	case r.Method == http.MethodPost:
		fmt.Fprint(w, "<DeleteResult/>")
	case query.Has("versioning") && s.versioned:
		fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case query.Has("versioning"):
		fmt.Fprint(w, "<VersioningConfiguration/>")
	case key == "":
		s.list(w, bucket, query)
	case strings.HasPrefix(key, "cold") && r.Method == http.MethodGet:
		refuse(http.StatusForbidden, "InvalidObjectState")
	default:
		version := cmp.Or(query.Get("versionId"), strconv.Itoa(s.versions[name]))
		w.Header().Set("ETag", `"`+version+`"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(key+version))
	}
}

// list gives three rows to a page, in the store's own order.
func (s *otherStore) list(w http.ResponseWriter, bucket string, query url.Values) {
	prefix := query.Get("prefix")
	after := cmp.Or(query.Get("continuation-token"), query.Get("key-marker"), query.Get("start-after"))
	var rows []string
	for name := range s.versions {
		rest, ok := strings.CutPrefix(name, bucket+"/"+prefix)
		if dir, _, deep := strings.Cut(rest, "/"); deep && query.Has("delimiter") {
			rest = dir + "/"
		}
		if ok && (after == "" || s.order(prefix+rest, after) > 0) {
			rows = append(rows, prefix+rest)
		}
	}
	slices.SortFunc(rows, s.order)
	rows = slices.Compact(rows)
	root, next := "ListBucketResult", "NextContinuationToken"
	if query.Has("versions") {
		root, next = "ListVersionsResult", "NextKeyMarker"
	}
	fmt.Fprintf(w, "<%s><Prefix>%s</Prefix>", root, prefix)
	if len(rows) > 3 {
		rows = rows[:3]
		fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><%s>%s</%[1]s>", next, rows[2])
	}
	for _, key := range rows {
		newest := s.versions[bucket+"/"+key]
		facts := fmt.Sprintf("<Key>%s</Key><Size>%d</Size>", key, len(key)+1)
		if strings.HasPrefix(key, "cold") {
			facts += "<StorageClass>DEEP_ARCHIVE</StorageClass>"
		}
		switch {
		case newest == 0:
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", key)
		case !query.Has("versions"):
			fmt.Fprintf(w, "<Contents>%s<ETag>%d</ETag></Contents>", facts, newest)
		default:
			for v := newest; v > 0; v-- {
				fmt.Fprintf(
					w,
					"<Version>%s<ETag>%d</ETag><VersionId>%[2]d</VersionId><IsLatest>%t</IsLatest></Version>",
					facts,
					v,
					v == newest,
				)
			}
			fmt.Fprintf(w, "<DeleteMarker><Key>%s!</Key><IsLatest>true</IsLatest></DeleteMarker>", key)
		}
	}
	fmt.Fprintf(w, "</%s>", root)
}

func (s *otherStore) start(t *testing.T) *servertest.Cluster {
	s.versions = map[string]int{}
	if s.order == nil {
		s.order = strings.Compare
	}
	front := httptest.NewServer(s)
	t.Cleanup(front.Close)
	s3 := fakestoretest.Open(
		t,
		objstore.S3Config{Endpoints: []string{front.URL}, Bucket: "own", AccessKey: "a", SecretKey: "s"},
	)
	return servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Signer, cfg.OpenSource, cfg.HeadForeign = s3, s3.OpenSource, s3.HeadForeign
	})
}

func TestAnImportTakesAnyOrderOfListing(t *testing.T) {
	sum := func(key string) uint32 { return crc32.ChecksumIEEE([]byte(key)) }
	for name, order := range map[string]func(a, b string) int{
		"name by name": func(a, b string) int { return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/")) },
		"none, though a probe sees one": func(a, b string) int {
			if strings.HasPrefix(a, "probe/") {
				return strings.Compare(a, b)
			}
			return cmp.Compare(sum(a), sum(b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &otherStore{order: order}
			c := store.start(t)
			want := strings.Fields("a s1-b/q s1.done s1/w s1/x s1/y.z s1/y/z s1/z s10 t/u/v")
			for _, key := range want {
				store.put("old/runs/" + key)
			}
			runner(t, c.Addresses[0])(0, "imported 10 files", "import", "--settle", "0", "s3://old/runs", "/in")
			var got []string
			for info, err := range c.Client().Walk(t.Context(), "/in") {
				if err != nil {
					t.Fatal(err)
				}
				if !info.IsDir() {
					got = append(got, info.Name)
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("the files are %q", got)
			}
		})
	}
}

func TestAnImportSaysWhatItsStoreDoesNotList(t *testing.T) {
	for server, want := range map[string]string{"MinIO": "run/x beside run", "SeaweedFS 30GB 4.18": ".uploads/"} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			store := &otherStore{server: server}
			c := store.start(t)
			store.put("old/runs/a")
			runner(t, c.Addresses[0])(0, want, "import", "--settle", "0", "s3://old/runs", "/in")
		})
	}
}

func TestAnImportFromAVersionedBucketInAnotherRegionThatBillsItsReaders(t *testing.T) {
	t.Parallel()
	store := &otherStore{region: "eu-north-1", versioned: true, requesterPays: true}
	run := runner(t, store.start(t).Addresses[0])
	store.put("old/a", "old/b", "old/cold", "old/d", "old/genome", "old/genome")
	run(2, "AccessDenied", "import", "--settle", "0", "s3://old", "/in")
	run(0, "1 of the objects are archived", "import", "--settle", "0", "--requester-pays", "s3://old", "/in")
	run(0, "a\nb\ncold\nd\ngenome\n", "ls", "/in")
	store.put("old/genome")
	run(0, "genome2", "cat", "/in/genome")
	run(1, "it is archived", "cat", "/in/cold")
	run(0, "damaged  0", "fsck", "--imports")
}

func TestACheckFindsAnImportedObjectThatHasChanged(t *testing.T) {
	t.Parallel()
	store := new(otherStore)
	run := runner(t, store.start(t).Addresses[0])
	store.put("old/genome")
	run(0, "", "import", "--settle", "0", "s3://old", "/in")
	store.put("old/genome")
	run(10, "--imports", "cat", "/in/genome")
	run(0, "--imports", "fsck")
	run(10, "damage   /in/genome", "fsck", "--imports")
}
