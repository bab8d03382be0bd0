package cli

import (
	"fmt"
	"strings"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/signer/admit"
)

// refuseLateRepeat guards a depot that has been used again since a closure. A repeat of that closure must spare what came
// later, a new one must not, and the two commands look the same. So only a person may go on, who is told first.
func (a *app) refuseLateRepeat(client *control.Client, depots []string, machines []control.Machine) error {
	var reopened, leftOver []string
	var tokens []control.Token
	for _, depot := range depots {
		closed, err := call(a, client, control.FirstClosureRoute, depot)
		if err == nil && closed.Height > 0 && tokens == nil {
			tokens, err = call(a, client, control.TokenListRoute, control.None{})
		}
		if err != nil {
			return err
		} else if closed.Height == 0 {
			continue
		}
		earlier, later := splitAtClosure(machines, depot, closed.Height)
		when := fmt.Sprintf("the tokens for depot %q were withdrawn at height %d", depot, closed.Height)
		if closed.Lost {
			when = fmt.Sprintf("depot %q may have been closed in the blocks that are lost from height %d on", depot, closed.Height)
		} else {
			leftOver = append(leftOver, earlier...)
		}
		if live := countLive(tokens, depot); later+live > 0 {
			reopened = append(reopened, fmt.Sprintf("%s, and it has since gained %s and %s", when, terminal.Count(later, "machine"), terminal.Count(live, "live token")))
		}
	}
	if len(reopened) == 0 {
		return nil
	} else if !a.yes || a.dryRun {
		a.note("This also ends what came after an earlier closure:\n  %s", strings.Join(reopened, "\n  "))
		return nil
	}
	hint := "to end those too, leave out --yes, or use `meshlock token withdraw --depot` and `meshlock revoke`"
	if len(leftOver) > 0 {
		hint += "; to finish the earlier closure, run `meshlock revoke --yes " + strings.Join(leftOver, " ") + "`"
	}
	return control.Errorf(control.Refused, "this may be a repeat that would end later tokens and machines; nothing was changed:\n  %s", strings.Join(reopened, "\n  ")).WithHint("%s", hint)
}

// splitAtClosure returns the identities of a depot's machines that a closure at some height covered, and counts the others.
func splitAtClosure(machines []control.Machine, depot string, closed uint64) (earlier []string, later int) {
	for _, m := range machines {
		switch {
		case !admit.SameDepot(m.Depot, depot):
		case cameAfter(m, closed) || m.Target().StandsIn(): // the height of a stand-in's admission is lost
			later++
		default:
			earlier = append(earlier, m.Identity.String())
		}
	}
	return earlier, later
}

// cameAfter reports whether a machine may have come to its depot above a height. Its record does not tell a move from a rename.
func cameAfter(m control.Machine, height uint64) bool { return max(m.Admitted, m.Relabelled) > height }

func countLive(tokens []control.Token, depot string) (live int) {
	for _, t := range tokens {
		if t.State == control.TokenValid && t.Depot != "" && admit.SameDepot(t.Depot, depot) {
			live++
		}
	}
	return live
}
