package s3error

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func TestKinds(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   Kind
	}{
		{400, "RequestTimeout", Passing},
		{409, "OperationAborted", Passing},
		{502, "", Passing},
		{500, "SomethingNew", Passing},
		{503, "SlowDown", Throttled},
		{429, "", Throttled},
		{400, "ExpiredToken", Expired},
		{403, "RequestTimeTooSkewed", Expired},
		{404, "NoSuchKey", Missing},
		{404, "", Missing},
		{404, "NoSuchBucket", Refused},
		{404, "NoSuchVersion", Gone},
		{404, "SomethingNew", Unknown},
		{403, "InvalidObjectState", Archived},
		{403, "QuotaExceeded", Full},
		{507, "", Full},
		{403, "", Refused},
		{501, "NotImplemented", Refused},
		{400, "InvalidRequest", Refused},
		{400, "SomethingNew", Unknown},
		{302, "", Unknown},
	} {
		w := httptest.NewRecorder()
		w.WriteHeader(c.status)
		if c.code == "" {
			w.WriteString("<html>a gateway's page")
		} else {
			w.WriteString("<Error><Code>" + c.code + "</Code><Message>its own words</Message></Error>")
		}
		reply := w.Result()
		e := Parse(reply)
		reply.Body.Close()
		if e.Kind() != c.want || c.code != "" && !strings.HasSuffix(e.Error(), c.code+`: "its own words"`) {
			t.Errorf("%d %s is of kind %d, and reads %q; want kind %d", c.status, c.code, e.Kind(), e, c.want)
		}
	}
}
