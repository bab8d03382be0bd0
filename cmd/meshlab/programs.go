package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// programs are the two binaries that a run starts.
type programs struct {
	meshlab, meshlock string
	built             string // a temporary directory, if meshlock had to be built
}

// findPrograms takes the meshlock that lies beside this program. Under
// `go run` there is none, so it builds one from the module around the working directory.
func findPrograms(ctx context.Context, needMeshlock bool) (p programs, err error) {
	if p.meshlab, err = os.Executable(); err != nil || !needMeshlock {
		return p, err
	}
	beside := filepath.Join(filepath.Dir(p.meshlab), "meshlock")
	if info, err := os.Stat(beside); err == nil && info.Mode().IsRegular() {
		p.meshlock = beside
		return p, nil
	}
	if p.built, err = os.MkdirTemp("", "meshlab"); err != nil {
		return p, err
	}
	p.meshlock = filepath.Join(p.built, "meshlock")
	fmt.Fprintln(os.Stderr, "building meshlock")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", p.meshlock, "meshlock/cmd/meshlock").CombinedOutput(); err != nil {
		p.remove()
		return p, fmt.Errorf("there is no %s, and building one failed: %w\n%s", beside, err, output)
	}
	return p, nil
}

func (p programs) remove() {
	if p.built != "" {
		_ = os.RemoveAll(p.built)
	}
}
