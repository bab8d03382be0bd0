package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/servers"
	"meshlock/internal/lab/worker"
)

var hostRoles = []remote.Role{remote.RoleMachines, remote.RoleRelays, remote.RoleReplica, remote.RoleSigners, remote.RoleServers, remote.RoleAll}

func hostCommand() *cobra.Command {
	var config servers.Config
	var address string
	command := &cobra.Command{
		Use:   "host --conductor HOST:PORT --address HOST --role ROLE --dir DIR",
		Short: "Lend this host to one run of a conductor",
		Long: "Dials a `meshlab run --hosts N`, takes its share of the fleet, and exits when the run ends.\n" +
			"The other hosts must reach this one's address on TCP and UDP ports 2000 to 16383.",
		Example: "  meshlab host --conductor lab0:1900 --address lab7 --role machines --dir /var/tmp/lab",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return host(command.Context(), config, address) },
	}
	flags := command.Flags()
	flags.StringVar(&config.Conductor, "conductor", "", "the conductor's `HOST:PORT`")
	flags.StringVar(&address, "address", "", "the name or IPv4 address of this `HOST`, as the others reach it")
	flags.StringVar((*string)(&config.Role), "role", "", "hold machines, traffic relays, a replica, signers, servers (replicas and signers) or all")
	flags.StringVar(&config.Dir, "dir", "", "keep disks, logs and this host's record in `DIR`")
	for _, name := range []string{"conductor", "address", "role", "dir"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

func host(ctx context.Context, config servers.Config, address string) error {
	if !slices.Contains(hostRoles, config.Role) {
		return fmt.Errorf("--role is %q: want one of %v", config.Role, hostRoles)
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", address)
	if err != nil {
		return fmt.Errorf("--address: %w", err)
	}
	config.Address = addresses[0].Unmap()
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(config.Dir, record.Dir)); err == nil {
		return fmt.Errorf("%s already holds a run: remove it, or name another directory", config.Dir)
	}
	programs, err := findPrograms(ctx, config.Role != remote.RoleMachines && config.Role != remote.RoleRelays)
	if err != nil {
		return err
	}
	defer programs.remove()
	config.Meshlock, config.Meshlab = programs.meshlock, programs.meshlab
	return servers.Run(ctx, config)
}

// workerCommand is how a host starts its processes of machines.
func workerCommand() *cobra.Command {
	var config worker.Config
	command := &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return worker.Run(command.Context(), config) },
	}
	flags := command.Flags()
	flags.StringVar(&config.Conductor, "conductor", "", "")
	flags.TextVar(&config.Address, "address", netip.Addr{}, "")
	flags.StringVar(&config.Dir, "dir", "", "")
	flags.IntVar(&config.Number, "number", 0, "")
	flags.StringVar(&config.Metrics, "metrics", "", "")
	return command
}
