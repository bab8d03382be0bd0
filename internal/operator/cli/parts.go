package cli

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"meshlock/internal/operator/control"
)

// encodeInParts shares a list that may be the whole fleet among the cores.
func encodeInParts(machines control.Machines, encode func(control.Machines) ([]byte, error)) ([][]byte, error) {
	parts := slices.Collect(slices.Chunk(machines, len(machines)/runtime.GOMAXPROCS(0)+1))
	texts, failures := make([][]byte, len(parts)), make([]error, len(parts))
	var encoding sync.WaitGroup
	for i, part := range parts {
		encoding.Go(func() { texts[i], failures[i] = encode(part) })
	}
	encoding.Wait()
	return texts, errors.Join(failures...)
}

func writeAll(out io.Writer, texts [][]byte) error {
	for _, text := range texts {
		if _, err := out.Write(text); err != nil {
			return err
		}
	}
	return nil
}
