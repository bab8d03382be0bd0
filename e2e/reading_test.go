package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"regexp"
	"strings"
	"testing"

	"meshlock/e2e/harness"
)

// Each step of the guide links to a file, and then names functions of that file.
func TestTheReadingGuideNamesRealCodeAndIsShort(t *testing.T) {
	const mostLines = 1500
	page := string(harness.Must(os.ReadFile("../docs/architecture.md"))(t))
	_, guide, _ := strings.Cut(page, "\n## Reading guide\n")
	steps := regexp.MustCompile(`(?m)^\d+\. \[.*?\]\((.*?)\):(.*(?:\n .*)*)`).FindAllStringSubmatch(guide, -1)
	numbered := regexp.MustCompile(`(?m)^\d+\. `).FindAllString(guide, -1)
	if len(steps) == 0 || len(steps) != len(numbered) {
		t.Fatalf("%d of the guide's %d steps start with a link to a file", len(steps), len(numbered))
	}
	quoted, total := regexp.MustCompile("`(\\w+)`"), 0
	for _, step := range steps {
		path, names := step[1], quoted.FindAllStringSubmatch(step[2], -1)
		if len(names) == 0 {
			t.Errorf("the step for %s names no function", path)
		}
		lengths := functionLengths(t, path)
		for _, name := range names {
			if lengths[name[1]] == 0 {
				t.Errorf("%s has no function %s", path, name[1])
			}
			total += lengths[name[1]]
		}
	}
	t.Logf("the guide's functions have %d lines", total)
	if total >= mostLines {
		t.Errorf("the guide must stay under %d lines", mostLines)
	}
}

// functionLengths counts the lines of each function in a file, with its comment. Methods that share a name add up.
func functionLengths(t *testing.T, path string) map[string]int {
	files, lengths := token.NewFileSet(), map[string]int{}
	for _, declaration := range harness.Must(parser.ParseFile(files, path, nil, parser.ParseComments))(t).Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		start := function.Pos()
		if function.Doc != nil {
			start = function.Doc.Pos()
		}
		lengths[function.Name.Name] += files.Position(function.End()).Line - files.Position(start).Line + 1
	}
	return lengths
}
