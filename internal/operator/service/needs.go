package service

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// A need is what an act has to do about one machine.
type need uint8

const (
	toDo need = iota
	// hasGone is a machine that is to be blocked, and was revoked or has left.
	hasGone
	// isSo is one that is already as the act would leave it.
	isSo
	// cannotBe is one that is to be let in, and that something else keeps out.
	cannotBe
)

// needOf takes the name of the signer that acts. A suspension by one other signer is not enough, since that signer could end it.
func needOf(act control.Act, m *control.Machine, own func() string) need {
	switch {
	case act.Blocks() && m.Gone():
		return hasGone
	case act == control.Suspend && m.Suspended != nil && (m.Suspended.Resumer == "" || m.Suspended.Resumer == own()):
		return isSo
	case act.Blocks(), act == control.Resume && m.State == control.StateSuspended, act == control.Reinstate && m.State == control.StateRevoked:
		return toDo
	case m.State == control.StateReinstated || m.Passage(false) != control.Barred:
		return isSo
	}
	return cannotBe
}

// isUnderWay reports whether a revocation or suspension of a machine is in force, sealed or not.
func isUnderWay(act control.Act, m *control.Machine) bool {
	return m.Gone() || m.Revoking() || act == control.Suspend && (m.Suspending || m.Suspended != nil)
}

// ownName asks for the signer's name only if that is needed. It gives "" if the signer does not say.
func (s Service) ownName(ctx context.Context) func() string {
	return sync.OnceValue(func() string {
		if status, err := s.RunningStatus(ctx); err == nil && status.Signer != nil {
			return status.Signer.Name
		}
		return ""
	})
}

var waysBackIn = map[string]string{
	control.StateRevoked:   "`meshlock reinstate` undoes a revocation",
	control.StateSuspended: "`meshlock resume` ends a suspension",
	control.StateLeft:      "a machine that left joins again with a token",
	control.StateCutOff:    "`meshlock sign --again` lets in a machine that is cut off",
	control.StateBlocked:   "repeat the command once what blocks it is sealed; `meshlock doctor` says what holds that up",
}

// refuseUnfit returns the error for machines that an act cannot let in, or nil if there are none.
func refuseUnfit(outcome string, unfit []control.Machine) error {
	if len(unfit) == 0 {
		return nil
	}
	code, hints := control.Unavailable, []string{}
	for _, m := range unfit {
		if m.State != control.StateBlocked {
			code = control.Refused
		}
		if !slices.Contains(hints, waysBackIn[m.State]) {
			hints = append(hints, waysBackIn[m.State])
		}
	}
	return control.Errorf(code, "%s, since that would not let in %s:\n  %s", outcome, terminal.Count(len(unfit), "machine"), statesOf(unfit)).
		WithHint("%s", strings.Join(hints, "; "))
}

// statesOf gives the first few machines a line each.
func statesOf(machines []control.Machine) string {
	var lines []string
	for _, m := range machines[:min(len(machines), MaxShown)] {
		lines = append(lines, terminal.Escape(strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", m.Name, m.State, m.Reason), ": ")))
	}
	if len(machines) > MaxShown {
		lines = append(lines, fmt.Sprintf("and %d more", len(machines)-MaxShown))
	}
	return strings.Join(lines, "\n  ")
}

// refuseReturns finds what would stop a reinstatement, and names the suspensions that it ends, before anyone is asked to confirm it.
func (r *run) refuseReturns(ctx context.Context) error {
	names, addresses := map[string]bool{}, map[netip.Addr]bool{}
	status, _ := r.service.RunningStatus(ctx) // it only informs
	for _, m := range r.result.Machines {
		if names[trust.FoldName(m.Name)] || addresses[m.MeshIP] {
			return control.Errorf(control.Refused, "%q cannot be reinstated together with another machine that had its name or address", m.Name).
				WithHint("give the machines by identity or in a file, and leave one of the two out")
		}
		if status.Authority != nil && slices.ContainsFunc(status.Authority.Relays, func(relay control.Relay) bool { return relay.Is(&m) }) {
			r.service.note("%s was a relay, and relays again only once `meshlock relay add` has been approved.", m.Name)
		}
		names[trust.FoldName(m.Name)], addresses[m.MeshIP] = true, true
	}
	for some := range slices.Chunk(control.Targets(r.result.Machines), trust.MaxItems) {
		review, err := callPast(ctx, r.service, control.AwaitsCloneAlarms, control.PreviewRoute, r.Act.Draft(some, control.Motive{}))
		if err != nil {
			return err
		} else if review.Problem != "" {
			return control.Errorf(control.Refused, "nothing was reinstated: %s", review.Problem).WithHint("give the other machines by identity or in a file")
		}
		listUnsuspended(r.service.note, review)
	}
	return nil
}
