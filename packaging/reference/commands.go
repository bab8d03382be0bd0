package main

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/cli"
)

func commandsPage() *page {
	root := cli.Root()
	p := newPage("Commands")
	p.paragraph("This page has the text of `meshlock COMMAND --help` for every command. [Conventions](conventions.md) covers exit codes, JSON and CSV files. Every command takes these flags:")
	p.verbatim(root.PersistentFlags().FlagUsages())
	for _, group := range root.Groups() {
		p.table(strings.TrimSuffix(group.Title, ":"), "")
		for _, cmd := range root.Commands() {
			if cmd.GroupID == group.ID && !cmd.Hidden {
				p.row(link(cmd.CommandPath()), cmd.Short)
			}
		}
	}
	for _, cmd := range root.Commands() {
		describeCommand(p, cmd, "##")
	}
	return p
}

func describeCommand(p *page, cmd *cobra.Command, level string) {
	if cmd.Hidden {
		return
	}
	p.paragraph("%s %s", level, cmd.CommandPath())
	parts := []string{cmp.Or(cmd.Long, cmd.Short+".")}
	if !cmd.HasSubCommands() {
		parts = append(parts, "Usage:\n  "+cmd.UseLine())
	}
	if len(cmd.Aliases) > 0 {
		parts = append(parts, "Aliases:\n  "+strings.Join(cmd.Aliases, ", "))
	}
	if cmd.HasExample() {
		parts = append(parts, "Examples:\n"+cmd.Example)
	}
	if cmd.HasAvailableLocalFlags() {
		parts = append(parts, "Flags:\n"+cmd.LocalFlags().FlagUsages())
	}
	p.verbatim(strings.Join(parts, "\n\n"))
	for _, member := range cmd.Commands() {
		describeCommand(p, member, level+"#")
	}
}
