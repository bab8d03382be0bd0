package cli

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

// This file has the flags and the output for machines that end by themselves.

// seconds is a flag that parseDuration reads, for the log.
type seconds uint32

func (s *seconds) Type() string { return "duration" }

func (s *seconds) String() string {
	if *s == 0 {
		return ""
	}
	return control.SecondsText(uint64(*s))
}

func (s *seconds) Set(text string) error {
	parsed, err := parseDuration(text)
	if err == nil && (parsed < time.Second || parsed/time.Second > math.MaxUint32) {
		return errors.New("want between a second and 136 years")
	}
	*s = seconds(parsed / time.Second)
	return err
}

func lifeFlags(cmd *cobra.Command, life *control.Life) {
	flags := cmd.Flags()
	flags.Var((*seconds)(&life.MemberFor), "member-for", "revoke each of its machines this long after it has joined")
	flags.Var((*seconds)(&life.Ephemeral), "ephemeral", "its machines leave when they stop, and end after this much silence")
	flags.Lookup("ephemeral").NoOptDefVal = "10m"
}

// noArgumentBut lets the duration of --ephemeral follow after a space, as every other flag's may.
func noArgumentBut(life *control.Life) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 && life.Ephemeral > 0 && (*seconds)(&life.Ephemeral).Set(args[0]) == nil {
			return nil
		}
		return noSecretArgument(cmd, args)
	}
}

// planReplacement gives a token the depot and tags of the machine that it replaces, unless flags have.
func (a *app) planReplacement(request *control.TokenRequest, text string) error {
	if request.Uses != 1 {
		return invalid("a token that replaces a machine has one use")
	} else if err := a.requireCurrent(a.signer()); err != nil {
		return err
	}
	shown, err := a.service(a.signer()).Show(a.ctx, text)
	if err != nil {
		return err
	}
	old := &shown.Machine
	if old.Gone() {
		token := "an ordinary token"
		if len(old.Tags) > 0 {
			token = "a token with `--tag " + tagsCell(old.Tags) + "`"
		}
		return control.Errorf(control.Refused, "%s has gone already: %s", old.Name, old.Reason).WithHint("its name is free, so %s will do, with `meshlock join --name`", token)
	} else if old.Target().StandsIn() {
		return control.Errorf(control.Refused, "%s cannot be replaced: %s", old.Name, old.Reason).WithHint("revoke it, and join with an ordinary token")
	}
	request.Replaces, request.Replaced, request.Depot = old.Name, old.Target(), cmp.Or(request.Depot, old.Depot)
	if len(request.Tags) == 0 {
		request.Tags = old.Tags
	}
	a.note("When the token is used, this signer spends a ticket to revoke %s in %s (%s).", old.Name, old.Depot, old.MeshIP)
	if ends := old.Ends(); ends != "" && request.MemberFor == 0 && request.Ephemeral == 0 {
		a.note("%s ends %s. The new machine does not, unless you add --member-for or --ephemeral.", old.Name, ends)
	}
	return nil
}

// expiryFlags are those of `policy set`.
type expiryFlags struct {
	cmd   *cobra.Command
	after string
	rate  uint8
}

func (f *expiryFlags) bind(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Flags().StringVar(&f.after, "expire-after", "", "suspend each machine that has been silent for this `duration`, such as 30d, or never")
	cmd.Flags().Uint8Var(&f.rate, "expire-rate", 0, "the `percentage` of a depot that may be suspended for that in a day")
}

func (f *expiryFlags) edit(edit *control.Edit) error {
	if edit.ExpireRate = ifGiven(f.cmd, "expire-rate", &f.rate); edit.ExpireRate != nil && (f.rate == 0 || f.rate > 100) {
		return invalid("--expire-rate takes a percentage from 1 to 100")
	}
	if !f.cmd.Flags().Changed("expire-after") {
		return nil
	}
	var after seconds
	if !slices.Contains([]string{"never", "off", "0"}, f.after) && (after.Set(f.after) != nil || after < proposal.LeastIdle) {
		return invalid("--expire-after takes a duration of at least %d s, such as 30d, or `never`, and not %q", proposal.LeastIdle, f.after)
	}
	edit.ExpireAfter = new(uint64(after))
	return nil
}

func expiryRow(table terminal.Table, authority *control.Authority) {
	if authority.ExpireAfter == 0 {
		table.Row("expiry", "never", "silence ends only ephemeral machines")
		return
	}
	table.Row("expiry", control.SecondsText(authority.ExpireAfter), "of silence suspend a machine, and at most "+strconv.Itoa(int(authority.ExpireRate))+"% of a depot in a day")
}

// termRows are those of one machine.
func termRows(table terminal.Table, m *control.Machine) {
	if ends := m.Ends(); ends != "" && !m.Gone() {
		table.Row("ends", ends)
	}
	if m.LastSeen != nil {
		table.Row("last seen", m.LastSeen.Text())
	}
}

// endsCell is a machine's term in a list.
func endsCell(t control.Term) string {
	switch {
	case t.MemberUntil.IsZero() && t.Ephemeral > 0:
		return "ephemeral"
	case t.MemberUntil.IsZero():
		return ""
	case t.Ephemeral > 0:
		return t.MemberUntil.Format(time.RFC3339) + ", ephemeral"
	}
	return t.MemberUntil.Format(time.RFC3339)
}

func seenCell(m *control.Machine) string {
	if m.LastSeen == nil {
		return ""
	}
	return m.LastSeen.Date()
}

// noteUnwitnessed warns of idle machines that may only be cut off.
func (a *app) noteUnwitnessed(machines []control.Machine) {
	var depots []string
	var unjudged []control.Machine
	for _, m := range machines {
		if seen := m.LastSeen; seen != nil && seen.SiteSilent {
			depots, unjudged = append(depots, m.Depot), append(unjudged, m)
		}
	}
	if count := len(depots); count > 0 {
		slices.Sort(depots)
		a.note("No neighbour answered this signer's roll call from the sites of %s, in %s, so their silence does not count. Those may be running, and only cut off:",
			terminal.Count(count, "machine"), terminal.Count(len(slices.Compact(depots)), "depot"))
		service.ListSome(a.note, unjudged)
	}
}

func (a *app) printReturning(machines []control.MachineReport) {
	if len(machines) == 0 {
		return
	}
	a.say("\nThese were suspended as idle, have started since, and ask to come back. Check that none was stolen, and `meshlock resume` it.")
	table := a.table("MACHINE", "DEPOT")
	for _, m := range machines {
		table.Row(m.Name, m.Depot)
	}
	table.Flush()
}
