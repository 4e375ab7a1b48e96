package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

// examineTokens names each token that has lately been refused at one of its limits.
func (c Cluster) examineTokens() (findings []Finding) {
	named := map[string]bool{}
	for _, s := range c.Servers {
		for _, token := range s.Status.GetTokens() {
			name := token.GetName()
			if token.GetAtLimit() == "" || named[name] {
				continue
			}
			named[name] = true
			findings = append(findings, Finding{
				Problem: fmt.Sprintf("%s refuses requests, because %s", s.Address, token.GetAtLimit()),
				Advice: fmt.Sprintf("Only that token is refused. See 'coppice token usage' and 'coppice lease list --token %s'. "+
					"Stop its program, revoke it, or raise the limit.", name),
			})
		}
	}
	return findings
}

// examineExpiry names each token that is in use and near its end.
func (c Cluster) examineExpiry() (findings []Finding) {
	named := map[string]bool{}
	for _, s := range c.Servers {
		for _, token := range s.Status.GetTokens() {
			name, left := token.GetName(), time.Duration(token.GetExpiresInMs())*time.Millisecond
			if left == 0 || named[name] {
				continue
			}
			named[name] = true
			findings = append(findings, Finding{
				Problem: fmt.Sprintf("token %s is in use, and expires %s", name, humanize.Time(time.Now().Add(left))),
				Advice: fmt.Sprintf("Run 'coppice token renew %s'. Or write a new token to its clients' token files, "+
					"which they read again when this one ends.", name),
			})
		}
	}
	return findings
}
