package record

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// The files of the log, in the order of their contents.
const (
	// PastLog holds the genesis and the generated history.
	PastLog = "past.log"
	// RunLog holds the blocks that were sealed in the run.
	RunLog = "run.log"

	maxLogItem = 2 * trust.MaxBody
)

// HeadOf describes the head that a machine holds.
func HeadOf(state *trust.Sight) Head {
	var room [16]trust.PublicKey
	keys, signers := room[:0], state.Authority().Signers
	for i := range signers {
		if signers[i].HandOver == nil {
			keys = append(keys, signers[i].SigningKey)
		}
	}
	return Head{Height: state.Height(), Hash: state.Head().Hash, Keys: KeysDigest(keys), Roster: state.Summary.Roster}
}

// KeysDigest is the SHA-256 of the keys, one after another, in the signers' order.
func KeysDigest(keys []trust.PublicKey) trust.Hash {
	joined := make([]byte, 0, 512)
	for i := range keys {
		joined = append(joined, keys[i][:]...)
	}
	return sha256.Sum256(joined)
}

// AppendLogItem appends the genesis or a sealed block as a log file holds it.
func AppendLogItem(file []byte, item codec.Value) []byte {
	encoded := codec.Encode(item)
	return append(binary.AppendUvarint(file, uint64(len(encoded))), encoded...)
}

// WriteLog writes the blocks that follow the generated history.
func WriteLog(dir string, blocks []trust.SealedBlock) error {
	var file []byte
	for i := range blocks {
		file = AppendLogItem(file, &blocks[i])
	}
	return os.WriteFile(filepath.Join(dir, RunLog), file, 0o644)
}

// ReadLog passes the genesis and then each block, in order.
func ReadLog(dir string, begin func(*trust.Checkpoint), next func(*trust.SealedBlock) error) error {
	var files []io.Reader
	for _, name := range []string{PastLog, RunLog} {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		defer file.Close()
		files = append(files, file)
	}
	log := bufio.NewReaderSize(io.MultiReader(files...), 1<<20)
	var genesis trust.Checkpoint
	if err := readLogItem(log, &genesis); err != nil {
		return fmt.Errorf("the genesis in %s: %w", dir, err)
	}
	begin(&genesis)
	for count := 1; ; count++ {
		block := new(trust.SealedBlock)
		err := readLogItem(log, block)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = next(block)
		}
		if err != nil {
			return fmt.Errorf("block %d in %s: %w", count, dir, err)
		}
	}
}

func readLogItem(log *bufio.Reader, item codec.Value) error {
	size, err := binary.ReadUvarint(log)
	if err != nil {
		return err
	}
	if size > maxLogItem {
		return fmt.Errorf("%d bytes is over the limit", size)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(log, encoded); err != nil {
		return fmt.Errorf("cut short: %v", err) //nolint:errorlint // this EOF is not the log's end
	}
	return codec.Decode(encoded, item)
}
