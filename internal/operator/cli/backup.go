package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/protocol/ledger"
)

func init() { register(groupUpkeep, (*app).backupCommand) }

type backupResult struct {
	File    string     `json:"file"`
	Network trust.Hash `json:"network"`
	Height  uint64     `json:"height"`
	Keys    bool       `json:"keys"`
	// KeysUnchecked means that encrypted keys had no sum and were not opened. Only a restore goes on with those.
	KeysUnchecked bool `json:"keys_unchecked,omitempty"`
	// kept is a replica's mark that its store has all that it has acknowledged.
	kept bool
	// NoLog means that the node had no store, as a cold signer has none.
	NoLog bool `json:"no_log,omitempty"`
	// PermitsLeft means that a restore did not take the backup's permits.
	PermitsLeft bool `json:"permits_left,omitempty"`
	// Aside is where a restore moved the store that it replaced.
	Aside string `json:"aside,omitempty"`
	// Replaced is where it moved any other files.
	Replaced []string `json:"replaced,omitempty"`
}

func (a *app) backupCommand() *cobra.Command {
	var (
		withKeys       bool
		passphraseFile string
	)
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a replica's or signer's log to a file, while it runs or not",
		Long: `Copy a replica's or signer's log and settings to a new file, while it runs or not.

Private keys are left out unless --with-keys is given. Every signer and replica
holds the whole log, so a backup matters when all of them are lost, and a backup
of the keys when one machine is.

Every block and every file is verified first, and the file appears only once it is whole.`,
		Args: oneOutputFile,
		RunE: a.run(func(args []string) error {
			if passphraseFile != "" && !withKeys {
				return invalid("--passphrase-file goes with --with-keys")
			}
			passphrase, err := a.givenPassphrase(passphraseFile)
			if err != nil {
				return err
			}
			dir := a.dir(home.Signer, home.Replica)
			if withKeys && passphrase == "" {
				if err := a.sumKeys(dir, systemCredentials); err != nil {
					return err
				}
			}
			result, err := a.backup(dir, args[0], withKeys, passphrase)
			if err != nil {
				return err
			}
			return a.print(result, func() {
				if result.NoLog {
					a.say("Wrote the keys and settings to %s. There is no log here.", result.File)
				} else {
					a.say("Wrote the log up to height %d to %s.", result.Height, result.File)
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&withKeys, "with-keys", false, "include the private keys, encrypted if they are here")
	bindPassphraseCheck(cmd, &passphraseFile)
	return cmd
}

func bindPassphraseCheck(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "passphrase-file", "", "check encrypted keys by opening them with the passphrase in this `file`, and not by their checksum")
}

// givenPassphrase is empty unless a file is named.
func (a *app) givenPassphrase(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	return a.passphrase(path, "")
}

// sumKeys opens encrypted keys that have no sum, which writes one, if the service or a person can give their passphrase.
func (a *app) sumKeys(dir home.Dir, credentials string) error {
	if card, err := dir.Card(); err != nil || !errors.Is(dir.CheckKeys(card, ""), home.ErrUnchecked) {
		return nil //nolint:nilerr // the backup reports it
	}
	_, err := a.serviceKeys(dir, "", credentials)
	if _, absent := os.Stat(filepath.Join(credentials, passphraseCredential)); absent != nil && !terminal.IsTerminal(a.in) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s has no sum, and could not be opened to check it: %w", dir.KeysPath(), err)
	}
	return nil
}

func (a *app) backup(dir home.Dir, path string, withKeys bool, passphrase string) (backupResult, error) {
	config, err := dir.Config()
	if err != nil {
		return backupResult{}, err
	} else if config.Role == home.Agent {
		return backupResult{}, invalid("an agent needs no backup").WithHint("a machine that loses its disk joins again")
	} else if err := daemon.CheckConfig(dir, config); err != nil {
		a.note("Correct %s, or the node starts only with a flag in that setting's place: %v.", dir.ConfigPath(), err)
	}
	past := dir.Past() // before the snapshot, which it is then not ahead of
	store, err := a.stillStore(dir)
	if err != nil {
		return backupResult{}, err
	}
	defer store.release()
	var result backupResult
	var files []string
	err = dir.AsOwner(func() (err error) {
		result, files, err = checkFit(dir, store, past, withKeys, passphrase)
		return err
	})
	if err != nil {
		return result, store.blame(err)
	}
	result.File, result.Keys = path, withKeys
	return result, store.blame(dir.Archive(path, store.Dir, files, withKeys))
}

// checkFit fails unless a node could start from a backup of these files, which it returns.
func checkFit(dir home.Dir, store stillStore, past home.Past, withKeys bool, passphrase string) (backupResult, []string, error) {
	result, files, err := verifyNode(dir, store.Dir, withKeys, passphrase)
	if err == nil && store.stopped && !result.NoLog {
		// A snapshot's write-ahead log is copied while it grows, so a hole in that is no damage.
		err = kv.CheckWriteAheadLog(dir.Data())
	}
	if !past.Restored && !result.NoLog {
		store.height = max(store.height, past.Height)
	}
	switch {
	case err != nil:
		return result, nil, fmt.Errorf("%s is not fit to back up: %w", dir, err)
	case result.KeysUnchecked:
		return result, nil, invalid("%s has no checksum, and %v", dir.KeysPath(), home.ErrUnchecked).
			WithHint("pass --passphrase-file once, or run this on a terminal; later backups use the checksum that it leaves")
	case result.Height < store.height:
		return result, nil, fmt.Errorf("%s is not fit to back up: its node has stored height %d, and its files end at %d", dir, store.height, result.Height)
	case !result.NoLog && !result.kept && !store.ready && isReplica(dir) && !kv.Unmarked(dir.Data()):
		return result, nil, fmt.Errorf("%s is not fit to back up: its store is new, restored or has lost writes, and has yet to catch up with the others; it ends at height %d", dir, result.Height)
	case result.NoLog && hasHeldLog(dir):
		return result, nil, fmt.Errorf("%s is not fit to back up: it has been set up to hold a log, and %s has none; is its volume mounted? If it has never run, start it first", dir, dir.Data())
	case result.NoLog && !withKeys:
		return result, nil, invalid("%s holds no log yet", dir).WithHint("--with-keys backs up its keys")
	}
	return result, files, nil
}

func isReplica(dir home.Dir) bool {
	config, _ := dir.Config()
	return config.Role == home.Replica
}

// hasHeldLog reports whether a node has run in a directory.
func hasHeldLog(dir home.Dir) bool {
	if isReplica(dir) {
		_, err := dir.Genesis() // which its first run pins, unless it was copied in
		return err == nil
	}
	return dir.Past().HeldLog()
}

// A stillStore is a folder whose store stays as it is until release, and should reach a height.
type stillStore struct {
	home.Dir
	height  uint64
	stopped bool
	ready   bool
	release func()
}

// blame makes a missing file of the store a failure. Any other missing file counts as a mistyped path.
func (s stillStore) blame(err error) error {
	// The store's library does not always give the file's path.
	if missing, named := errors.AsType[*fs.PathError](err); errors.Is(err, fs.ErrNotExist) && (!named || strings.HasPrefix(missing.Path, s.Data())) {
		return control.Errorf(control.Failed, "the store has lost a file: %v", err)
	}
	return err
}

// stillStore returns dir itself, locked, or a running node's snapshot. A node that is starting
// or dying holds the lock and does not answer, so both ways are tried until one works.
func (a *app) stillStore(dir home.Dir) (store stillStore, err error) {
	var silence error
	err = a.poll("a snapshot", func() (bool, error) {
		silence = nil
		unlock, err := dir.LockForBackup()
		if !errors.Is(err, home.ErrInUse) {
			store = stillStore{Dir: dir, stopped: true, release: unlock}
			return true, err
		}
		if store, err = a.snapshot(dir); control.Is(err, control.Unavailable) || errors.Is(err, home.ErrSwept) {
			silence = err
			return false, nil
		}
		return true, err
	})
	if silence != nil {
		hint := "another backup or a restore may be running; --timeout waits longer"
		if status, err := call(a, control.Dial(string(dir)), control.StatusRoute, control.None{}); err == nil {
			hint = fmt.Sprintf("the %s says: %s; %s", status.Role, cmp.Or(status.Unhealthy(), "it is ready"), control.BackUpStopped)
		}
		err = control.Errorf(control.Unavailable, "%s is in use, and gave no snapshot: %v", dir, silence).WithHint("%s", hint)
	}
	return store, err
}

func (a *app) snapshot(dir home.Dir) (stillStore, error) {
	client := control.Dial(string(dir))
	before, err := a.runningStatus(client)
	if err != nil {
		return stillStore{}, err
	}
	name, err := call(a, client, control.SnapshotRoute, control.None{})
	if err != nil {
		return stillStore{}, err
	}
	scratch, err := dir.HoldScratch(name)
	if err != nil {
		return stillStore{}, err
	}
	store := stillStore{Dir: scratch.Dir, ready: before.Ready, release: scratch.Remove}
	if before.StoredHeight != nil {
		store.height = *before.StoredHeight
	}
	return store, nil
}

// verifyNode reads all that a node would start from, with the store of another folder, and returns that store's files.
func verifyNode(dir, store home.Dir, withKeys bool, passphrase string) (result backupResult, files []string, err error) {
	card, err := dir.Card()
	if err != nil {
		return result, nil, err
	} else if _, err := dir.ConfigOf(card.Role); err != nil {
		return result, nil, err
	} else if _, err := migrate.ReadPermits(dir.Permits()); err != nil {
		return result, nil, err
	}
	if withKeys {
		err := dir.CheckKeys(card, passphrase)
		result.KeysUnchecked = errors.Is(err, home.ErrUnchecked)
		if err != nil && !result.KeysUnchecked {
			return result, nil, err
		}
	}
	if files, err = kv.Files(store.Data()); err != nil {
		return result, nil, err
	}
	genesis, err := dir.Genesis()
	if result.NoLog = len(files) == 0; result.NoLog && errors.Is(err, home.ErrNoGenesis) {
		return result, nil, nil
	} else if result.Network = genesis.Header.Hash(); err != nil || result.NoLog {
		return result, nil, err
	}
	err = kv.Inspect(store.Data(), func(db kv.Map) error {
		verifier := new(trust.Verifier)
		l, err := ledger.Open(db, genesis, verifier)
		if err != nil {
			return err
		}
		result.Height = l.State().Height()
		result.kept, err = l.Kept()
		return cmp.Or(err, l.Verify(verifier))
	})
	return result, files, err
}
