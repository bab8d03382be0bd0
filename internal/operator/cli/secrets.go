package cli

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

const (
	secretPrefix     = "meshlock-secret-1-"
	secretFilePrefix = "secret-"
	readBackTries    = 3
	// clearScreen also clears the scroll-back, so the secret must come from where it was stored.
	clearScreen = "\x1b[H\x1b[2J\x1b[3J"
)

const secretsHelp = `A disablement secret switches the lock off, with no signer or replica, and
nothing else can. The command does not finish until one has been read back
from where it was stored. There are three ways:

  on a terminal   the secrets are shown once, and you type one back
  --secrets-dir   each is written to a file there, such as on a removable drive,
                  and read back from it; the directory must hold no other secrets
  --hash          they were made elsewhere by ` + "`meshlock disablement generate`" + `;
                  give their hashes, and one of the secrets with --read-back`

func revealSecret(s trust.Secret) string { return secretPrefix + hex.EncodeToString(s[:]) }

// parseSecret passes over spaces and case, since a secret may come from paper.
func parseSecret(text string) (trust.Secret, error) {
	digits := strings.TrimPrefix(strings.ToLower(strings.Join(strings.Fields(text), "")), secretPrefix)
	raw, err := hex.DecodeString(digits)
	if err != nil || len(raw) != len(trust.Secret{}) {
		return trust.Secret{}, invalid("not a disablement secret: one is %s and 64 hexadecimal digits", secretPrefix)
	}
	return trust.Secret(raw), nil
}

func (a *app) readDisablement(path string) (trust.Secret, error) {
	text, err := a.readSecret(path, "Disablement secret")
	if err != nil {
		return trust.Secret{}, err
	}
	return parseSecret(text)
}

func newSecrets(count int) (secrets []trust.Secret, hashes []trust.Hash) {
	for range count {
		var secret trust.Secret
		rand.Read(secret[:])
		secrets, hashes = append(secrets, secret), append(hashes, secret.Hash())
	}
	return secrets, hashes
}

// checkSecretsDir refuses a directory that holds secrets, since two sets look alike and
// at most one works. Those are not used again either: nothing says who has seen them.
func checkSecretsDir(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), secretFilePrefix) }) {
		return invalid("%s already holds disablement secrets, and new ones would look the same; nothing was changed", dir).
			WithHint("name another directory; `meshlock disablement check --secret-file FILE` says whether a secret works")
	}
	return nil
}

// storeSecrets names each file after its hash, so that none is ever overwritten.
func storeSecrets(dir string, secrets []trust.Secret) (paths []string, err error) {
	if err := checkSecretsDir(dir); err != nil {
		return nil, err
	}
	if _, err := disk.MakeDir(dir); err != nil {
		return nil, err
	}
	for _, secret := range secrets {
		path := filepath.Join(dir, secretFilePrefix+short(secret.Hash()))
		if err := home.WriteNew(path, []byte(revealSecret(secret)+"\n")); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// secretFlags say where a new set of disablement secrets comes from.
type secretFlags struct {
	count    int
	dir      string
	hashes   []string
	readBack string
}

func (f *secretFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&f.count, "gen-disablements", 2, "how many disablement secrets to make")
	flags.StringVar(&f.dir, "secrets-dir", "", "store the disablement secrets in this `directory`")
	flags.StringSliceVar(&f.hashes, "hash", nil, "the `hash` of a disablement secret that was made elsewhere (repeatable)")
	flags.StringVar(&f.readBack, "read-back", "", "with --hash, a `file` that holds one of those secrets")
	cmd.MarkFlagsMutuallyExclusive("hash", "secrets-dir")
	cmd.MarkFlagsMutuallyExclusive("hash", "gen-disablements")
	cmd.MarkFlagsMutuallyExclusive("read-back", "secrets-dir")
}

// check fails early where storing the secrets could not succeed.
func (f *secretFlags) check(a *app) error {
	switch {
	case f.count < 1 || max(f.count, len(f.hashes)) > trust.MaxDisablements:
		return invalid("there must be 1 to %d disablement secrets", trust.MaxDisablements)
	case f.readBack != "" && len(f.hashes) == 0:
		return invalid("--read-back goes with --hash")
	case f.dir == "" && f.readBack == "" && (!terminal.IsTerminal(a.in) || !terminal.IsTerminal(a.errOut)):
		return invalid("a disablement secret must be stored and read back, and this is not a terminal").
			WithHint("pass --secrets-dir, or --hash with --read-back")
	case f.dir != "":
		return checkSecretsDir(f.dir)
	}
	return nil
}

// choose returns the hashes of a set of secrets. Nothing may list them before
// establish has stored the secrets and read one back.
func (f *secretFlags) choose(a *app) (hashes []trust.Hash, establish func() error, err error) {
	if len(f.hashes) > 0 {
		hashes = make([]trust.Hash, len(f.hashes))
		for i, text := range f.hashes {
			if hashes[i].UnmarshalText([]byte(text)) != nil {
				return nil, nil, invalid("--hash number %d is not 64 hexadecimal digits", i+1)
			}
		}
		return hashes, func() error { return a.readBack(f.readBack, hashes) }, nil
	}
	secrets, hashes := newSecrets(f.count)
	if f.dir == "" {
		return hashes, func() error { return a.dictate(secrets, hashes) }, nil
	}
	return hashes, func() error { return a.storeAndReadBack(f.dir, secrets, hashes) }, nil
}

func (a *app) storeAndReadBack(dir string, secrets []trust.Secret, hashes []trust.Hash) error {
	paths, err := storeSecrets(dir, secrets)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := a.readBack(path, hashes); err != nil {
			return err
		}
	}
	a.note("Stored %s in %s and read them back. Whoever holds one can switch the lock off.", terminal.Count(len(paths), "disablement secret"), dir)
	return nil
}

func (a *app) readBack(path string, hashes []trust.Hash) error {
	secret, err := a.readDisablement(path)
	if err == nil && !slices.Contains(hashes, secret.Hash()) {
		err = control.Errorf(control.Refused, "the secret that was read back is not one of the set; nothing was changed")
	}
	return err
}

// dictate shows secrets once, and has one typed back.
func (a *app) dictate(secrets []trust.Secret, hashes []trust.Hash) error {
	a.note("\nStore these disablement secrets apart from the signers. They are shown only now.\n")
	for _, secret := range secrets {
		a.note("  %s", revealSecret(secret))
	}
	if _, err := terminal.AskSecret(a.ctx, a.in, a.errOut, "\nPress Enter once they are stored"); err != nil {
		return err
	}
	if os.Getenv("TERM") != "dumb" {
		fmt.Fprint(a.errOut, clearScreen)
	}
	a.note("Now read one back from where you stored it.")
	for try := 1; ; try++ {
		err := a.readBack("", hashes)
		if err == nil || try == readBackTries || a.ctx.Err() != nil {
			return err
		}
		a.note("That is not one of them. Try again.")
	}
}
