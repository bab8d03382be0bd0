package cli

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// proposeServers proposes a change that may add a signer or a replica, and says what one needs in order to find the log.
func (a *app) proposeServers(edit control.Edit) error {
	return a.proposeWith(control.Draft{Edit: edit}, proposalSteps{vet: func(preview control.Review) error {
		var p proposal.Proposal
		if err := p.UnmarshalText([]byte(preview.Proposal)); err != nil {
			return err
		}
		if flags := newcomerFlags(&p); flags != "" {
			a.note("Most replicas are not those of the genesis, so a new server is sure to find the log only if it is first run with:\n  %s", flags)
		}
		err := a.checkNewReplicas(&p)
		if err != nil && a.dryRun {
			a.note("This would be refused now: %v.", err)
			return nil
		}
		return err
	}})
}

// checkNewReplicas refuses new replicas that do not run, if the group would have no majority without them. No later change could undo that.
func (a *app) checkNewReplicas(p *proposal.Proposal) error {
	group := p.Change().Authority.Coordinators
	isNew := func(replica trust.Coordinator) bool { return !slices.Contains(p.Authority().Coordinators, replica) }
	if !slices.ContainsFunc(group, isNew) {
		return nil
	}
	// The signer calls them, since only its service may have the settings of a proxy.
	failures, err := call(a, a.signer(), control.ReachRoute, group)
	if err != nil {
		return err
	}
	running, absent := 0, []string{}
	for i, failure := range failures {
		if failure == "" {
			running++
		} else if isNew(group[i]) {
			absent = append(absent, fmt.Sprintf("%s (%s)", group[i].Address, failure))
		}
	}
	if 2*running > len(group) || len(absent) == 0 {
		return nil
	}
	return control.Errorf(control.Unavailable, "only %d of the %d replicas would be running, which is no majority; these new ones do not answer: %s", running, len(group), strings.Join(absent, ", ")).
		WithHint("nothing was proposed; start each with `meshlock replica run --genesis FILE`, and repeat the command")
}

// newcomerFlags names the current replicas, if a majority of them could run without any that the genesis names.
// A new server knows only those, and nobody dials it.
func newcomerFlags(p *proposal.Proposal) string {
	first, current := p.Proof[0].Summary.Authority.Coordinators, p.Authority().Coordinators
	later := slices.DeleteFunc(slices.Clone(current), func(replica trust.Coordinator) bool { return slices.Contains(first, replica) })
	if 2*len(later) <= len(current) {
		return ""
	}
	var flags []string
	for _, replica := range current {
		flags = append(flags, fmt.Sprintf("--coordinator %s=%s", replica.Address, replica.Key))
	}
	return strings.Join(flags, " ")
}
