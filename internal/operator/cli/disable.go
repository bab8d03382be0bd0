package cli

import (
	"cmp"
	"slices"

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
		Long: `Switch the lock off on every machine, which then also accepts the peers that the
coordinator lists. Run it on any machine, signer or replica; it needs none of
the others to be up. The secret spreads from there, so it is spent.

` + "`meshlock enable` switches the lock on again.",
		Args: noSecretArgument,
		RunE: a.run(func([]string) error {
			secret, err := a.readDisablement(secretFile)
			if err == nil && wait {
				err = a.checkCanPoll()
			}
			if err == nil {
				err = a.checkSpendable(secret)
			}
			if err == nil {
				err = a.confirm("Spend this secret and switch the lock off on every machine?")
			}
			if err == nil {
				err = a.spend(secret)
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

// spend hands the secret only to a node that has just answered. A node that is paused, as it may have
// been while the operator read the question, would act on the secret long after the command had failed.
func (a *app) spend(secret trust.Secret) error {
	client := a.client(anyRole...)
	if _, err := call(a, client, control.StatusRoute, control.None{}); err != nil {
		return err
	}
	_, err := call(a, client, control.DisableRoute, secret)
	if control.Is(err, control.Unavailable) {
		return control.AsError(err).WithHint("the node may have the secret and still spend it; `meshlock disablement replace` makes the secret harmless")
	}
	return err
}

func (a *app) checkCanPoll() error {
	status, err := call(a, a.client(anyRole...), control.StatusRoute, control.None{})
	if err == nil && status.Role == string(home.Agent) {
		return invalid("only a signer or replica can ask the others, so --wait does not work on a machine; nothing was changed").
			WithHint("leave --wait out, and run `meshlock fleet` on a signer or replica")
	}
	return err
}

// checkSpendable needs no quorum to accept a secret. It asks one before it calls a
// secret wrong, because an old head does not list a new set.
func (a *app) checkSpendable(secret trust.Secret) error {
	unlisted := a.checkListed(secret, "")
	if !control.Is(unlisted, control.Refused) {
		return unlisted
	}
	err := a.service(a.client(anyRole...)).CatchUp(a.ctx, service.Briefly)
	if err == nil {
		return a.checkListed(secret, "")
	}
	status, down := a.runningStatus(a.client(anyRole...))
	if down != nil || status.Role != string(home.Agent) {
		return control.Errorf(control.Unavailable, "this node's head does not list that secret, and may be old: %v", err).
			WithHint("give it on the node whose `meshlock status` shows the highest head")
	}
	return control.AsError(unlisted).WithHint("that is by this node's own head; `meshlock disablement check` on a signer answers for the network")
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
		if a.say("The lock is off on this node, and the secret is spreading."); !wait {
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
	cmd.Flags().IntVar(&count, "count", 2, "how many to make")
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
		Long: `Check that a secret would switch the lock off. The secret never leaves this
process: its hash is compared with those that the log lists. A signer or replica
first has a quorum confirm its head. A machine tells only what it enforces itself.
With --genesis it is compared with those in a genesis file, which needs no network.`,
		Args: noSecretArgument,
		RunE: a.run(func([]string) error {
			secret, err := a.readDisablement(secretFile)
			if err == nil && genesisFile == "" {
				err = a.requireCurrent(a.client(anyRole...))
			}
			if err == nil {
				err = a.checkListed(secret, genesisFile)
			}
			if err == nil && genesisFile == "" {
				err = a.checkUnspent()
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
	a.withLocal(cmd).MarkFlagsMutuallyExclusive("genesis", "local")
	return cmd
}

// checkUnspent fails while the lock is off. A node does not say which of the listed secrets it was given.
func (a *app) checkUnspent() error {
	status, err := call(a, a.client(anyRole...), control.StatusRoute, control.None{})
	if err == nil && status.LockOff {
		return control.Errorf(control.Refused, "the lock is off, so this secret or another of its set has been spent").
			WithHint("`meshlock enable` replaces the whole set")
	}
	return err
}

func (a *app) checkListed(secret trust.Secret, genesisFile string) error {
	var listed []trust.Hash
	if genesisFile != "" {
		genesis, err := home.ReadGenesis(genesisFile)
		if err != nil {
			return err
		}
		listed = genesis.Summary.Authority.Disablements
	} else {
		authority, err := a.authority()
		if err != nil {
			return err
		}
		listed = authority.Disablements
	}
	if !slices.Contains(listed, secret.Hash()) {
		return control.Errorf(control.Refused, "that is %v", trust.ErrWrongSecret)
	}
	return nil
}

func (a *app) disablementReplace() *cobra.Command {
	var secrets secretFlags
	cmd := &cobra.Command{
		Use:   "replace",
		Short: "Propose a new set of secrets in place of the old (on a signer)",
		Long: `Propose a new set of disablement secrets in place of the old. Run it on a signer.
Once it is sealed the old secrets do nothing, and a lock that was off is on again.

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
