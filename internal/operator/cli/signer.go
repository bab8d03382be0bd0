package cli

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
)

func init() { register(groupSetUp, (*app).signerCommand) }

func (a *app) signerCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "signer", Aliases: []string{"signers"}, Short: "Run, list, add and remove signers"},
		(*app).signerKeygen, (*app).signerRun, (*app).signerPassphrase, (*app).signerList,
		(*app).signerAdd, (*app).signerRemove, (*app).signerVotes, (*app).signerRefill, (*app).signerRelease)
}

func (a *app) signerKeygen() *cobra.Command {
	var name, passphraseFile string
	var cold, unencrypted bool
	cmd := &cobra.Command{
		Use:     "keygen",
		Aliases: []string{"init"},
		Short:   "Make a signer's keys on this machine, and print its public card",
		Long: `Make a signer's keys on this machine, and print its public card. The keys never
leave the directory, and are encrypted under a passphrase. Hand the card to
whoever runs ` + "`meshlock init` or `meshlock signer add`.",
		Example: "  meshlock signer keygen --name alice > alice.card",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) (err error) {
			name = cmp.Or(name, hostname())
			if err := trust.CheckName(name); err != nil {
				return invalid("--name %q: %v", name, err)
			}
			passphrase := ""
			if !unencrypted {
				if passphrase, err = a.newPassphrase(passphraseFile); err != nil {
					return err
				}
			}
			dir := a.dir(home.Signer)
			keys := home.SignerKeys{Signing: trust.GenerateKey(rand.Reader), Sealing: trust.GenerateKey(rand.Reader)}
			return dir.AsOwner(func() error {
				card, err := dir.NewSigner(name, cold, keys, passphrase)
				if err != nil {
					return err
				}
				return a.printCard(dir, card)
			})
		}),
	}
	cmd.Flags().StringVar(&name, "name", "", "the signer's name (default: the host's)")
	cmd.Flags().BoolVar(&cold, "cold", false, "a key that is kept offline: it approves by file, and has no vote")
	cmd.Flags().BoolVar(&unencrypted, "unencrypted", false, "store the keys with no passphrase")
	passphraseFlag(cmd, &passphraseFile)
	cmd.MarkFlagsMutuallyExclusive("unencrypted", "passphrase-file")
	return cmd
}

func hostname() string {
	name, _ := os.Hostname() // without one, the name check asks for --name
	return name
}

func (a *app) printCard(dir home.Dir, card home.Card) error {
	line, err := json.Marshal(card)
	if err != nil {
		return err
	}
	a.note("The keys are in %s. This public card is also in %s.", dir.KeysPath(), dir.CardPath())
	return a.print(card, func() { a.say("%s", line) })
}

// readCards reads the cards in some files. Each must be of the role, if one is given.
func (a *app) readCards(paths []string, role home.Role) ([]home.Card, error) {
	var all []home.Card
	for _, path := range paths {
		data, err := a.readBytes(path)
		if err != nil {
			return nil, err
		}
		cards, err := home.ParseCards(data)
		if err != nil {
			return nil, invalid("%s: %v", path, err).WithHint("`signer keygen` and `replica keygen` print cards")
		}
		for _, card := range cards {
			if role != "" && card.Role != role {
				return nil, invalid("%s is the card of a %s, not of a %s", path, card.Role, role)
			}
			if card.Role == home.Replica {
				if err := checkAddress("in "+path+", the address", card.Address); err != nil {
					return nil, err
				}
			}
		}
		all = append(all, cards...)
	}
	return all, nil
}

func (a *app) signerRun() *cobra.Command {
	var flags runFlags
	var passphraseFile, provision, api, apiListen, certificate string
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run a signer until it is stopped",
		Long: `Run a signer until it is stopped. It dials the replicas and needs no open port.

The passphrase comes from --passphrase-file, else from the systemd credential
` + passphraseCredential + `, else from the file of that name in ` + systemCredentials + `, else from the terminal.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error {
			options, err := a.ledgerOptions(&flags, home.Signer)
			if err != nil {
				return err
			}
			options.Config.Listen = cmp.Or(provision, options.Config.Listen)
			options.Config.API, options.Config.APICertificate = cmp.Or(api, options.Config.API), cmp.Or(certificate, options.Config.APICertificate)
			options.Config.APIListen = cmp.Or(apiListen, options.Config.APIListen)
			if certificate != "" && options.Config.API == "" {
				return invalid("--api-certificate goes with --api")
			} else if options.Config.APIListen != "" && options.Config.API == "" {
				return invalid("--api-listen goes with --api")
			}
			keys, err := a.serviceKeys(options.Dir, passphraseFile, systemCredentials)
			if err != nil {
				return err
			}
			return options.Dir.AsOwner(func() error { return daemon.RunSigner(a.ctx, options, keys) })
		}),
	}
	flags.bind(cmd, home.Signer)
	passphraseFlag(cmd, &passphraseFile)
	cmd.Flags().StringVar(&provision, "permit-listen", "", "issue tokens to the holders of permits, on this `host:port`")
	cmd.Flags().StringVar(&api, "api", "", "serve the HTTP API to the holders of permits, at this `host:port` (default: \"api\" in config.json, if set)")
	cmd.Flags().StringVar(&apiListen, "api-listen", "", "listen for the API on this `host:port`, if --api names a proxy or a published port")
	cmd.Flags().StringVar(&certificate, "api-certificate", "", "a PEM `file` with the API's certificate chain and key (default: a certificate of the signer's own)")
	return cmd
}

func (a *app) signerPassphrase() *cobra.Command {
	var oldFile, newFile string
	cmd := &cobra.Command{
		Use:   "passphrase",
		Short: "Encrypt this signer's keys, or change their passphrase",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			dir := a.dir(home.Signer)
			if _, err := dir.ConfigOf(home.Signer); err != nil {
				return err
			}
			return a.changePassphrase(dir, oldFile, newFile, systemCredentials)
		}),
	}
	passphraseFlag(cmd, &oldFile)
	cmd.Flags().StringVar(&newFile, "new-passphrase-file", "", "read the new passphrase from this `file`")
	return cmd
}

// changePassphrase also changes the service's copy, if that opens the keys now. The signer could not start again otherwise.
func (a *app) changePassphrase(dir home.Dir, oldFile, newFile, credentials string) error {
	keys, err := a.signerKeys(dir, oldFile)
	if err != nil {
		return err
	}
	passphrase, err := a.newPassphrase(newFile)
	if err != nil {
		return err
	}
	stored := filepath.Join(credentials, passphraseCredential)
	_, unopened := a.signerKeys(dir, stored)
	isStored := dir.Encrypted() && unopened == nil
	if err := dir.AsOwner(func() error { return dir.EncryptSignerKeys(keys, passphrase) }); err != nil {
		return err
	}
	next := "Give it to the signer's service before its next start."
	if isStored {
		if err := home.Replace(stored, []byte(passphrase+"\n")); err != nil {
			return fmt.Errorf("the keys have the new passphrase, and the signer cannot start again until you write it to %s: %w", stored, err)
		}
		next = stored + " has it too. Earlier backups of the keys need the old one."
	}
	return a.print(control.None{}, func() { a.say("The keys in %s have the new passphrase. %s", dir.KeysPath(), next) })
}

func (a *app) signerList() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "list",
		Short: "List the signers, current and removed",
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
			listed := make([]listedSigner, len(authority.Signers))
			for i, s := range authority.Signers {
				listed[i] = listedSigner{s, releases[s.SealingKey]}
			}
			return a.print(listed, func() { a.printSigners(authority.Signers, releases) })
		}),
	})
}

func (a *app) printSigners(signers []control.Signer, releases map[trust.PublicKey]string) {
	table := a.table("SIGNER", "VOTES", "BUDGET", "KEY", "STATE", "RELEASE")
	for _, s := range signers {
		state := s.State
		if s.State != control.SignerCurrent {
			state = fmt.Sprintf("%s; %s adopted its machines up to height %d", s.State, s.Successor, s.CutOff)
		} else if s.Halted {
			state += "; released, so it has no tickets until a refill"
		}
		table.Row(s.Name, s.Votes, s.Budget, short(s.SigningKey), state, cmp.Or(releases[s.SealingKey], "-"))
	}
	table.Flush()
}

// short abbreviates a key or hash. Commands accept it for the whole.
func short(key fmt.Stringer) string { return key.String()[:16] }
