package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

func (a *app) signerRelease() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "release SIGNER",
		Short: "Propose to let back in the machines that a signer's unsealed revocations block",
		Long: `Propose to burn one signer's tickets, which ends all of its revocations and
suspensions that the log does not have. Use it when a thief made them, or when they
are left over from a signer that was removed. Revoke first, on another signer, any
of those machines that must stay out.

Once it is approved, nodes take nothing new from that signer. The machines are let
back in when it is sealed. A current signer can then block nothing alone until
"meshlock signer refill". To stop a stolen key for good, remove it with --stolen --release.`,
		Example: "  meshlock fleet\n  meshlock signer release bob --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE:    a.run(func(args []string) error { return a.propose(control.Draft{Release: args[0]}) }),
	})
}

// printUnsealed lists the revocations that nodes hold and the log does not have.
func (a *app) printUnsealed(fleet *control.Fleet) {
	if fleet.UnnamedHolders > 0 {
		a.say("\nOf the machines with a denial alarm, %d did not name all their revocations; `meshlock status` there says more.", fleet.UnnamedHolders)
	}
	revocations := fleet.Unsealed
	if len(revocations) == 0 {
		return
	}
	meanings := map[string]string{
		control.RevocationPending:  "blocked until it is sealed",
		control.RevocationUnsealed: "blocked, and the log cannot take it",
		control.RevocationLapsed:   "NOT blocked: its ticket was spent on another machine",
	}
	a.say("\nThe log lacks %s:", terminal.Count(len(revocations), "revocation"))
	for _, r := range revocations[:min(len(revocations), shownMachines)] {
		if r.Suspends {
			r.Name = "the suspension of " + r.Name
		}
		a.say("  %s (%.16s), by %s: %s; held by %s", r.Name, r.Identity, strings.Join(r.By, ", "), meanings[r.State]+remedyFor(r), holdersOf(r))
	}
	if more := len(revocations) - shownMachines; more > 0 {
		a.say("  and %d more; --json lists them all", more)
	}
}

// remedyFor names the commands that end a revocation's trouble.
func remedyFor(r control.UnsealedRevocation) string {
	switch {
	case r.State == control.RevocationPending:
		return ""
	case r.State == control.RevocationLapsed:
		return ", so repeat the command"
	case r.Approved:
		return ", so repeat the command or run `meshlock proposal dismiss`"
	}
	return ", so repeat the command or run `meshlock signer release`"
}

// holdersOf names the first few nodes that hold a revocation.
func holdersOf(r control.UnsealedRevocation) string {
	const shown = 5
	var holders []string
	if r.HeldHere {
		holders = append(holders, "this server")
	}
	holders = append(holders, r.HeldBy[:min(len(r.HeldBy), shown)]...)
	if more := len(r.HeldBy) - shown; more > 0 {
		holders = append(holders, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(holders, ", ")
}
