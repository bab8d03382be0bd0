package cli

import (
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

// tokensThatReadmit asks for the live tokens with which some machines could join again: those of their depots, and those that admitted them.
// The answer only informs, so a failure is noted and does not fail the command.
func (a *app) tokensThatReadmit(machines []control.Machine) control.SomeTokens {
	if len(machines) == 0 {
		return control.SomeTokens{}
	}
	var asked []string
	for _, m := range machines {
		asked = append(asked, m.Depot, m.Identity.String())
	}
	slices.Sort(asked)
	live, err := call(a, a.signer(), control.ReadmittingRoute, slices.Compact(asked))
	if err != nil {
		a.note("The tokens that still work could not be listed: %v. `meshlock token list` shows them.", err)
	}
	a.noteUnloggedTokens()
	return live
}

// noteUnloggedTokens goes with an answer that names live tokens, while each signer knows only its own.
func (a *app) noteUnloggedTokens() {
	if status, err := a.runningStatus(a.signer()); err == nil && checkSwitched(status.Authority, "tokens") != nil {
		a.note("Until the network has switched to the new rules, this signer knows only its own tokens. Run `meshlock token list` on each of the others.")
	}
}

// noteSilentIssuers goes with the list of tokens in a network that began before the log held them. A signer logs
// its old tokens when it first runs after the switch, and one that had none leaves no trace of that.
func (a *app) noteSilentIssuers(status *control.Status) {
	var silent []string
	for _, s := range status.Authority.Signers {
		if s.State == control.SignerCurrent && status.Signer != nil && !slices.Contains(status.Signer.Signers, s.Name) {
			silent = append(silent, s.Name)
		}
	}
	if len(silent) == 0 {
		return
	}
	if old, err := a.mayLabelUnlogged(a.signer(), trust.LabelLost); old || err != nil {
		a.note("Not heard: %s. A signer that has not run since 0.8.0 may have tokens that this list lacks, and that work once it runs.", strings.Join(silent, ", "))
	}
}

// noteLiveTokens tells the operator what a revocation has left working.
func (a *app) noteLiveTokens(live control.SomeTokens) {
	if live.Count == 0 {
		return
	}
	a.note("Revoking ends no token. Whoever holds one of these could join again:")
	service.ListTokens(a.note, live)
	a.note("`meshlock token withdraw` ends tokens by ID, label or --depot.")
}
