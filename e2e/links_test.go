package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Every test that a page names exists, and so does every file that it links to.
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
	link := regexp.MustCompile(`\]\(([^)#:]+)[)#]`)
	for path, text := range pages {
		for _, match := range testName.FindAllStringSubmatch(text, -1) {
			if !tests[match[1]] {
				t.Errorf("%s names %s, which does not exist", path, match[1])
			}
		}
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			}
		}
	}
}
