// Command manuals writes meshlock's manual pages and shell completions, laid
// out as in /usr/share.
//
//	go run ./packaging/manuals DIRECTORY VERSION
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"

	"meshlock/internal/operator/cli"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: manuals DIRECTORY VERSION")
		os.Exit(2)
	}
	if err := write(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "manuals:", err)
		os.Exit(1)
	}
}

func write(share, version string) error {
	var failures []error
	folder := func(name string) string {
		path := filepath.Join(share, name)
		failures = append(failures, os.MkdirAll(path, 0o755))
		return path
	}
	root, pages := cli.Root(), cli.Root()
	keepLayout(pages)
	header := &doc.GenManHeader{Section: "1", Source: "meshlock " + version, Manual: "meshlock"}
	err := errors.Join(
		doc.GenManTree(pages, header, folder("man/man1")),
		root.GenBashCompletionFileV2(folder("bash-completion/completions")+"/meshlock", true),
		root.GenZshCompletionFile(folder("zsh/vendor-completions")+"/_meshlock"),
		root.GenFishCompletionFile(folder("fish/vendor_completions.d")+"/meshlock.fish", true),
	)
	return errors.Join(append(failures, err)...)
}

// keepLayout marks the aligned paragraphs of each help text as code. The pages
// are made through Markdown, which would fill them.
func keepLayout(cmd *cobra.Command) {
	paragraphs := strings.Split(cmd.Long, "\n\n")
	for i, paragraph := range paragraphs {
		if strings.Contains(paragraph, "  ") {
			paragraphs[i] = "```\n" + paragraph + "\n```"
		}
	}
	cmd.Long = strings.Join(paragraphs, "\n\n")
	for _, member := range cmd.Commands() {
		keepLayout(member)
	}
}
