package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
)

func (a *app) agentLoginPage() *cobra.Command {
	return &cobra.Command{
		Use:   "login-page",
		Short: "Let this host reach the login page of a guest network that uses the mesh's addresses",
		Long: `A guest network may use addresses that machines of the mesh have, or may have got
since this machine last heard. Those stay with the mesh, so the network's login
page does not open. For five minutes, this gives the network its gateway, its
resolvers, and the web ports of the addresses that no known machine has had. What
programs send there meanwhile leaves in clear.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error {
			page, err := call(a, a.agent(), control.LoginPageRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(page, func() {
				a.say("Log in to the network on %s before %s.", page.Device, page.Until.Local().Format(time.TimeOnly))
				if len(page.Taken) > 0 {
					a.say("Meanwhile %s lead to that network, in clear, and not to machines.", strings.Join(page.Taken, ", "))
				}
				if page.Withheld.IsValid() {
					a.say("The gateway's address, %s, stays with the machine whose web server this host has used. Only --exclude gives it away.", page.Withheld)
				}
			})
		}),
	}
}
