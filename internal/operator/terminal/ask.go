package terminal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// ErrNobodyThere means that a question was needed and input is not a terminal.
var ErrNobodyThere = errors.New("input is not a terminal")

const maxAnswer = 64 << 10

// IsTerminal reports whether a stream is a person's terminal.
func IsTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Confirm asks a question whose default answer is no.
func Confirm(ctx context.Context, in io.Reader, out io.Writer, question string) (bool, error) {
	if !IsTerminal(in) {
		return false, ErrNobodyThere
	}
	Printf(out, "%s [y/N] ", question)
	answer, err := await(ctx, func() ([]byte, error) {
		line := make([]byte, maxAnswer)
		n, err := in.Read(line) // a terminal gives one line at a time
		return line[:n], err
	})
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	answer = strings.ToLower(strings.TrimSpace(answer))
	return answer == "y" || answer == "yes", err
}

// AskSecret reads a line without showing it.
func AskSecret(ctx context.Context, in io.Reader, out io.Writer, prompt string) (string, error) {
	if !IsTerminal(in) {
		return "", ErrNobodyThere
	}
	fd := int(in.(*os.File).Fd())
	before, err := term.GetState(fd)
	if err != nil {
		return "", err
	}
	defer term.Restore(fd, before) //nolint:errcheck // brings echo back after an interrupt
	Printf(out, "%s: ", prompt)
	defer fmt.Fprintln(out)
	return await(ctx, func() ([]byte, error) { return term.ReadPassword(fd) })
}

// await lets an interrupt end a read that cannot be cancelled.
func await(ctx context.Context, read func() ([]byte, error)) (string, error) {
	var answer []byte
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return string(answer), err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
