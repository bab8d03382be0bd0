package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"strings"

	"filippo.io/age"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

const (
	plainKeysFile     = "keys.json"
	encryptedKeysFile = "keys.age"
)

// ErrWrongPassphrase means that the passphrase does not open the keys.
var ErrWrongPassphrase = errors.New("the passphrase does not open this signer's keys")

// SignerKeys are a signer's private keys.
type SignerKeys struct {
	// Signing vouches, revokes and approves.
	Signing trust.PrivateKey
	// Sealing votes on blocks and opens links.
	Sealing trust.PrivateKey
}

// seeds is the content of the keys file. A Hash is used for its hexadecimal text.
type seeds struct {
	Coordinator trust.Hash `json:"coordinator,omitzero"`
	Signing     trust.Hash `json:"signing,omitzero"`
	Sealing     trust.Hash `json:"sealing,omitzero"`
}

// Encrypted reports whether the keys need a passphrase.
func (d Dir) Encrypted() bool { return exists(d.Path(encryptedKeysFile)) }

// KeysPath returns the file that holds the keys.
func (d Dir) KeysPath() string {
	if d.Encrypted() {
		return d.Path(encryptedKeysFile)
	}
	return d.Path(plainKeysFile)
}

// ReplicaKey reads a replica's private key.
func (d Dir) ReplicaKey() (trust.PrivateKey, error) {
	s, err := d.readSeeds("")
	if err == nil && s.Coordinator == (trust.Hash{}) {
		err = fmt.Errorf("%s holds no replica key", d.KeysPath())
	}
	return trust.NewKey(s.Coordinator), err
}

// SignerKeys reads a signer's private keys. The passphrase matters only if they are Encrypted.
func (d Dir) SignerKeys(passphrase string) (SignerKeys, error) {
	s, err := d.readSeeds(passphrase)
	if err == nil && (s.Signing == (trust.Hash{}) || s.Sealing == (trust.Hash{})) {
		err = fmt.Errorf("%s holds no signer keys", d.KeysPath())
	}
	return SignerKeys{trust.NewKey(s.Signing), trust.NewKey(s.Sealing)}, err
}

// EncryptSignerKeys stores the keys under a new passphrase, and removes any plain copy.
func (d Dir) EncryptSignerKeys(keys SignerKeys, passphrase string) error {
	if passphrase == "" {
		return errors.New("the new passphrase is empty")
	}
	return d.writeSeeds(keys.seeds(), passphrase)
}

func (k SignerKeys) seeds() seeds { return seeds{Signing: k.Signing.Seed(), Sealing: k.Sealing.Seed()} }

func (s seeds) text() []byte {
	text, _ := json.Marshal(s) // hashes always encode
	return text
}

func (d Dir) readSeeds(passphrase string) (seeds, error) {
	stored, err := ReadFile(d.KeysPath())
	data := stored
	if err == nil && d.Encrypted() {
		data, err = decrypt(stored, passphrase)
		debug.FreeOSMemory() // scrypt's 256 MiB, which an idle process would keep
	}
	if err != nil {
		return seeds{}, err
	}
	var s seeds
	if decodeJSON(data, &s) != nil { // its error could quote a secret
		return seeds{}, fmt.Errorf("%s is damaged", d.KeysPath())
	}
	if d.Encrypted() {
		d.noteKeySum(stored, s)
		d.finishEncrypting(s)
	}
	return s, nil
}

// finishEncrypting removes the plain copy that an interrupted writeSeeds left. If it cannot, PlainKeyFiles still lists that.
func (d Dir) finishEncrypting(encrypted seeds) {
	var plain seeds
	if d.readJSON(plainKeysFile, &plain) == nil && plain == encrypted && disk.Dir(d).SyncDir() == nil {
		_ = d.removePlainKeys()
	}
}

// PlainKeyFiles returns the files that may hold keys in clear, including those that a restore moved aside.
func (d Dir) PlainKeyFiles() (paths []string) {
	entries, _ := os.ReadDir(string(d))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), plainKeysFile) {
			paths = append(paths, d.Path(entry.Name()))
		}
	}
	return paths
}

func (d Dir) writeSeeds(s seeds, passphrase string) error {
	if passphrase == "" {
		return d.writeJSON(plainKeysFile, s)
	}
	sealed, err := encrypt(s.text(), passphrase)
	if err == nil {
		err = disk.Replace(disk.Dir(d), encryptedKeysFile, sealed)
	}
	if err != nil {
		return err
	}
	d.noteKeySum(sealed, s)
	return d.removePlainKeys()
}

func (d Dir) removePlainKeys() error {
	if err := os.Remove(d.Path(plainKeysFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.Dir(d).SyncDir()
}

func encrypt(plain []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

func decrypt(sealed []byte, passphrase string) ([]byte, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, ErrWrongPassphrase
	}
	identity.SetMaxWorkFactor(19) // encrypt uses 18, and each step doubles the 256 MiB that it takes
	r, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, ErrWrongPassphrase
	}
	var plain []byte
	if err == nil {
		plain, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", encryptedKeysFile, err)
	}
	return plain, nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
