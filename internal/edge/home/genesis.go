package home

import (
	"errors"
	"fmt"
	"io/fs"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/trust"
)

const genesisLabel = "GENESIS"

// ErrNoGenesis means that a directory has keys but belongs to no network yet.
var ErrNoGenesis = errors.New("belongs to no network yet")

// EncodeGenesis returns the text of a genesis file. It holds nothing secret.
func EncodeGenesis(genesis trust.Checkpoint) []byte { return armor.Encode(genesisLabel, &genesis) }

// ReadGenesis reads and checks a genesis file.
func ReadGenesis(path string) (trust.Checkpoint, error) {
	data, err := ReadFile(path)
	if err != nil {
		return trust.Checkpoint{}, err
	}
	genesis, err := ParseGenesis(Text(data))
	if err != nil {
		return genesis, badFile{fmt.Errorf("%s: %w", path, err)}
	}
	return genesis, nil
}

// ParseGenesis checks the text of a genesis file.
func ParseGenesis(text []byte) (genesis trust.Checkpoint, err error) {
	if err = armor.Decode(text, genesisLabel, &genesis); err == nil {
		_, err = trust.Begin(genesis.Header.Hash(), genesis, nil)
	}
	return genesis, err
}

// Genesis reads the genesis that the directory is pinned to.
func (d Dir) Genesis() (trust.Checkpoint, error) {
	genesis, err := ReadGenesis(d.Path(genesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s %w", d, ErrNoGenesis)
	}
	return genesis, err
}

// Pin ties the directory to a network, for good.
func (d Dir) Pin(genesis trust.Checkpoint) error {
	pinned, err := d.Genesis()
	if errors.Is(err, ErrNoGenesis) {
		return Replace(d.Path(genesisFile), EncodeGenesis(genesis))
	}
	if have, want := pinned.Header.Hash(), genesis.Header.Hash(); err == nil && have != want {
		return fmt.Errorf("%s belongs to network %s, and that genesis is of network %s", d, have, want)
	}
	return err
}
