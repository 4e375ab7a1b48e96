package cli

import (
	"reflect"
	"testing"
)

func TestAnFstabEntryBecomesFlags(t *testing.T) {
	const source = "a:7300,[::1]:7300:/projects/liver/"
	options := "ro,_netdev,x-systemd.automount,allow_other,disk_cache=1GiB,token_file=/etc/t,ca=/etc/ca.pem"
	got, err := parseFstabEntry([]string{source, "/mnt/liver", "-n", "-o", options})
	want := fstabEntry{
		dir: "/mnt/liver", servers: "a:7300,[::1]:7300", ca: "/etc/ca.pem", tokenFile: "/etc/t", log: "/var/log/coppice/mnt-liver.log",
		flags: []string{"--source=" + source, "--root=/projects/liver", "--spool=/var/spool/coppice", "--read-only", "--allow-other", "--disk-cache=1GiB"},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v and %v, want %+v", got, err, want)
	}
	if err := mountCommand().ParseFlags(got.flags); err != nil {
		t.Error(err)
	}
	for _, option := range []string{"noexec", "remount", "token=secret", "spool=relative"} {
		if _, err := parseFstabEntry([]string{source, "/mnt", "-o", option}); err == nil {
			t.Errorf("the option %s was accepted", option)
		}
	}
}
