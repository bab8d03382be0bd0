package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/cli"
)

func readAll(t *testing.T, patterns ...string) string {
	var all strings.Builder
	for _, pattern := range patterns {
		for _, file := range harness.Must(filepath.Glob(pattern))(t) {
			all.Write(harness.Must(os.ReadFile(file))(t))
		}
	}
	return all.String()
}

func TestEveryCommandIsTestedTimedAndDocumented(t *testing.T) {
	scripts, programs, manual := readAll(t, "testdata/*.txtar", "../docs/runbooks.md"), readAll(t, "*_test.go", "*/*_test.go"), readAll(t, "../docs/commands.md")
	tours := readAll(t, "testdata/*.tour")
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, member := range cmd.Commands() {
			visit(member)
		}
		if cmd.HasSubCommands() {
			return
		}
		words := strings.Fields(cmd.CommandPath())[1:]
		if !strings.Contains(scripts, cmd.CommandPath()) && !strings.Contains(programs, `"`+strings.Join(words, `", "`)+`"`) {
			t.Errorf("no test runs `%s`", cmd.CommandPath())
		}
		if !cmd.Hidden && !regexp.MustCompile(`(?m)\| (\d )?`+strings.Join(words, " ")+`( |$)`).MatchString(tours) {
			t.Errorf("no benchmark times `%s`", cmd.CommandPath())
		}
		if !cmd.Hidden && !strings.Contains(manual, "`"+strings.Join(words, " ")+"`") {
			t.Errorf("docs/commands.md does not list `%s`", cmd.CommandPath())
		}
	}
	visit(cli.Root())
}
