package cli

import (
	"cmp"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
	"meshlock/internal/role/agent"
)

func init() { register(groupSetUp, (*app).agentCommand) }

func (a *app) agentCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "agent", Short: "Run the agent that puts this machine on the mesh"},
		(*app).agentRun, (*app).agentConfigure, (*app).agentStopWaiting, (*app).agentLoginPage, (*app).agentFence)
}

// meshFlags are an agent's settings. Only those that are given replace the saved ones.
type meshFlags struct {
	cmd   *cobra.Command
	given home.Config
}

func (f *meshFlags) bind(cmd *cobra.Command) {
	f.cmd = cmd
	flags, c := cmd.Flags(), &f.given
	flags.StringVar(&c.Listen, "listen", daemon.DefaultListen, "the `ip:port` for other machines, TCP and UDP")
	flags.StringVar(&c.Advertise, "advertise", "", "the `ip:port` that they dial (default: the address from which a replica is reached)")
	flags.Uint16Var(&c.WireGuardPort, "wireguard-port", 0, "WireGuard's UDP `port` (default: the one after --listen's)")
	flags.StringVar(&c.TUN, "tun", "", "the network `device` (default meshlock0, if this user may make one)")
	flags.StringSliceVar(&c.Exclude, "exclude", nil, "leave this `range` within 100.64.0.0/10 to the host's own network, in clear (repeatable)")
	flags.StringSliceVar(&c.MustLetIn, "must-let-in", nil, "say \"not ready\" while the host's firewall drops calls from this mesh `address or range` (repeatable)")
	flags.StringVar(&c.ConnectionLog, "connection-log", "", "append a JSON line for each connection with a peer to this `file`; refusals are in the agent's log anyway")
	flags.BoolVar(&c.Userspace, "userspace", false, "make no device: programs use --socks, --forward and --expose")
	flags.StringVar(&c.SOCKS, "socks", "", "in userspace, run a SOCKS5 proxy into the mesh on this `host:port`")
	flags.StringArrayVar(&c.Forward, "forward", nil, "in userspace, relay a local port to a peer, by name or mesh address: `127.0.0.1:8080=web1:80` (repeatable)")
	flags.StringArrayVar(&c.Expose, "expose", nil, "in userspace, let peers reach a local port: `80=127.0.0.1:8080` (repeatable)")
	flags.StringVar(&c.DNS, "dns", "", "also answer DNS on this loopback `ip:port`; \"off\" answers it nowhere")
	flags.Uint16Var(&c.RelayLimit, "relay-limit", 0, "on a relay, the `Mbit/s` that any one machine may send through it (default: no limit)")
	flags.BoolVar(&c.Direct, "direct", false, "follow a replica directly, and not through the depot's relays")
}

func overlay[T any](f *meshFlags, flag string, into *T, given T) {
	if f.cmd.Flags().Changed(flag) {
		*into = given
	}
}

// config returns the directory's settings under the flags. A new directory has the defaults.
func (f *meshFlags) config(dir home.Dir) (home.Config, error) {
	c, err := dir.ConfigOf(home.Agent)
	if errors.Is(err, home.ErrNotSetUp) {
		c = home.Config{Role: home.Agent}
	} else if err != nil {
		return c, err
	}
	if f.given.TUN != "" {
		c.Userspace, c.SOCKS, c.Forward, c.Expose = false, "", nil, nil
	} else if f.given.Userspace {
		c.TUN = ""
	}
	inUserspace := daemon.KeepsToUserspace(dir, c)
	overlay(f, "listen", &c.Listen, f.given.Listen)
	overlay(f, "advertise", &c.Advertise, f.given.Advertise)
	overlay(f, "wireguard-port", &c.WireGuardPort, f.given.WireGuardPort)
	overlay(f, "tun", &c.TUN, f.given.TUN)
	overlay(f, "exclude", &c.Exclude, f.given.Exclude)
	overlay(f, "must-let-in", &c.MustLetIn, f.given.MustLetIn)
	overlay(f, "connection-log", &c.ConnectionLog, f.given.ConnectionLog)
	overlay(f, "userspace", &c.Userspace, f.given.Userspace)
	overlay(f, "socks", &c.SOCKS, f.given.SOCKS)
	overlay(f, "forward", &c.Forward, f.given.Forward)
	overlay(f, "expose", &c.Expose, f.given.Expose)
	overlay(f, "dns", &c.DNS, f.given.DNS)
	overlay(f, "relay-limit", &c.RelayLimit, f.given.RelayLimit)
	overlay(f, "direct", &c.Direct, f.given.Direct)
	if inUserspace && !daemon.WantsUserspace(c) && !f.cmd.Flags().Changed("userspace") {
		c.Userspace = true // a TUN device would let peers reach every port
	}
	if err := daemon.CheckAgentConfig(dir, c); err != nil {
		return c, invalid("%v", err)
	}
	return c, nil
}

// save writes the settings, and makes the directory if need be.
func (f *meshFlags) save(dir home.Dir) (home.Config, error) {
	config, err := f.config(dir)
	if err == nil {
		err = dir.Make()
	}
	if err == nil {
		err = dir.AsOwner(func() error { return dir.SaveConfig(config) })
	}
	return config, err
}

func (a *app) agentRun() *cobra.Command {
	var flags runFlags
	var mesh meshFlags
	var tokenFile string
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run the agent until it is stopped",
		Long: `Run the agent until it is stopped. On a machine that has not joined, it waits for
` + "`meshlock join`" + `. Flags hold for this run; ` + "`meshlock agent configure`" + ` saves them.

With --token-file, as in a container, a machine that is not a member joins by itself,
under its host's name with ten digits added. It joins again if silence ends it, but not
if a person has revoked or suspended it.`,
		Args:    cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "token-file") },
		RunE: a.run(func([]string) error {
			dir := a.dir(home.Agent)
			if err := daemon.RestartAsService(dir); err != nil {
				return err
			}
			enrolment, err := a.unattendedEnrolment(tokenFile)
			if err != nil && agent.IsMember(disk.Dir(dir.Data())) { // the token is a secret, which may have been erased since
				a.note("This machine is a member, and starts without the token: %v.", err)
			} else if err != nil {
				return err
			}
			settle := mesh.config
			if _, err := dir.Config(); errors.Is(err, home.ErrNotSetUp) {
				settle = mesh.save
			}
			config, err := settle(dir)
			if err != nil {
				return err
			}
			options, err := a.options(&flags, dir, config)
			if err != nil {
				return err
			}
			options.Enrolment = enrolment
			if file, err := os.Stat(tokenFile); err == nil && file.Mode().IsRegular() { // a pipe can be read only once
				options.RereadEnrolment = func() (*agent.Enrolment, error) { return a.unattendedEnrolment(tokenFile) }
			}
			return daemon.RunAgent(a.ctx, options)
		}),
	}
	flags.bind(cmd, home.Agent)
	mesh.bind(cmd)
	cmd.Flags().StringVar(&tokenFile, "token-file", "", "join with the token in this `file`, unless this machine is a member")
	return cmd
}

// unattendedEnrolment returns nil if there is no file. A host's name may be as long as a machine's, so it is cut to leave room for the digits.
func (a *app) unattendedEnrolment(tokenFile string) (*agent.Enrolment, error) {
	if tokenFile == "" {
		return nil, nil
	}
	token, err := a.readToken(tokenFile)
	if err != nil {
		return nil, err
	} else if token.Name != "" {
		return nil, invalid("the token replaces %q", token.Name).WithHint("give it to `meshlock join`")
	}
	name := composed(hostname())
	name = strings.ToValidUTF8(name[:min(len(name), agent.MaxUniqueName)], "")
	return &agent.Enrolment{Token: token, Name: name, Depot: cmp.Or(token.Grant.Depot, defaultDepot), UniqueName: true}, nil
}

func (a *app) agentConfigure() *cobra.Command {
	var mesh meshFlags
	var rebind string
	cmd := &cobra.Command{
		Use:   "configure",
		Short: "Save settings for the agent's next start",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			dir := a.dir(home.Agent)
			config, err := mesh.save(dir)
			if err == nil && rebind != "" {
				err = dir.AsOwner(func() error { return daemon.Rebind(dir, rebind) })
			}
			if err != nil {
				return err
			}
			return a.print(config, func() {
				a.say("Saved.")
				if _, err := call(a, a.agent(), control.StatusRoute, control.None{}); err == nil {
					a.say("Restart the agent to use the new settings.")
				}
			})
		}),
	}
	cmd.Flags().StringVar(&rebind, "rebind", "", "let the forwards to this `name or address` take the machine that has it now")
	mesh.bind(cmd)
	return cmd
}
