package armor

import (
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
)

// An annex is a second value in a block's headers. A reader that has no use for it reads the block as ever.

const annexLineBytes = 48

func annexHeader(line int) string { return fmt.Sprintf("A%06d", line) }

// WithAnnex returns the text of a block with an annex.
func WithAnnex(text []byte, annex codec.Value) []byte {
	block, _ := pem.Decode(text)
	line := 0
	for piece := range slices.Chunk(codec.Encode(annex), annexLineBytes) {
		block.Headers[annexHeader(line)] = base64.StdEncoding.EncodeToString(piece)
		line++
	}
	return pem.EncodeToMemory(block)
}

// DecodeAnnex fills v from the annex of the first block in text.
func DecodeAnnex(text []byte, v codec.Value) error {
	var encoded strings.Builder
	block := firstBlock(text)
	for line := 0; block != nil && block.Headers[annexHeader(line)] != ""; line++ {
		encoded.WriteString(block.Headers[annexHeader(line)])
	}
	data, err := base64.StdEncoding.DecodeString(encoded.String())
	if err != nil {
		return err
	}
	return codec.Decode(data, v)
}
