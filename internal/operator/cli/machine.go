package cli

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func init() { register(groupMachines, (*app).pingCommand, (*app).rotateCommand, (*app).leaveCommand) }

const enforcedHere = "this is what the two machines enforce at their own heads; `meshlock why` on a signer answers for the network"

func (a *app) pingCommand() *cobra.Command {
	var count int
	cmd := &cobra.Command{
		Use:   "ping MACHINE",
		Short: "Reach a peer through WireGuard, or say why not (on a machine)",
		Long: `Reach a peer through WireGuard, or say why not. Run it on a machine. It tells what
this machine and the peer enforce at their own heads, and needs no signer or replica.
Access rules do not stop it, so it also says which ports they open between the two.

` + "`meshlock why` on a signer or replica answers for the network.",
		Args: cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			if count < 1 {
				return invalid("--count must be at least 1")
			}
			if ip, err := netip.ParseAddr(args[0]); err == nil && !trust.MeshPrefix.Contains(ip) {
				return invalid("%s is not a mesh address", ip)
			}
			var pongs []control.Pong
			for len(pongs) < count {
				pong, err := call(a, a.agent(), control.PingRoute, args[0])
				if control.Is(err, control.Refused) && control.AsError(err).Hint == "" {
					err = control.AsError(err).WithHint(enforcedHere)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", args[0], err)
				}
				if pongs = append(pongs, pong); !a.json {
					a.say("answer from %s (%s) in %v, %s", pong.Peer.Name, pong.Peer.MeshIP, pong.RoundTrip.Round(10*time.Microsecond), describePath(pong.Relay))
				}
				if len(pongs) < count {
					time.Sleep(200 * time.Millisecond)
				}
			}
			return a.print(pongs, func() {
				a.sayAccess(pongs[len(pongs)-1])
				a.note("Note: %s.", enforcedHere)
			})
		}),
	}
	cmd.Flags().IntVarP(&count, "count", "c", 1, "how many times")
	return cmd
}

func (a *app) leaveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "leave",
		Short: "Retire this machine from the mesh",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := a.confirm("Retire this machine? Coming back takes a new token."); err != nil {
				return err
			}
			left, err := call(a, a.agent(), control.LeaveRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(left, func() {
				if left.Abandoned {
					a.say("This machine had not finished joining. Its keys and its token are erased.")
					a.say("If it made an application for `meshlock sign`, do not sign that. If `meshlock show` on a signer lists it, revoke it there to free its name.")
				} else {
					a.say("This machine has left the mesh.")
				}
			})
		}),
	}
}
