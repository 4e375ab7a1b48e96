//go:build linux

package mount

import (
	"reflect"
	"testing"
)

// A handler that requests.go does not list would compile, and the kernel would get ENOSYS in its place.
func TestEveryHandlerIsListed(t *testing.T) {
	for part, listed := range map[reflect.Type]reflect.Type{
		reflect.TypeFor[*fileNames](): reflect.TypeFor[nameRequests](),
		reflect.TypeFor[*fileLocks](): reflect.TypeFor[lockRequests](),
		reflect.TypeFor[*fileCalls](): reflect.TypeFor[fileRequests](),
		reflect.TypeFor[*openFiles](): reflect.TypeFor[any](),
	} {
		for i := range part.NumMethod() {
			name := part.Method(i).Name
			if _, ok := listed.MethodByName(name); !ok {
				t.Errorf("%v has the handler %s, which %v lacks", part, name, listed)
			}
		}
	}
}
