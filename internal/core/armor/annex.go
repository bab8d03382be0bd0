package armor

import (
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"slices"
	"strconv"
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

// WithFlag returns the text of a block with a header that says yes. Other readers ignore that too.
func WithFlag(text []byte, name string) []byte { return withHeader(text, name, "yes") }

// WithNumber is WithFlag for a number.
func WithNumber(text []byte, name string, number uint64) []byte {
	return withHeader(text, name, strconv.FormatUint(number, 10))
}

// Number reads such a header. It gives 0 if there is none.
func Number(text []byte, name string) (uint64, error) {
	block := firstBlock(text)
	if block == nil || block.Headers[name] == "" {
		return 0, nil
	}
	number, err := strconv.ParseUint(block.Headers[name], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("its %s header is not a number", name)
	}
	return number, nil
}

func withHeader(text []byte, name, value string) []byte {
	block := firstBlock(text)
	block.Headers[name] = value
	return pem.EncodeToMemory(block)
}

// HasFlag reports whether the first block in text has such a header.
func HasFlag(text []byte, name string) bool {
	block := firstBlock(text)
	return block != nil && block.Headers[name] == "yes"
}
