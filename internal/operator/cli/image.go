package cli

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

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
	var tokenFile, nameFrom string
	cmd := &cobra.Command{
		Use:   "prepare-image",
		Short: "Prepare this disk for cloning, so that each copy joins as a machine of its own",
		Long: `Prepare this disk for cloning. It erases any identity that is here, and stores a
token. Each copy makes its own keys when its agent first starts, and joins under
--name with ten digits added. With --name-from hostname it joins under its host's
name instead, once that differs from --name, which should be the image's host name.

Run it last, with the agent's service stopped but enabled. Give the token as many
uses as there will be copies; it is a secret that every copy holds until it joins.`,
		Example: "  meshlock prepare-image --name till --token-file leeds.token",
		Args:    noSecretArgument,
		RunE:    a.run(func([]string) error { return a.prepareImage(&flags, tokenFile, nameFrom) }),
	}
	flags.bind(cmd)
	tokenFileFlag(cmd, &tokenFile)
	cmd.Flags().StringVar(&nameFrom, "name-from", "digits", "what makes each copy's name its own: `digits` or hostname")
	return cmd
}

func (a *app) prepareImage(flags *enrolFlags, tokenFile, nameFrom string) error {
	if nameFrom != "digits" && nameFrom != "hostname" {
		return invalid("--name-from takes digits or hostname")
	}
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
	if token.Name != "" {
		return invalid("the token replaces %q, so the copies of an image cannot share it", token.Name).WithHint("give it to `meshlock join` on that one machine")
	}
	who, err := flags.who(token.Grant.Depot)
	if err != nil {
		return err
	}
	replaceKeys, err := agent.Image(agent.Enrolment{Token: token, Name: who.Name, Depot: who.Depot, UniqueName: nameFrom == "digits", FromHost: nameFrom == "hostname"})
	if err != nil {
		return invalid("%v; nothing was changed", err)
	}
	if expires := time.Unix(int64(token.Grant.Expires), 0); time.Now().After(expires) {
		return control.Errorf(control.Refused, "the token expired at %s, by this host's clock; nothing was changed", expires.UTC().Format(time.RFC3339)).
			WithHint("ask for a new one: `meshlock token create` on a signer")
	}
	if err := a.resetAgent(dir, config, replaceKeys); err != nil {
		return err
	}
	if err := a.startAtBoot(dir); err != nil {
		return err
	}
	described := query.NewToken(token, "")
	described.Secret = ""
	return a.print(described, func() {
		a.say("Ready to clone: the token admits %s in all. Do not start the agent on this disk.", terminal.Count(token.Grant.Uses, "machine"))
		if !isServicesDir(dir) {
			a.note("A copy joins only if its agent starts at boot: with the package, run `systemctl enable meshlock-agent`.")
		}
	})
}

func (a *app) resetAgent(dir home.Dir, config home.Config, replaceKeys func(disk.Disk) error) error {
	if err := dir.Make(); err != nil {
		return err
	}
	unlock, err := dir.AwaitLock(a.ctx)
	if errors.Is(err, home.ErrInUse) {
		return control.AsError(err).WithHint("stop the agent first, and keep it from starting again before the disk is copied")
	} else if err != nil {
		return err
	}
	defer unlock()
	// As root it would follow a link that the directory's owner has made, and erase whatever that leads to.
	return dir.AsOwner(func() error {
		held, err := erasable(dir.Data())
		if err != nil {
			return err
		}
		if len(held) > 0 {
			if err := a.confirm("Erase the keys in %s? A machine that joined with them stays in the roster until it is revoked.", dir); err != nil {
				return err
			}
		}
		return makeImage(dir, config, held, replaceKeys)
	})
}

// erasable lists what must go from an agent's folder of data. The folder itself stays, since it may be a mount point or a link.
// It fails if erasing those would leave keys behind, or take another program's files.
func erasable(data string) (names []string, err error) {
	info, err := os.Lstat(data)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(data)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(data, entry.Name())
		switch {
		case entry.Name() == "lost+found":
		case entry.Type()&fs.ModeSymlink != 0:
			return nil, invalid("%s is a link, so what it leads to would stay on the image; nothing was changed", path).WithHint("erase both, and repeat the command")
		case info.Mode()&fs.ModeSymlink != 0 && !agent.OwnsFile(entry.Name()):
			return nil, invalid("%s is a link to a folder that also holds %s, which is not the agent's; nothing was changed", data, entry.Name()).WithHint("move that away, and repeat the command")
		default:
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// makeImage erases nothing until the token is stored, which replaces the old keys in one step.
func makeImage(dir home.Dir, config home.Config, held []string, replaceKeys func(disk.Disk) error) error {
	data, err := disk.MakeDir(dir.Data())
	if err != nil {
		return err
	}
	if err := dir.SaveConfig(config); err != nil {
		return err
	}
	if err := replaceKeys(data); err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(held, func(name string) bool { return name == agent.KeysFile }) {
		if err := os.RemoveAll(filepath.Join(dir.Data(), name)); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(dir.Path(agentLog)), data.SyncDir())
}
