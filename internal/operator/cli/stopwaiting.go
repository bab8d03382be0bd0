package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
)

func (a *app) agentStopWaiting() *cobra.Command {
	return &cobra.Command{
		Use:   "stop-waiting",
		Short: "Let a machine that has lost state pass traffic without hearing from the signers",
		Long: `A machine that has booted on a read-only disk, or has lost its journal, passes no
traffic until signers have confirmed what it must enforce. This ends that wait.
The machine may then let in a peer whose revocation it has forgotten, until it
reaches a node that knows of the revocation.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := a.confirm("Pass traffic, although this machine may have forgotten a revocation?"); err != nil {
				return err
			}
			done, err := call(a, a.agent(), control.StopWaitingRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(done, func() { a.say("This machine no longer waits for the signers.") })
		}),
	}
}
