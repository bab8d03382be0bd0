package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/terminal"
)

const (
	systemState = "/var/lib/meshlock"
	// systemCredentials is where systemd finds a service's credentials.
	systemCredentials = "/etc/credstore"
	// passphraseCredential is the name under which systemd hands a signer its passphrase.
	passphraseCredential = "meshlock-passphrase"
)

// anyRole is the order in which a command that every role answers looks for one.
var anyRole = []home.Role{home.Signer, home.Agent, home.Replica}

// dir returns the directory that a command works on: the one named, or else
// the first of the roles' default directories that exists.
func (a *app) dir(roles ...home.Role) home.Dir {
	for _, named := range []string{a.dirFlag, os.Getenv("MESHLOCK_DIR")} {
		if named != "" {
			return home.Dir(named)
		}
	}
	bases := []string{systemState}
	if own, err := os.UserHomeDir(); err == nil && os.Geteuid() != 0 {
		bases = []string{filepath.Join(own, ".local/state/meshlock"), systemState}
	}
	for _, role := range roles {
		for _, base := range bases {
			if _, err := os.Stat(filepath.Join(base, string(role))); err == nil {
				return home.Dir(filepath.Join(base, string(role)))
			}
		}
	}
	return home.Dir(filepath.Join(bases[0], string(roles[0])))
}

func (a *app) client(roles ...home.Role) *control.Client {
	if a.desk != nil {
		return a.desk
	}
	dir := string(a.dir(roles...))
	if a.clients[dir] == nil {
		a.clients[dir] = control.Dial(dir)
		if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) && a.dirFlag == "" && !slices.Contains(roles, home.Agent) {
			a.clients[dir].Elsewhere = fmt.Sprintf("this host has no %s; run the command on one that has, or name its directory with --dir", roles[0])
		}
	}
	return a.clients[dir]
}

// servedBy is client for calls that each of the roles serves.
func (a *app) servedBy(roles ...home.Role) *control.Client {
	return a.client(roles...).ServedBy(roles...)
}

func (a *app) signer() *control.Client { return a.servedBy(home.Signer) }
func (a *app) agent() *control.Client  { return a.client(home.Agent) }

// ledger is a node that holds the whole log.
func (a *app) ledger() *control.Client { return a.servedBy(home.Signer, home.Replica) }

// composed gives a name one spelling, since systems type accents in two ways.
func composed(name string) string { return selection.Composed(name) }

// readFile reads a small text file, or standard input for "-".
func (a *app) readFile(path string) ([]byte, error) {
	data, err := a.readBytes(path)
	return home.Text(data), err
}

// readArmored reads a file that holds one application or proposal.
func (a *app) readArmored(path string) ([]byte, error) {
	text, err := a.readFile(path)
	if n := bytes.Count(text, []byte("-----BEGIN ")); err == nil && n > 1 {
		return nil, invalid("%s holds %d items; give each a file of its own", path, n)
	}
	return text, err
}

func (a *app) readBytes(path string) ([]byte, error) {
	if path == "-" {
		return home.ReadAll(a.in, "standard input")
	}
	return home.ReadFile(path)
}

// readSecret takes a one-line secret from a file if one is named, or else from
// standard input, without echo on a terminal.
func (a *app) readSecret(path, what string) (string, error) {
	return a.readSecretBy(a.readFile, path, what)
}

func (a *app) readSecretBy(read func(string) ([]byte, error), path, what string) (string, error) {
	var secret string
	if (path == "" || path == "-") && terminal.IsTerminal(a.in) {
		typed, err := terminal.AskSecret(a.ctx, a.in, a.errOut, what)
		if err != nil {
			return "", err
		}
		secret = typed
	} else {
		if path == "" {
			path = "-"
		}
		data, err := read(path)
		if err != nil {
			return "", err
		}
		secret = strings.TrimPrefix(string(data), "\ufeff")
	}
	if secret = strings.TrimSpace(secret); secret == "" {
		return "", invalid("no %s was given", strings.ToLower(what)).WithHint("the command's --help names the flag for a file that holds it")
	}
	return secret, nil
}

func passphraseFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "passphrase-file", "", "read the keys' passphrase from this `file`")
}

// passphrase finds a signer's passphrase in a file, a systemd credential or on the terminal.
func (a *app) passphrase(path, prompt string) (string, error) {
	if credentials := os.Getenv("CREDENTIALS_DIRECTORY"); path == "" && credentials != "" {
		path = filepath.Join(credentials, passphraseCredential)
	}
	if path == "" && !terminal.IsTerminal(a.in) {
		return "", invalid("the signer's keys need a passphrase, and input is not a terminal").
			WithHint("pass --passphrase-file, or the systemd credential %s", passphraseCredential)
	}
	return a.readSecretBy(a.readBytes, path, prompt) // decoding would change a passphrase that is in use
}

// newPassphrase asks twice, if it has to ask.
func (a *app) newPassphrase(path string) (string, error) {
	passphrase, err := a.passphrase(path, "New passphrase")
	if err != nil || path != "" || !terminal.IsTerminal(a.in) {
		return passphrase, err
	}
	again, err := a.readSecret("", "The same again")
	if err == nil && again != passphrase {
		err = errors.New("the two passphrases differ; nothing was changed")
	}
	return passphrase, err
}

// serviceKeys is signerKeys for a signer that may be run by hand in place of its service, whose passphrase it tries first.
func (a *app) serviceKeys(dir home.Dir, passphraseFile, credentials string) (home.SignerKeys, error) {
	if passphraseFile == "" && os.Getenv("CREDENTIALS_DIRECTORY") == "" {
		if keys, err := a.signerKeys(dir, filepath.Join(credentials, passphraseCredential)); err == nil {
			return keys, nil
		}
	}
	return a.signerKeys(dir, passphraseFile)
}

// signerKeys opens a signer's keys, asking for the passphrase if they have one.
func (a *app) signerKeys(dir home.Dir, passphraseFile string) (home.SignerKeys, error) {
	passphrase := ""
	if dir.Encrypted() {
		var err error
		if passphrase, err = a.passphrase(passphraseFile, "Passphrase"); err != nil {
			return home.SignerKeys{}, err
		}
	}
	var keys home.SignerKeys
	err := dir.AsOwner(func() (err error) {
		keys, err = dir.SignerKeys(passphrase)
		return err
	})
	return keys, err
}
