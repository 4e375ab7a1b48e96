package internal_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	linkPattern    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnAnchor  = regexp.MustCompile(`[^\p{L}\p{N}_\- ]`)
)

// readPages returns the text of every Markdown file, by its path from the top of the repository.
func readPages(t *testing.T) map[string]string {
	t.Helper()
	pages := map[string]string{}
	repository := os.DirFS("..")
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		pages[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

type link struct{ file, anchor string }

// linksOf returns a page's links to the repository's own files.
func linksOf(page, text string) []link {
	var links []link
	for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
		if strings.Contains(match[1], "://") {
			continue
		}
		file, anchor, _ := strings.Cut(match[1], "#")
		if file == "" {
			file = path.Base(page)
		}
		links = append(links, link{path.Join(path.Dir(page), file), anchor})
	}
	return links
}

func anchorsOf(text string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		words := notInAnAnchor.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestLinksLeadSomewhere(t *testing.T) {
	pages := readPages(t)
	for page, text := range pages {
		for _, to := range linksOf(page, text) {
			if _, err := os.Stat(path.Join("..", to.file)); err != nil {
				t.Errorf("%s links to %s, which is not there", page, to.file)
			} else if to.anchor != "" && !slices.Contains(anchorsOf(pages[to.file]), to.anchor) {
				t.Errorf("%s links to #%s, which is not in %s", page, to.anchor, to.file)
			}
		}
	}
}

func TestEveryPageIsInAnIndex(t *testing.T) {
	pages := readPages(t)
	for _, c := range []struct{ pattern, index string }{
		{"docs/*.md", "README.md"},
		{"docs/*/*.md", "README.md"},
		{"journal/*.md", "journal/README.md"},
		{"journal/bugs/*.md", "journal/bugs/README.md"},
	} {
		listed := map[string]bool{c.index: true}
		for _, to := range linksOf(c.index, pages[c.index]) {
			listed[to.file] = true
		}
		for page := range pages {
			if matches, _ := path.Match(c.pattern, page); matches && !listed[page] {
				t.Errorf("%s does not list %s", c.index, page)
			}
		}
	}
}
