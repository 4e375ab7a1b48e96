package access_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// methods returns every method of the packages that match, as the protobuf files have them. So a new one is tested unasked.
func methods(match func(protoPackage string) bool) (names []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for service, j := file.Services().Get(i), 0; match(string(file.Package())) && j < service.Methods().Len(); j++ {
				names = append(names, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	return names
}

func clientMethods() []string { return methods(func(p string) bool { return p == "coppice" }) }

func serverMethods() []string {
	return methods(func(p string) bool { return strings.HasPrefix(p, "coppice.") })
}

func (l lab) connect(token string, options ...grpc.DialOption) *grpc.ClientConn {
	config := l.cluster.Config(token)
	config.DialOptions = options
	conn, err := config.Connect(l.cluster.Addresses[0])
	l.ok(err)
	l.Cleanup(func() { conn.Close() })
	return conn
}

// call sends one empty message, and returns how the answer begins.
func (l lab) call(conn *grpc.ClientConn, method string) error {
	stream, err := conn.NewStream(l.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return api.AsError(err)
	}
	_, _ = stream.SendMsg(new(emptypb.Empty)), stream.CloseSend() // the answer tells
	if err := stream.RecvMsg(new(emptypb.Empty)); err != nil && !errors.Is(err, io.EOF) {
		return api.AsError(err)
	}
	return nil
}

func TestEveryMethod(t *testing.T) {
	l := newLab(t)
	good, other := l.credential("a:/", 0), l.credential("a:/other s3://", 0)
	id := good.GetToken().GetId()
	strangers := map[string]string{
		"no token": "", "no secret": id, "an empty secret": id + ":", "a short secret": good.Bearer()[:len(good.Bearer())-1],
		"another token's secret":  id + ":" + other.GetSecret(),
		"another cluster's token": access.NewKeys().First().Bearer(),
		"never created":           l.cluster.Keys.Credential(&api.Token{Id: api.NewTokenID("ghost")}).Bearer(),
		"another's name":          l.cluster.Keys.Credential(&api.Token{Id: api.NewTokenID(access.FirstName)}).Bearer(),
	}
	for name, end := range endings {
		credential := l.credential("a:/", lifetime)
		end(l, credential)
		strangers[name] = credential.Bearer()
	}
	for name, token := range strangers {
		l.denied(name+": dial", failure(client.Dial(l.Context(), l.cluster.Config(token))))
		conn := l.connect(token)
		for _, method := range append(clientMethods(), serverMethods()...) {
			l.denied(name+": "+method, l.call(conn, method))
		}
	}

	// An empty request is about "/", or about nothing.
	open := []string{
		api.Tree_Session_FullMethodName, api.Tree_ListTrash_FullMethodName, api.Tree_SignUpload_FullMethodName,
		api.Admin_Status_FullMethodName, api.Members_ListMembers_FullMethodName, api.Access_Whoami_FullMethodName,
		api.Admin_ReportFailedSaves_FullMethodName, api.Admin_AwaitStored_FullMethodName, api.Tree_FindSweep_FullMethodName,
	}
	conn := l.connect(other.Bearer())
	for _, method := range clientMethods() {
		if err := l.call(conn, method); errors.Is(err, client.ErrDenied) == slices.Contains(open, method) {
			l.Errorf("another prefix: %s: %v", method, err)
		}
	}
}

func TestStrangerIsRefusedBeforeItSends(t *testing.T) {
	l := newLab(t)
	stream, err := l.connect("").NewStream(l.Context(), &grpc.StreamDesc{ClientStreams: true}, api.Tree_SignUpload_FullMethodName)
	l.ok(err)
	l.denied("no message yet", stream.RecvMsg(new(emptypb.Empty)))
}

// Not even an admin can join the register, swing its root, or send the committer a request in another's name.
func TestOnlyServersCallEachOther(t *testing.T) {
	for _, plaintext := range []bool{false, true} {
		t.Run(fmt.Sprint("plaintext=", plaintext), func(t *testing.T) {
			keys, foreign := access.NewKeys(), access.NewKeys()
			keys.Plaintext, foreign.Plaintext = plaintext, plaintext
			l := newLabWith(t, keys)
			if len(serverMethods()) < 12 {
				l.Fatalf("the servers' methods were not found: %v", serverMethods())
			}
			for _, method := range serverMethods() {
				l.denied("no token: "+method, l.call(l.connect(""), method))
				l.denied("the admin: "+method, l.call(l.connect(l.cluster.Admin), method))
			}
			const describe = "/coppice.register.Register/Describe"
			if l.call(l.connect("", foreign.DialOptions()...), describe) == nil {
				l.Error("another cluster's server was let in")
			}
			l.ok(l.call(l.connect("", keys.DialOptions()...), describe))
		})
	}
}

func TestCertificates(t *testing.T) {
	l := newLab(t)
	const describe = "/coppice.register.Register/Describe"
	showing := func(certificate tls.Certificate) *grpc.ClientConn {
		config := l.cluster.Keys.ClientTLS()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		return l.connect("", grpc.WithTransportCredentials(credentials.NewTLS(config)))
	}
	l.is("another authority's", l.call(showing(access.NewKeys().ClientCertificate()), describe), client.ErrUnavailable)
	l.is("a listener's", l.call(showing(l.cluster.Keys.ServerTLS().Certificates[0]), describe), client.ErrUnavailable)
	l.ok(l.call(showing(l.cluster.Keys.ClientCertificate()), describe))

	config := l.cluster.Config(l.cluster.Admin)
	for name, trust := range map[string]*tls.Config{"plain text": nil, "a client of another cluster": access.NewKeys().ClientTLS()} {
		config.TLS = trust
		l.is(name, failure(admin.Servers(config).Status(l.Context(), config.Servers[0])), client.ErrUnavailable)
	}
}
