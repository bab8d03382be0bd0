package cli

import (
	"io"
	"runtime"
	"slices"

	"meshlock/internal/core/parallel"
	"meshlock/internal/operator/control"
)

// encodeInParts shares a list that may be the whole fleet among the cores.
func encodeInParts(machines control.Machines, encode func(control.Machines) ([]byte, error)) ([][]byte, error) {
	parts := slices.Collect(slices.Chunk(machines, len(machines)/runtime.GOMAXPROCS(0)+1))
	texts := make([][]byte, len(parts))
	return texts, parallel.Each(len(parts), len(parts), func(i int) (err error) {
		texts[i], err = encode(parts[i])
		return err
	})
}

func writeAll(out io.Writer, texts [][]byte) error {
	for _, text := range texts {
		if _, err := out.Write(text); err != nil {
			return err
		}
	}
	return nil
}
