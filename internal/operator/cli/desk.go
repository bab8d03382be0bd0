package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
)

// deskCommands work away from a signer, through its API. They read no directory.
var deskCommands = []string{
	"status", "list", "show", "why", "log", "export", "fleet", "rules show", "rules tags", "token list", "permit list", "proposal list", "signer list", "replica list", "relay list", "policy",
	"revoke", "suspend", "resume",
}

// withPermits gives --permit to the deskCommands at and below a command.
func (a *app) withPermits(cmd *cobra.Command) {
	for _, member := range cmd.Commands() {
		a.withPermits(member)
	}
	if !slices.Contains(deskCommands, strings.TrimPrefix(cmd.CommandPath(), "meshlock ")) {
		return
	}
	cmd.Flags().StringVar(&a.permitFile, "permit", "", "ask a signer's API, with the permit in this `file`")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("permit") {
			a.parsed = true
			if err := a.openDesk(); err != nil {
				return err
			}
		}
		return run(cmd, args)
	}
}

func (a *app) openDesk() error {
	if a.permitFile == "" || a.dirFlag != "" {
		return invalid("--permit needs a file, and does not go with --dir")
	}
	text, err := a.readFile(a.permitFile)
	if err != nil {
		return err
	}
	remote, err := permit.ParseRemote(text)
	if err != nil {
		return invalid("%s: %v", a.permitFile, err)
	}
	a.desk, err = control.DialRemote(remote, func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(a.ctx, a.timeout/time.Duration(len(remote.URLs)))
	})
	return err
}
