package cli

import (
	"slices"
	"strconv"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// tokensThatReadmit asks for the live tokens with which some machines could join their depots again.
// The answer only informs, so a failure is noted and does not fail the command.
func (a *app) tokensThatReadmit(machines []control.Machine) control.SomeTokens {
	if len(machines) == 0 {
		return control.SomeTokens{}
	}
	depots := make([]string, len(machines))
	for i, m := range machines {
		depots[i] = m.Depot
	}
	slices.Sort(depots)
	live, err := call(a, a.signer(), control.ReadmittingRoute, slices.Compact(depots))
	if err != nil {
		a.note("The tokens that still work could not be listed: %v. `meshlock token list` shows them.", err)
	}
	return live
}

// noteLiveTokens tells the operator what a revocation has left working.
func (a *app) noteLiveTokens(live control.SomeTokens) {
	if live.Count == 0 {
		return
	}
	a.note("Revoking ends no token. Whoever holds one of these could join again:")
	listTokens(a.note, live)
	a.note("`meshlock token withdraw` ends tokens by ID, label or --depot.")
}

// describeEnds is the part of a plan that names the tokens and permits that end with a signer or a recovery.
func describeEnds(line func(string, ...any), ends control.Ends) {
	if ends.TokensEnded.Count > 0 {
		line("It ends %s:", terminal.Count(ends.TokensEnded.Count, "live token"))
		listTokens(line, ends.TokensEnded)
	}
	if len(ends.PermitsEnded) > 0 {
		line("It ends %s:", terminal.Count(len(ends.PermitsEnded), "permit"))
		for _, p := range ends.PermitsEnded {
			line("  permit %q of %s", p.Label, p.Issuer)
		}
	}
}

func listTokens(line func(string, ...any), some control.SomeTokens) {
	const shown = 10
	listed := some.Tokens[:min(len(some.Tokens), shown)]
	for _, t := range listed {
		depot, label := "any depot", ""
		if t.Depot != "" {
			depot = depotNames([]string{t.Depot})
		}
		if t.Label != "" {
			label = ", labelled " + strconv.Quote(t.Label)
		}
		line("  token %s of %s for %s%s: %s left, until %s", short(t.ID), t.Issuer, depot, label, terminal.Count(t.Uses-t.Used, "use"), t.Expires.Format(time.RFC3339))
	}
	if more := some.Count - len(listed); more > 0 {
		line("  and %d more, which `meshlock token list` shows", more)
	}
}
