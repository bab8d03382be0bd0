package home

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"meshlock/internal/core/trust"
)

// A Card is the public side of a signer or a replica: what `init` or an
// authority change needs in order to name it.
type Card struct {
	Role Role `json:"role"`

	Name       string          `json:"name,omitempty"`
	Cold       bool            `json:"cold,omitempty"`
	SigningKey trust.PublicKey `json:"signing_key,omitzero"`
	SealingKey trust.PublicKey `json:"sealing_key,omitzero"`

	Address string          `json:"address,omitempty"`
	Key     trust.PublicKey `json:"key,omitzero"`
}

// Signer returns a signer's entry in an authority. A cold one has no vote.
func (c Card) Signer() trust.Signer {
	signer := trust.Signer{Name: c.Name, Votes: 1, SigningKey: c.SigningKey, SealingKey: c.SealingKey}
	if c.Cold {
		signer.Votes = 0
	}
	return signer
}

// Coordinator returns a replica's entry in an authority.
func (c Card) Coordinator() trust.Coordinator {
	return trust.Coordinator{Address: c.Address, Key: c.Key}
}

// ParseCards reads one or more cards. Each is decoded as a file of its own, since cat keeps their byte-order marks.
func ParseCards(data []byte) ([]Card, error) {
	var cards []Card
	for {
		data = Text(bytes.TrimLeft(data, " \t\r\n"))
		decoder := jsontext.NewDecoder(bytes.NewReader(data))
		var card Card
		err := json.UnmarshalDecode(decoder, &card, strictly)
		if errors.Is(err, io.EOF) && len(cards) > 0 {
			return cards, nil
		} else if err != nil {
			return nil, fmt.Errorf("not a card: %w", err)
		}
		var none trust.PublicKey
		signer := card.Role == Signer && card.SigningKey != none && card.SealingKey != none
		if replica := card.Role == Replica && card.Key != none; !signer && !replica {
			return nil, errors.New("not a card: it needs the role and keys of a signer or a replica")
		}
		cards, data = append(cards, card), data[decoder.InputOffset():]
	}
}

// CardPath returns the file that holds this node's card.
func (d Dir) CardPath() string { return d.Path(cardFile) }

// Card reads this node's card.
func (d Dir) Card() (Card, error) {
	var card Card
	err := d.readJSON(cardFile, &card)
	return card, err
}

// NewReplica sets up the directory of a replica that others reach at address.
func (d Dir) NewReplica(key trust.PrivateKey, address string, config Config) (Card, error) {
	config.Role = Replica
	card := Card{Role: Replica, Address: address, Key: key.Public()}
	return card, d.create(config, card, seeds{Coordinator: key.Seed()}, "")
}

// NewSigner sets up the directory of a signer. The keys are encrypted unless
// the passphrase is empty.
func (d Dir) NewSigner(name string, cold bool, keys SignerKeys, passphrase string) (Card, error) {
	card := Card{Role: Signer, Name: name, Cold: cold, SigningKey: keys.Signing.Public(), SealingKey: keys.Sealing.Public()}
	return card, d.create(Config{Role: Signer}, card, keys.seeds(), passphrase)
}

// create writes the keys last. Until they exist it can be run again, and once
// they do it never replaces them.
func (d Dir) create(config Config, card Card, s seeds, passphrase string) error {
	if err := d.Make(); err != nil {
		return err
	}
	unlock, err := d.AwaitLock(context.Background())
	if err != nil {
		return err
	}
	defer unlock()
	if exists(d.KeysPath()) || exists(d.Data()) {
		return fmt.Errorf("%s already holds keys or data, which are never overwritten; use another directory", d)
	}
	if err := errors.Join(d.SaveConfig(config), d.writeJSON(cardFile, card)); err != nil {
		return err
	}
	return d.writeSeeds(s, passphrase)
}

// CreateReplica sets up a replica of a network in one step.
func CreateReplica(path string, key trust.PrivateKey, genesis trust.Checkpoint, config Config) error {
	if _, err := Dir(path).NewReplica(key, config.Listen, config); err != nil {
		return err
	}
	return Dir(path).Pin(genesis)
}

// CreateSigner sets up a signer of a network in one step, with unencrypted keys.
func CreateSigner(path, name string, keys SignerKeys, genesis trust.Checkpoint) error {
	if _, err := Dir(path).NewSigner(name, false, keys, ""); err != nil {
		return err
	}
	return Dir(path).Pin(genesis)
}
