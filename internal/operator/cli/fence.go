package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/daemon"
)

// agentFence is hidden because it is for meshlock-fence.service, not for people.
func (a *app) agentFence() *cobra.Command {
	return &cobra.Command{
		Use:    "fence",
		Short:  "Keep mesh addresses off the default route until the agent starts",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: a.run(func([]string) error {
			dir := a.dir(home.Agent)
			fenced, err := daemon.Fence(dir)
			if err != nil {
				return err
			}
			return a.print(map[string]bool{"fenced": fenced}, func() {
				if fenced {
					a.say("Mesh addresses are unreachable except through the agent.")
				} else {
					a.say("No route was set: %s holds no machine that uses a TUN device.", dir)
				}
			})
		}),
	}
}
