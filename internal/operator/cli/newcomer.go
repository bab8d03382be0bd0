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
		return nil
	}})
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
