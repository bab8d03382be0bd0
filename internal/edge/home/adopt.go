package home

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/disk"
)

// An Adoption says which files a directory takes from an unpacked backup that lies inside it.
type Adoption struct {
	into, from Dir
	role       Role
	// names has the keys last, since a new directory cannot run without them.
	names []string
	// Store says that the store is taken, and Keys that the private keys are.
	Store, Keys bool
}

// PlanAdoption refuses a backup of another network, role or signer. The directory keeps those of its keys,
// card and settings that are sound, and takes the others from the backup. It changes nothing.
func (d Dir) PlanAdoption(backup Dir, passphrase string) (*Adoption, error) {
	theirs, err := backup.Card()
	if err != nil {
		return nil, err
	}
	a := &Adoption{into: d, from: backup, role: theirs.Role, Store: exists(backup.Data())}
	if a.Store && isLink(d.Data()) && !dangles(d.Data()) {
		if err := unix.Faccessat(unix.AT_FDCWD, d.Data(), unix.R_OK|unix.W_OK|unix.X_OK, unix.AT_EACCESS); err != nil {
			return nil, fmt.Errorf("%s is a link to a folder that cannot be written: %w", d.Data(), err)
		}
	}
	if genesis, err := backup.Genesis(); err == nil {
		pinned, err := d.Genesis()
		if err != nil {
			a.names = append(a.names, genesisFile)
		} else if pinned.Header.Hash() != genesis.Header.Hash() {
			return nil, errors.New("it is of another network")
		}
	}
	config, configErr := d.Config()
	if configErr == nil && config.Role != theirs.Role {
		return nil, fmt.Errorf("it is a backup of the role %q, and the directory is of the role %q", theirs.Role, config.Role)
	}
	if err := config.CheckBindings(); configErr == nil && err != nil {
		configErr = fmt.Errorf("%s: %w", d.ConfigPath(), err)
	}
	ours, cardErr := d.Card()
	if cardErr == nil && !ours.SameKeys(theirs) && d.CheckKeys(theirs, passphrase) != nil {
		return a, d.checkStranger(ours, theirs, configErr)
	}
	if a.Keys, err = d.needsKeys(backup, theirs, cardErr == nil, passphrase); err != nil {
		return nil, err
	}
	if configErr != nil {
		a.names = append(a.names, configFile)
	}
	if cardErr != nil || !ours.SameKeys(theirs) {
		a.names = append(a.names, cardFile)
	}
	if a.Keys {
		a.names = append(a.names, keySumFile, encryptedKeysFile, plainKeysFile)
	}
	return a, nil
}

var hostForm = regexp.MustCompile(`^[\w.:%-]*$`)

// CheckBindings fails for a setting that no host could listen on.
func (c Config) CheckBindings() error {
	return cmp.Or(checkBinding("listen", c.Listen), checkBinding("metrics", c.Metrics), checkBinding("api", c.API), checkBinding("api_listen", c.APIListen))
}

func checkBinding(setting, address string) error {
	if address == "" {
		return nil
	}
	host, port, err := net.SplitHostPort(address)
	if _, portErr := net.LookupPort("tcp", port); err != nil || portErr != nil || !hostForm.MatchString(host) {
		return fmt.Errorf("%s %q is not a host:port", setting, address)
	}
	return nil
}

// checkStranger lets a sound replica take another's store, which holds no votes.
func (d Dir) checkStranger(ours, theirs Card, configErr error) error {
	if ours.Role != Replica || theirs.Role != Replica {
		return fmt.Errorf("it is a backup of %s, and this is %s", theirs.describe(), ours.describe())
	} else if err := errors.Join(configErr, d.CheckKeys(ours, "")); err != nil {
		return fmt.Errorf("it is another replica's, and so cannot mend this one: %w", err)
	}
	return nil
}

func (c Card) describe() string {
	if c.Role == Signer {
		return fmt.Sprintf("signer %q, with its votes", c.Name)
	}
	return "a replica"
}

// needsKeys reports whether the directory's keys are lost or damaged. Without a card, others' are not taken for damaged.
func (d Dir) needsKeys(backup Dir, theirs Card, hasCard bool, passphrase string) (bool, error) {
	err, same := d.CheckKeys(theirs, passphrase), sameFile(d.KeysPath(), backup.KeysPath())
	unsure := errors.Is(err, ErrUnchecked) || errors.Is(err, errOtherSum)
	switch {
	case err == nil, unsure && same:
		return false, nil
	case !same && sameEncryption(d, backup) && (passphrase != "" || backup.CheckKeys(theirs, "") == nil):
		return true, nil // they are a damaged copy of the backup's
	case errors.Is(err, ErrUnchecked) && hasCard:
		return false, nil
	case errors.Is(err, ErrWrongPassphrase) && d.keysLookSound(theirs), errors.Is(err, errOtherSum):
		return false, fmt.Errorf("%s may be sound, and so is kept (move it away to take the backup's): %w", d.KeysPath(), err)
	case errors.Is(err, ErrUnchecked), errors.Is(err, ErrOtherKeys) && !hasCard:
		return false, fmt.Errorf("the directory has no card to show whose it is, and %w", err)
	case backup.HasKeys():
		return true, nil
	case d.HasKeys():
		return false, fmt.Errorf("it holds no keys, and %w", err)
	}
	return false, errors.New("neither it nor the directory holds keys")
}

// keysLookSound goes by the file alone: a passphrase that fails may just be the wrong one.
func (d Dir) keysLookSound(card Card) bool {
	err := d.CheckKeys(card, "")
	return err == nil || errors.Is(err, ErrUnchecked) || errors.Is(err, errOtherSum)
}

func sameFile(a, b string) bool {
	first, firstErr := ReadFile(a)
	second, secondErr := ReadFile(b)
	return firstErr == nil && secondErr == nil && slices.Equal(first, second)
}

// TakePermits adds the backup's permits, or only puts the directory's aside if it has none.
func (a *Adoption) TakePermits() { a.names = slices.Insert(a.names, 0, permitsFile) }

// Displaced returns the names of what the directory has now, and will move aside.
func (a *Adoption) Displaced() (names []string) {
	if a.Store && exists(a.into.Data()) {
		names = append(names, dataFolder)
	}
	for _, name := range a.names {
		if exists(a.into.Path(name)) {
			names = append(names, name)
		}
	}
	return names
}

// Apply erases nothing: NAME becomes NAME followed by the suffix. If it is interrupted, the
// directory is marked as restored, and can be restored again. The caller holds the lock.
func (a *Adoption) Apply(suffix string) error {
	d := a.into
	if a.role == Signer && (a.Store || !exists(d.Data())) {
		past := d.Past()
		past.Height, past.Restored = max(past.Height, 1), true
		if err := d.SavePast(past); err != nil {
			return err
		}
	}
	if a.Store {
		if err := d.replaceStore(a.from.Data(), d.Data()+suffix); err != nil {
			return err
		}
	}
	for _, name := range a.names {
		if err := errors.Join(move(d.Path(name), d.Path(name+suffix)), move(a.from.Path(name), d.Path(name))); err != nil {
			return err
		}
	}
	d.clearScratch()
	return nil
}

// move durably renames a file, if it exists.
func move(from, to string) error {
	if !exists(from) {
		return nil
	} else if err := os.Rename(from, to); err != nil {
		return err
	}
	return disk.Dir(filepath.Dir(to)).SyncDir()
}
