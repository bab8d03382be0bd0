package localnet

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"meshlock/internal/edge/home"
)

func TestANodeOutlivesTheThreadThatAskedForIt(t *testing.T) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "idle")
	if err := os.WriteFile(binary, []byte("#!/bin/sh\nexec sleep 60\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	n := New(Config{Binary: binary, Dir: dir})
	for _, name := range []string{"one", "two"} { // the runtime never ends its first thread
		node, started := n.NewNode(home.Replica, name), make(chan error)
		go func() {
			runtime.LockOSThread() // so the thread ends with the goroutine
			started <- node.Start()
		}()
		if err := <-started; err != nil {
			t.Fatal(err)
		}
		select {
		case <-node.exited:
			t.Fatal("the node was killed")
		case <-time.After(200 * time.Millisecond):
			node.Kill()
		}
	}
}
