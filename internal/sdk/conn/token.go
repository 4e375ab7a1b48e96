package conn

// A client with a token file keeps its token for as long as the servers accept it, and then reads the file again.
// Another token is another identity, so the change is put off until it cannot be avoided:
//
//   - The servers remember outcomes by token. A write that is in doubt under one is never sent under another.
//   - Leases belong to a token. Those of an earlier one count as having ended.

import (
	"fmt"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/textfile"
)

// TokenFile is a token that is kept in a file. A nil TokenFile has none.
type TokenFile struct {
	path string

	mu      sync.Mutex
	token   string
	changed bool // The token is not the first that the file had.
}

// OpenTokenFile reads a token.
func OpenTokenFile(path string) (*TokenFile, error) {
	token, err := readToken(path)
	return &TokenFile{path: path, token: token}, err
}

func readToken(path string) (string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(text))
	if token == "" {
		return "", fmt.Errorf("%s holds no token", path)
	}
	if err := CheckToken(token); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}

// CheckToken refuses a token that has been copied with something around it.
func CheckToken(token string) error {
	for _, r := range token {
		if r <= ' ' || r > '~' || strings.ContainsRune(`"'=`, r) {
			return api.Errorf(api.Code_DENIED, "", "a token is ID:SECRET and nothing else, but this one has %+q in it", r)
		}
	}
	return nil
}

// Token returns the token in use.
func (f *TokenFile) Token() string {
	if f == nil {
		return ""
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.token
}

// hasAnother reports whether the file no longer has the token in use.
func (f *TokenFile) hasAnother() bool {
	if f == nil {
		return false
	}
	next, err := readToken(f.path)
	return err == nil && next != f.Token()
}

// replaces reports whether a failure may mean that a token has ended, and there is another to go on with.
func (f *TokenFile) replaces(token string, failure *api.Error) bool {
	if f == nil || failure.GetCode() != api.Code_DENIED || failure.GetPath() != "" {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.token != token {
		return true
	}
	next, err := readToken(f.path)
	if err != nil || next == token { // A file that is just being written is read again at the next denial.
		return false
	}
	f.token, f.changed = next, true
	return true
}

// disown turns the refusal of a lease that an earlier token took into that of one which has ended.
func (f *TokenFile) disown(failure *api.Error) {
	if f == nil || failure.GetCode() != api.Code_DENIED {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !f.changed:
	case failure.Detail == api.ForeignClaimLease:
		failure.Code = api.Code_FENCED
	case failure.Detail == api.ForeignLease:
		failure.Code = api.Code_EXPIRED
	}
}

// excuse returns a failure of a request, or a passing one in its place if the session's token has been replaced.
func (s *session) excuse(failure *api.Error) *api.Error {
	file := s.link.config.TokenFile
	file.disown(failure)
	if !file.replaces(s.token, failure) {
		return failure
	}
	s.shun()
	return api.Errorf(api.Code_UNAVAILABLE, "", "changing to a new token, since %s", failure.Detail)
}
