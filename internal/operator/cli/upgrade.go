package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// upgradeFlags are the two steps of `policy set` that end an upgrade.
type upgradeFlags struct {
	cmd          *cobra.Command
	rules        uint32
	endOldAgents bool
}

func (f *upgradeFlags) bind(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Flags().Uint32Var(&f.rules, "rules", 0, "switch to this `version` of the log's rules, once the servers are upgraded")
	cmd.Flags().BoolVar(&f.endOldAgents, "end-old-agents", false, "end support for agents of 0.9.1, for good")
}

// setPolicy shows which nodes a step of an upgrade would leave behind, before it asks.
func (a *app) setPolicy(edit control.Edit, flags *upgradeFlags) error {
	edit.Rules, edit.EndOldAgents = ifGiven(flags.cmd, "rules", &flags.rules), flags.endOldAgents
	vet := func(control.Review) (err error) {
		if edit.Rules != nil {
			err = a.noteOldServers()
		}
		if err == nil && edit.EndOldAgents {
			err = a.noteOldAgents()
		}
		return err
	}
	return a.proposeWith(control.Draft{Edit: edit}, proposalSteps{vet: vet})
}

func (a *app) noteOldServers() error {
	status, err := a.runningStatus(a.signer())
	if err == nil && status.Signer != nil && status.Signer.Unswitched != "" {
		a.note("As this signer hears them, %s.", status.Signer.Unswitched)
	}
	return err
}

// noteOldAgents polls the fleet, and says what it found.
func (a *app) noteOldAgents() error {
	fleet, err := a.askFleet(control.FleetQuery{}, false)
	old, unheard := 0, fleet.Machines
	for release, machines := range fleet.Releases {
		if unheard -= machines; control.IsOldRelease(release) {
			old += machines
		}
	}
	if err == nil {
		a.note("Of %s, %d run 0.9.1 or older, and %d did not answer. `meshlock fleet` lists them.", terminal.Count(fleet.Machines, "machine"), old, unheard)
	}
	return err
}

func describeRules(authority *control.Authority) string {
	if authority.OldAgentsEnded {
		return "is the version of the log's rules"
	}
	return "is the version of the log's rules; agents of 0.9.1 are still supported"
}

// listedSigner and listedReplica add the release that the local node has heard, if any.
type (
	listedSigner struct {
		control.Signer
		Release string `json:"release,omitempty"`
	}
	listedReplica struct {
		control.Replica
		Release string `json:"release,omitempty"`
	}
)

// serverReleases is empty on a machine, which hears no server's release.
func (a *app) serverReleases() (map[trust.PublicKey]string, error) {
	status, err := a.runningStatus(a.client(anyRole...))
	return status.Releases, err
}
