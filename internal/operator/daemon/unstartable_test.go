package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
)

func TestSettingsWithWhichNoAgentCanStartAreRefused(t *testing.T) {
	for _, mesh := range []home.Mesh{{Expose: []string{"80=127.0.0.1:1", "80=127.0.0.1:2"}}, {TUN: "harrowgate-mesh0"}, {TUN: "a/b"}, {WireGuardPort: 7411}} {
		if CheckConfig(home.Dir(t.TempDir()), home.Config{Role: home.Agent, Mesh: mesh}) == nil {
			t.Errorf("%+v was taken", mesh)
		}
	}
}

func TestAVolatileFolderThatWasRemovedIsMadeAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	if err := disk.Replace(remadeDir{disk.Dir(path)}, "copy", []byte("x")); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(path, "copy")); err != nil {
		t.Error(err)
	}
}
