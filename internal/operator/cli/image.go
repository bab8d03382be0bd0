package cli

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"

	"github.com/spf13/cobra"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/agent"
)

func init() { register(groupMachines, (*app).prepareImageCommand) }

func (a *app) prepareImageCommand() *cobra.Command {
	var flags enrolFlags
	var tokenFile string
	cmd := &cobra.Command{
		Use:   "prepare-image",
		Short: "Prepare this disk for cloning, so that each copy joins as a machine of its own",
		Long: `Prepare this disk for cloning. It erases any identity that is here, and stores a
token. Each copy makes its own keys when its agent first starts, and joins under
--name with ten digits added.

Run it last, with the agent's service stopped but enabled. Give the token as many
uses as there will be copies; it is a secret that every copy holds until it joins.`,
		Example: "  meshlock prepare-image --name till --token-file leeds.token",
		Args:    noSecretArgument,
		RunE:    a.run(func([]string) error { return a.prepareImage(&flags, tokenFile) }),
	}
	flags.bind(cmd)
	tokenFileFlag(cmd, &tokenFile)
	return cmd
}

func (a *app) prepareImage(flags *enrolFlags, tokenFile string) error {
	dir := a.dir(home.Agent)
	config, err := flags.mesh.config(dir)
	if err != nil {
		return err
	}
	if listen, _ := netip.ParseAddrPort(config.Listen); config.Advertise != "" || listen.Addr().IsGlobalUnicast() {
		return invalid("the settings name one IP address, which the copies cannot share").WithHint(`pass --advertise "" --listen 0.0.0.0:7411`)
	}
	token, err := a.readToken(tokenFile)
	if err != nil {
		return err
	}
	who, err := flags.who(token.Grant.Depot)
	if err != nil {
		return err
	}
	enrolment := agent.Enrolment{Token: token, Name: who.Name, Depot: who.Depot, UniqueName: true}
	if err := agent.Enrol(new(disk.Volatile), enrolment); err != nil { // a trial, before anything is erased
		return invalid("%v", err)
	}
	if err := a.resetAgent(dir, config, enrolment); err != nil {
		return err
	}
	described := query.NewToken(token, "")
	described.Secret = ""
	return a.print(described, func() {
		a.say("Ready to clone: the token admits %s in all. Do not start the agent on this disk.", terminal.Count(token.Grant.Uses, "machine"))
		a.note("A copy joins only if its agent starts at boot: with the package, run `systemctl enable meshlock-agent`.")
	})
}

func (a *app) resetAgent(dir home.Dir, config home.Config, enrolment agent.Enrolment) error {
	if err := dir.Make(); err != nil {
		return err
	}
	unlock, err := dir.AwaitLock()
	if errors.Is(err, home.ErrInUse) {
		return control.AsError(err).WithHint("stop the agent first, and keep it from starting again before the disk is copied")
	} else if err != nil {
		return err
	}
	defer unlock()
	if held, _ := os.ReadDir(dir.Data()); len(held) > 0 {
		if err := a.confirm("Erase the keys in %s? A machine that joined with them stays in the roster until it is revoked.", dir); err != nil {
			return err
		}
	}
	if err := os.Remove(dir.Path(agentLog)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.RemoveAll(dir.Data()), dir.SaveConfig(config)); err != nil {
		return err
	}
	store, err := disk.MakeDir(dir.Data())
	if err != nil {
		return err
	}
	return agent.Enrol(store, enrolment)
}
