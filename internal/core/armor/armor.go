// Package armor puts a value in a PEM block, so that it survives being mailed,
// pasted or carried between operators. A checksum tells damage from a value
// that is merely wrong.
package armor

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"hash/crc32"
	"strings"

	"meshlock/internal/core/codec"
)

const (
	labelPrefix    = "MESHLOCK "
	checksumHeader = "Checksum"
)

// Encode returns the text of v under a label such as "GENESIS".
func Encode(label string, v codec.Value) []byte {
	data := codec.Encode(v)
	return pem.EncodeToMemory(&pem.Block{Type: labelPrefix + label, Headers: map[string]string{checksumHeader: checksum(data)}, Bytes: data})
}

// Decode fills v from the first block in text. Errors never quote the text.
func Decode(text []byte, label string, v codec.Value) error {
	what := strings.ToLower(label)
	block := firstBlock(text)
	switch {
	case block == nil && bytes.Contains(text, []byte("BEGIN "+labelPrefix+label)):
		return fmt.Errorf("the %s is cut short or damaged", what)
	case block == nil || block.Type != labelPrefix+label:
		return fmt.Errorf("not a meshlock %s", what)
	case block.Headers[checksumHeader] != checksum(block.Bytes):
		return fmt.Errorf("the %s is damaged: its checksum does not match", what)
	}
	if err := codec.Decode(block.Bytes, v); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

func firstBlock(text []byte) *pem.Block {
	block, _ := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff")))
	return block
}

func checksum(data []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(data)) }
