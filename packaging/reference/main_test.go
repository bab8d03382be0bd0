package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestTheReferencePagesAreCurrent(t *testing.T) {
	const repository = "../.."
	pages, err := generate(repository)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range pages {
		got, err := os.ReadFile(filepath.Join(repository, folder, name))
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(got, want.Bytes()) {
			t.Errorf("%s/%s is stale: run `go run ./packaging/reference`", folder, name)
		}
	}
}
