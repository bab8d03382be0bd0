package main

import (
	"os"
	"testing"

	"meshlock/internal/operator/cli"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if string(stored) != page(cli.Root()) {
		t.Error("docs/commands.md differs from the program's help: run `go generate ./packaging/reference`")
	}
}
