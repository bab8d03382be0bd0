package service

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// DescribeReview gives the lines of a plan, for the commands and the dashboard. It never shortens what an approver signs.
func DescribeReview(line func(string, ...any), review control.Review) {
	switch {
	case review.Summary == "":
	case review.Running == nil:
		line("%s.", review.Summary)
	case *review.Running == 0:
		line("%s; none answered a poll just now.", review.Summary)
	case *review.Running == 1:
		line("%s; 1 is running.", review.Summary)
	default:
		line("%s; %d are running.", review.Summary, *review.Running)
	}
	line("The proposal would:")
	for _, does := range review.Does {
		line("  %s", does)
	}
	if len(review.Does) > MaxShown {
		line("That is %d steps in all.", len(review.Does))
	}
	ListAccess(line, review.Access)
	if review.CutOff != nil {
		line("It hands over %s, and shuts out %d.", terminal.Count(review.Adopted, "machine"), len(review.ShutOut))
		ListSome(line, review.ShutOut)
		if review.MayLack != "" {
			line("That leaves out any blocks that this signer lacks: %s.", review.MayLack)
			line("If a signer is removed as stolen, every machine that it admitted in those is SHUT OUT too.")
		}
		if review.Unknown > 0 {
			line("Any of %s may be its too: their vouchers are unknown since a recovery, and `meshlock list --state unknown` has them.", terminal.Count(review.Unknown, "more machine"))
		}
	}
	if note := review.Note; note != nil && note.Permit != (trust.PublicKey{}) {
		line("It was asked for by permit %q (%.16s).", note.PermitLabel, note.Permit)
	}
	describeEnds(line, review.Ends)
	listDenied(line, review)
	listUnsuspended(line, review)
	if review.Problem != "" {
		line("It cannot take effect: %s.", review.Problem)
	}
	if len(review.Approved) > 0 {
		line("Approved so far by: %s.", strings.Join(review.Approved, ", "))
	}
	if len(review.Retracted) > 0 {
		line("DISCARDED by: %s.", strings.Join(review.Retracted, ", "))
	}
}

func listUnsuspended(line func(string, ...any), review control.Review) {
	for _, sentence := range review.Unsuspends {
		line("%s", sentence)
	}
}

// listDenied leaves none out, since the alarm that follows names only a few.
func listDenied(line func(string, ...any), review control.Review) {
	commands := func(machines []control.Machine) {
		for _, m := range machines {
			line("  meshlock revoke %s  # %s in %s (%s)", m.Identity, m.Name, m.Depot, m.MeshIP)
		}
	}
	if count := len(review.RevokedFirst); count > 0 {
		line("It first REVOKES %s that the removed signer has revoked, and the log has yet to.", terminal.Count(count, "machine"))
		if review.CutOff != nil {
			line("If a thief made those revocations, propose the removal with --release instead.")
		}
	}
	if count := len(review.Released); count > 0 {
		line("It LETS BACK IN %s that unsealed revocations or suspensions block here. Revoke again first any that must stay out:", terminal.Count(count, "machine"))
		commands(review.Released)
		line("A revocation that the log seals before this still stands. `meshlock reinstate` undoes that.")
	}
	if count := len(review.LeftOver); count > 0 {
		line("It leaves %s blocked and unsealed. Revoke them, or run `meshlock signer release` afterwards:", terminal.Count(count, "machine"))
		commands(review.LeftOver)
	}
	if count := len(review.StaysIn); count > 0 {
		line("It does NOT shut out %s that an earlier removal kept. Revoke any that must go:", terminal.Count(count, "machine"))
		commands(review.StaysIn)
	}
	if len(review.Voids) > 0 {
		line("It ENDS the other open proposals, which must then be made again: %s.", strings.Join(review.Voids, ", "))
	}
}

// DescribeNote gives a note its line, unless it is nil.
func DescribeNote(line func(string, ...any), note *control.Note) {
	if note != nil {
		line("At height %d, %s noted: %s.", note.Height, cmp.Or(note.Signer, "approvers"), note)
	}
}

// describeEnds is the part of a plan that says what a signer's removal or a recovery does to tokens and permits.
func describeEnds(line func(string, ...any), ends control.Ends) {
	tokens := func(heading string, some control.SomeTokens) {
		if some.Count > 0 {
			line(heading, terminal.Count(some.Count, "live token"))
			ListTokens(line, some)
		}
	}
	permits := func(heading string, list []control.Permit) {
		if len(list) > 0 {
			line(heading, terminal.Count(len(list), "permit"))
		}
		for _, p := range list {
			line("  permit %q of %s, with the key %.16s", p.Label, p.Issuer, p.Key)
		}
	}
	tokens("It ends %s:", ends.TokensEnded)
	permits("It ends %s:", ends.PermitsEnded)
	tokens("It leaves %s in force, which `meshlock token withdraw` can end:", ends.TokensKept)
	permits("It leaves %s in force, which `meshlock permit withdraw` can end:", ends.PermitsKept)
	permits("It leaves %s unable to revoke or suspend, until another signer runs `meshlock permit accept`:", ends.PermitsDisarmed)
}

// ListTokens gives the first few tokens a line each.
func ListTokens(line func(string, ...any), some control.SomeTokens) {
	const shown = 10
	listed := some.Tokens[:min(len(some.Tokens), shown)]
	for _, t := range listed {
		depot, label := "any depot", ""
		if t.Depot != "" {
			depot = "depot " + strconv.Quote(t.Depot)
		}
		if t.Label != "" {
			label = ", labelled " + strconv.Quote(t.Label)
		}
		line("  token %.16s of %s for %s%s: %s left, until %s", t.ID, t.Issuer, depot, label, terminal.Count(t.Uses-t.Used, "use"), t.Expires.Format(time.RFC3339))
	}
	if more := some.Count - len(listed); more > 0 {
		line("  and %d more, which `meshlock token list` shows", more)
	}
}
