package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
)

func init() {
	register(groupMachines, (*app).revokeCommand, (*app).suspendCommand, (*app).resumeCommand, (*app).reinstateCommand)
}

const (
	namingHelp = `Run it on a signer. A machine is given by its name, mesh address or key. With
--yes, a name or address that an earlier revoked machine had is refused, so that a
late repeat spares the replacement. Scripts should give identities.`
	aloneHelp = `One signer may do this to a few machines alone, and that works even with the
replicas and the other signers down. Beyond its budget, or for a relay, the command
makes proposals for other signers to approve, and exits with code 7.`
)

func (a *app) revokeCommand() *cobra.Command {
	return a.actCommand(control.Revoke, &cobra.Command{
		Use:   "revoke MACHINE... | --csv FILE | --owner OWNER",
		Short: "Put machines out of the network (on a signer)",
		Long: `Put machines out of the network, at once. Their names and mesh addresses become
free. Only approvers can undo it, with "meshlock reinstate".

` + namingHelp + "\n\n" + aloneHelp + `

It ends no token. It lists the tokens with which the machines could join again,
and "meshlock depot close" ends a depot's tokens and machines together.

` + machinesCSVHelp + ` Machines that have
already gone are passed over, so an interrupted run is safe to repeat.`,
		Example: "  meshlock revoke laptop-17 --reason INC-42 --actor jsmith\n  meshlock revoke --csv lost-tills.csv --dry-run",
	})
}

func (a *app) suspendCommand() *cobra.Command {
	return a.actCommand(control.Suspend, &cobra.Command{
		Use:   "suspend MACHINE... | --csv FILE | --depot DEPOT | --owner OWNER",
		Short: "Block machines until they are resumed (on a signer)",
		Long: `Block machines as quickly as "meshlock revoke" does, and keep their names and mesh
addresses for them. "meshlock resume" lets them back in, with nobody touching them.

` + namingHelp + "\n\n" + aloneHelp + "\n\n" + machinesCSVHelp,
		Example: "  meshlock suspend laptop-17 --reason INC-42 --wait\n  meshlock suspend --depot hull --dry-run",
	})
}

func (a *app) resumeCommand() *cobra.Command {
	return a.actCommand(control.Resume, &cobra.Command{
		Use:   "resume MACHINE... | --csv FILE | --depot DEPOT",
		Short: "Let suspended machines back in (on a signer)",
		Long: `Let suspended machines back in. It needs a quorum. A signer may end alone what it
alone has suspended. For any other suspension the command makes a proposal, and
exits with code 7. A machine that has been revoked too stays out.

` + namingHelp + "\n\n" + machinesCSVHelp,
		Example: "  meshlock resume laptop-17 --reason 'INC-42 is closed'\n  meshlock resume --depot hull",
	})
}

func (a *app) reinstateCommand() *cobra.Command {
	return a.actCommand(control.Reinstate, &cobra.Command{
		Use:   "reinstate MACHINE... | --csv FILE | --since HEIGHT [--depot DEPOT]",
		Short: "Propose to undo the revocation of machines (on a signer)",
		Long: `Propose to undo the revocation of machines. It exits with code 7 until other
signers approve. Each machine then comes back by itself, with its identity, name
and mesh address, and a new node key. One that is off comes back when it starts.

` + copyWarning + `
So reinstate no machine that was lost or stolen: wipe it, and let it join again.

It is refused for a machine that left, that has had a clone alarm, that a stolen
signer's cut-off leaves out, or whose name or address another has taken. A name stands
for the last machine that had it.

` + machinesCSVHelp,
		Example: "  meshlock reinstate till-7\n  meshlock reinstate --depot hull --since 1200 --dry-run",
	})
}
