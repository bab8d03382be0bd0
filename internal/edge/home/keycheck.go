package home

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"filippo.io/age"

	"meshlock/internal/core/trust"
)

const (
	// keySumFile lets encrypted keys be checked without their passphrase. It is written whenever they are made or opened.
	keySumFile = "keys.sum"
	// ageOverhead is what a short file has after its header, besides the text: a nonce and a tag.
	ageOverhead = 32
)

var (
	// ErrOtherKeys means that a file holds keys, and not those of the card.
	ErrOtherKeys = errors.New("does not hold the keys of the card")
	// ErrUnchecked means that encrypted keys look whole, and that only their passphrase could show more.
	ErrUnchecked = errors.New("cannot be checked without its passphrase")
	// errOtherSum means that they look whole, and that either they or their sum has changed.
	errOtherSum = errors.New("or its card or keys.sum has changed since the keys were last opened; --passphrase-file checks the keys themselves")
)

// SameKeys reports whether two cards are of one node.
func (c Card) SameKeys(other Card) bool {
	return c.Role == other.Role && c.Key == other.Key && c.SigningKey == other.SigningKey && c.SealingKey == other.SealingKey
}

func (s seeds) card() Card {
	if s.Coordinator != (trust.Hash{}) {
		return Card{Role: Replica, Key: trust.NewKey(s.Coordinator).Public()}
	}
	return Card{Role: Signer, SigningKey: trust.NewKey(s.Signing).Public(), SealingKey: trust.NewKey(s.Sealing).Public()}
}

func keySum(sealed []byte, card Card) []byte {
	return fmt.Appendf(nil, "%x\n", sha256.Sum256(slices.Concat(card.SigningKey[:], card.SealingKey[:], sealed)))
}

// noteKeySum may fail, as on a read-only disk. Checking the keys then takes their passphrase.
func (d Dir) noteKeySum(sealed []byte, s seeds) {
	sum := keySum(sealed, s.card())
	if noted, _ := ReadFile(d.Path(keySumFile)); !bytes.Equal(noted, sum) {
		_ = Replace(d.Path(keySumFile), sum)
	}
}

// CheckKeys returns nil if the directory holds a card's private keys. The passphrase may be empty.
func (d Dir) CheckKeys(card Card, passphrase string) error {
	if !d.Encrypted() || passphrase != "" {
		s, err := d.readSeeds(passphrase)
		if err == nil && !s.card().SameKeys(card) {
			err = fmt.Errorf("%s %w", d.KeysPath(), ErrOtherKeys)
		}
		return err
	}
	sealed, err := ReadFile(d.KeysPath())
	if err != nil {
		return err
	}
	header, err := age.ExtractHeader(bytes.NewReader(sealed))
	if plain := (seeds{Signing: trust.Hash{1}, Sealing: trust.Hash{1}}).text(); err != nil || len(sealed) != len(header)+len(plain)+ageOverhead {
		return fmt.Errorf("%s is damaged", d.KeysPath())
	}
	switch noted, err := ReadFile(d.Path(keySumFile)); {
	case err != nil:
		return fmt.Errorf("%s %w", d.KeysPath(), ErrUnchecked)
	case !bytes.Equal(noted, keySum(sealed, card)):
		return fmt.Errorf("%s %w", d.KeysPath(), errOtherSum)
	}
	return nil
}

// sameEncryption reports whether two directories' encrypted keys began as one file. Each
// encryption draws its own salt, which ends the header's second line, and ends in its own tag.
func sameEncryption(d, other Dir) bool {
	const saltEnd, tagBytes = 54, 16
	a, errA := ReadFile(d.Path(encryptedKeysFile))
	b, errB := ReadFile(other.Path(encryptedKeysFile))
	return errA == nil && errB == nil && min(len(a), len(b)) >= saltEnd && (bytes.HasPrefix(a, b[:saltEnd]) || bytes.HasSuffix(a, b[len(b)-tagBytes:]))
}
