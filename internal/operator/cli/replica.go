package cli

import (
	"cmp"
	"crypto/rand"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
)

func init() { register(groupSetUp, (*app).replicaCommand) }

func (a *app) replicaCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "replica", Aliases: []string{"replicas", "coordinator"}, Short: "Run, list, replace and move the coordinator's replicas"},
		(*app).replicaKeygen, (*app).replicaRun, (*app).replicaList, (*app).replicaAdd, (*app).replicaRemove, (*app).replicaReplace, (*app).replicaMove, (*app).replicaSet)
}

// checkAddress refuses what others could not dial.
func checkAddress(what, address string) error {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 32)
	if ip, _ := netip.ParseAddr(host); err != nil || host == "" || ip.IsUnspecified() || number == 0 || number > 65535 || len(address) > trust.MaxAddress {
		return invalid("%s %q is not a host and port that others can dial", what, address).WithHint("for example replica1.example.com:7410")
	}
	return nil
}

func (a *app) replicaKeygen() *cobra.Command {
	var address, listen string
	cmd := &cobra.Command{
		Use:     "keygen --address HOST:PORT",
		Aliases: []string{"init"},
		Short:   "Make a replica's key and directory, and print its public card",
		Example: "  meshlock replica keygen --address replica1.example.com:7410 > replica1.card",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := checkAddress("--address", address); err != nil {
				return err
			}
			dir := a.dir(home.Replica)
			return dir.AsOwner(func() error {
				card, err := dir.NewReplica(trust.GenerateKey(rand.Reader), address, home.Config{Listen: cmp.Or(listen, listenFor(address))})
				if err != nil {
					return err
				}
				return a.printCard(dir, card)
			})
		}),
	}
	cmd.Flags().StringVar(&address, "address", "", "the `host:port` at which signers and machines reach this replica")
	cmd.Flags().StringVar(&listen, "listen", "", "the `host:port` to bind (default: that port on every interface, unless the address is a loopback one)")
	return cmd
}

func listenFor(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
		return address
	}
	return ":" + port
}

func (a *app) replicaRun() *cobra.Command {
	var flags runFlags
	var listen string
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run a replica until it is stopped",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			options, err := a.ledgerOptions(&flags, home.Replica)
			if err != nil {
				return err
			}
			options.Config.Listen = cmp.Or(listen, options.Config.Listen)
			return options.Dir.AsOwner(func() error { return daemon.RunReplica(a.ctx, options) })
		}),
	}
	flags.bind(cmd, home.Replica)
	cmd.Flags().StringVar(&listen, "listen", "", "the `host:port` to bind, in place of the one in config.json")
	return cmd
}

func (a *app) replicaList() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "list",
		Short: "List the replicas that the log names",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			authority, err := a.currentAuthority()
			if err != nil {
				return err
			}
			releases, err := a.serverReleases()
			if err != nil {
				return err
			}
			listed := make([]listedReplica, len(authority.Replicas))
			for i, replica := range authority.Replicas {
				listed[i] = listedReplica{replica, releases[replica.Key]}
			}
			return a.print(listed, func() {
				table := a.table("ADDRESS", "KEY", "RELEASE")
				for _, replica := range listed {
					table.Row(replica.Address, replica.Key, cmp.Or(replica.Release, "-"))
				}
				table.Flush()
			})
		}),
	})
}

func (a *app) readReplicas(cardFiles []string) (replicas []trust.Coordinator, err error) {
	cards, err := a.readCards(cardFiles, home.Replica)
	for _, card := range cards {
		replicas = append(replicas, card.Coordinator())
	}
	return replicas, err
}

func (a *app) setReplicas(edit control.Edit, cardFiles []string) (err error) {
	if edit.SetReplicas, err = a.readReplicas(cardFiles); err != nil {
		return err
	}
	return a.proposeServers(edit)
}

func (a *app) replicaSet() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "set CARD...",
		Short: "Propose these replicas in place of all the present ones (on a signer)",
		Args:  cobra.MinimumNArgs(1),
		RunE:  a.run(func(args []string) error { return a.setReplicas(control.Edit{DropAllReplicas: true}, args) }),
	})
}

func (a *app) replicaAdd() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "add CARD...",
		Short: "Propose more replicas (on a signer)",
		Args:  cobra.MinimumNArgs(1),
		RunE:  a.run(func(args []string) error { return a.setReplicas(control.Edit{}, args) }),
	})
}

func (a *app) replicaRemove() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "remove ADDRESS|KEY...",
		Short: "Propose to stop using replicas (on a signer)",
		Args:  cobra.MinimumNArgs(1),
		RunE: a.run(func(args []string) error {
			return a.propose(control.Draft{Edit: control.Edit{DropReplicas: args}})
		}),
	})
}

func (a *app) replicaReplace() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "replace ADDRESS|KEY CARD",
		Short: "Propose a new replica in place of an old one (on a signer)",
		Long: `Propose a new replica in place of an old one. Run it on a signer.

Start the new replica first, with ` + "`replica keygen` and `replica run --genesis`" + `. It
copies the log while it waits, and joins when the change is sealed.

A replica that only lost its data needs no replacing: start it again.`,
		Args: cobra.ExactArgs(2),
		RunE: a.run(func(args []string) error { return a.setReplicas(control.Edit{DropReplicas: args[:1]}, args[1:]) }),
	})
}

func (a *app) replicaMove() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "move ADDRESS|KEY NEW_ADDRESS",
		Short: "Propose a new address for a replica (on a signer)",
		Long: `Propose a new address for a replica, which keeps its key. Run it on a signer.
Once the change is sealed, restart the replica there, with --listen if need be.`,
		Args: cobra.ExactArgs(2),
		RunE: a.run(func(args []string) error {
			if err := checkAddress("the new address", args[1]); err != nil {
				return err
			}
			authority, err := a.authority()
			if err != nil {
				return err
			}
			at := slices.IndexFunc(authority.Replicas, func(r control.Replica) bool { return r.Address == args[0] || proposal.NamesKey(args[0], r.Key) })
			if at < 0 { // a repeat
				at = slices.Index(authority.Replicas, control.Replica{Address: args[1], Key: authority.Moved[args[0]]})
			}
			if at >= 0 {
				moved := trust.Coordinator{Address: args[1], Key: authority.Replicas[at].Key}
				return a.propose(control.Draft{Edit: control.Edit{SetReplicas: []trust.Coordinator{moved}}})
			}
			return control.Errorf(control.NotFound, "no such replica: %q", args[0]).WithHint("`meshlock replica list` shows them")
		}),
	})
}
