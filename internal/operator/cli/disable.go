package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

func init() {
	register(groupTrust, (*app).disableCommand, (*app).enableCommand, (*app).disablementCommand, (*app).disablementKDF, (*app).localDisable)
}

func secretFileFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "secret-file", "", "read the secret from this `file` (default: the terminal or standard input)")
}

// noSecretArgument refuses arguments without repeating them, as cobra would.
func noSecretArgument(_ *cobra.Command, args []string) error {
	if len(args) > 0 {
		return invalid("this command takes no argument: other users can see those, so a secret comes from a file or standard input")
	}
	return nil
}

func (a *app) disableCommand() *cobra.Command {
	var secretFile string
	var wait bool
	cmd := &cobra.Command{
		Use:   "disable",
		Short: "Switch the lock off everywhere, with a disablement secret",
		Long: `Switch the lock off, so that every machine also accepts the peers that the
coordinator lists. Run it on any machine, signer or replica. No server needs to be
up. The secret is sent to every node, so it is no longer a secret afterwards.

` + "`meshlock enable`" + ` switches the lock on again, with new secrets.`,
		Args: noSecretArgument,
		RunE: a.run(func([]string) error {
			secret, err := a.readDisablement(secretFile)
			node := a.service(a.client(anyRole...))
			if err == nil && wait {
				err = node.CheckCanPoll(a.ctx)
			}
			if err == nil {
				err = node.CheckSpendable(a.ctx, secret)
			}
			if err == nil {
				err = a.confirm("Spend this secret and switch the lock off on every machine?")
			}
			if err == nil {
				err = node.Spend(a.ctx, secret)
			}
			if err != nil {
				return err
			}
			return a.reportDisabled(secret, wait)
		}),
	}
	secretFileFlag(cmd, &secretFile)
	waitFlag(cmd, &wait)
	return cmd
}

func (a *app) reportDisabled(secret trust.Secret, wait bool) (err error) {
	result := secretResult{Hash: secret.Hash()}
	if wait {
		if result.Enforcement, err = a.service(a.ledger()).AwaitLockOff(a.ctx); control.IsFleetBusy(err) {
			return err
		} else if err != nil {
			return control.Errorf(control.Unavailable, "the lock is off on this node, but the others could not be asked: %v", err)
		}
	}
	err = a.print(result, func() {
		a.say("The lock is off on this node, and the secret is spreading.")
		if !wait {
			a.say("Other machines have not confirmed it yet; `meshlock fleet` asks them.")
		}
		a.printEnforcement(result.Enforcement)
	})
	return cmp.Or(err, incomplete(result.Enforcement))
}

func (a *app) disablementCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "disablement", Short: "Make, check and replace the secrets that switch the lock off"},
		(*app).disablementGenerate, (*app).disablementHash, (*app).disablementCheck, (*app).disablementReplace)
}

type secretResult struct {
	Hash        trust.Hash           `json:"hash"`
	File        string               `json:"file,omitempty"`
	Enforcement *control.Enforcement `json:"enforcement,omitempty"`
}

func (a *app) disablementGenerate() *cobra.Command {
	var count int
	cmd := &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Make secrets offline, store them in a directory and print their hashes",
		Args:  cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			if count < 1 || count > trust.MaxDisablements {
				return invalid("--count must be 1 to %d", trust.MaxDisablements)
			}
			secrets, hashes := newSecrets(count)
			paths, err := storeSecrets(args[0], secrets)
			if err != nil {
				return err
			}
			results := make([]secretResult, count)
			for i := range results {
				results[i] = secretResult{Hash: hashes[i], File: paths[i]}
			}
			return a.print(results, func() {
				for _, result := range results {
					a.say("%s  %s", result.Hash, result.File)
				}
			})
		}),
	}
	cmd.Flags().IntVar(&count, "count", 2, "how many secrets to make")
	return cmd
}

func (a *app) disablementHash() *cobra.Command {
	var secretFile string
	cmd := &cobra.Command{
		Use:   "hash",
		Short: "Print the hash by which the log lists a secret",
		Args:  noSecretArgument,
		RunE: a.run(func([]string) error {
			secret, err := a.readDisablement(secretFile)
			if err != nil {
				return err
			}
			return a.print(secretResult{Hash: secret.Hash()}, func() { a.say("%s", secret.Hash()) })
		}),
	}
	secretFileFlag(cmd, &secretFile)
	return cmd
}

func (a *app) disablementKDF() *cobra.Command {
	cmd := a.disablementHash()
	cmd.Use, cmd.Hidden = "disablement-kdf", true
	return cmd
}

func (a *app) disablementCheck() *cobra.Command {
	var secretFile, genesisFile string
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check a secret without spending it",
		Long: `Check that a secret would switch the lock off, without using it up. The command
compares the secret's hash with the hashes in the log, and sends the secret nowhere.

On a signer or replica, it first asks a quorum whether the local log is current.
On a machine, it uses that machine's head, which may be old. With --genesis, it
uses the hashes in a genesis file and needs no network.`,
		Args: noSecretArgument,
		RunE: a.run(func([]string) error {
			secret, err := a.readDisablement(secretFile)
			if err == nil && genesisFile == "" {
				err = a.requireCurrent(a.client(anyRole...))
			}
			if err == nil {
				err = a.checkListed(secret, genesisFile)
			}
			if err != nil {
				return err
			}
			return a.print(secretResult{Hash: secret.Hash()}, func() {
				switch {
				case genesisFile != "":
					a.say("The genesis lists this secret. It is valid unless the set has been replaced since.")
				case a.local:
					a.say("This node's own head lists the secret, and checking it has not spent it.")
				default:
					a.say("The secret is valid, and checking it has not spent it.")
				}
			})
		}),
	}
	secretFileFlag(cmd, &secretFile)
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "check against this genesis `file` instead of a running node")
	return a.withLocal(cmd)
}

func (a *app) checkListed(secret trust.Secret, genesisFile string) error {
	if genesisFile == "" {
		return a.service(a.client(anyRole...)).CheckListed(a.ctx, secret)
	}
	genesis, err := home.ReadGenesis(genesisFile)
	if err != nil {
		return err
	}
	return service.CheckSecret(secret, genesis.Summary.Authority.Disablements)
}

func (a *app) disablementReplace() *cobra.Command {
	var secrets secretFlags
	cmd := &cobra.Command{
		Use:   "replace",
		Short: "Propose a new set of secrets in place of the old (on a signer)",
		Long: `Propose to replace the disablement secrets, and to switch the lock on if it is off.
Run it on a signer. The old secrets stop working when the change is sealed.

` + secretsHelp,
		Args: noSecretArgument,
		RunE: a.run(func([]string) error {
			if err := secrets.check(a); err != nil {
				return err
			}
			hashes, establish, err := secrets.choose(a)
			if err != nil {
				return err
			}
			return a.proposeWith(control.Draft{Edit: control.Edit{Disablements: hashes}}, proposalSteps{prepare: establish})
		}),
	}
	secrets.bind(cmd)
	return cmd
}

func (a *app) enableCommand() *cobra.Command {
	cmd := a.disablementReplace()
	cmd.Use, cmd.Short = "enable", "Propose to switch the lock on again, with new disablement secrets"
	return cmd
}

func (a *app) localDisable() *cobra.Command {
	return &cobra.Command{
		Use:    "local-disable",
		Short:  "Left out on purpose",
		Hidden: true,
		RunE: a.run(func([]string) error {
			return invalid("there is no local switch: only a disablement secret turns the lock off").WithHint("see `meshlock disable --help`")
		}),
	}
}
