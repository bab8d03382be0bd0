package e2e

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Every test that a page names exists, and so does every file and heading that it links to.
func TestPagesNameRealTestsAndFiles(t *testing.T) {
	tests, pages := map[string]bool{}, map[string]string{}
	testName := regexp.MustCompile("(?m)(?:^func |`)(Test[A-Z0-9]\\w+)")
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		isPage := strings.HasSuffix(path, ".md") && !strings.Contains(path, "journal")
		if err != nil || !isPage && !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		if isPage {
			pages[path] = string(text)
			return err
		}
		for _, match := range testName.FindAllSubmatch(text, -1) {
			tests[string(match[1])] = true
		}
		return err
	})
	if err != nil || len(pages) == 0 {
		t.Fatalf("found %d pages: %v", len(pages), err)
	}
	link := regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]+))?\)`)
	for path, text := range pages {
		for _, match := range testName.FindAllStringSubmatch(text, -1) {
			if !tests[match[1]] {
				t.Errorf("%s names %s, which does not exist", path, match[1])
			}
		}
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			target := filepath.Join(filepath.Dir(path), cmp.Or(match[1], filepath.Base(path)))
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			} else if page, known := pages[target]; known && match[2] != "" && !hasHeading(page, match[2]) {
				t.Errorf("%s links to %s#%s, which is no heading", path, match[1], match[2])
			}
		}
	}
}

var punctuation = regexp.MustCompile(`[^\pL\d _-]`)

func hasHeading(page, anchor string) bool {
	for line := range strings.Lines(page) {
		title := strings.TrimSpace(strings.TrimLeft(line, "#"))
		if line[0] == '#' && strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}
