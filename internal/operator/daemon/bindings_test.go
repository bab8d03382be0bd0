package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
)

func TestABindingThatGetsNoFileOutlastsARestartUntilItIsRebound(t *testing.T) {
	t.Setenv("XDG_RUNTIME_DIR", t.TempDir())
	for _, reserve := range []bool{true, false} {
		b := &bindings{dir: home.Dir(t.TempDir())}
		if reserve {
			b.setAside() // and there is no volatile directory, as after a reboot
		} else if b.volatile = VolatileDirs(b.dir)[1]; os.Mkdir(b.volatile, 0o700) != nil {
			t.Fatal("no volatile directory")
		}
		wanted := map[string]binding{"db": {"db", trust.PublicKey{1}, "abcd", 3, ""}, "100.64.0.9": {Occupant: "0123", Height: 4}}
		for host, bound := range wanted {
			if err := os.MkdirAll(filepath.Join(bindingPath(b.dir, host)+".new", "in the way"), 0o700); err != nil {
				t.Fatal(err)
			}
			if durable, err := b.store(host, bound); err == nil || durable != reserve {
				t.Fatalf("storing it gave %t, %v", durable, err)
			}
		}
		for host, bound := range wanted {
			if got, stored, damaged := b.load(host); got != bound || stored.isSet() || damaged {
				t.Fatalf("%s is bound to %+v", host, got)
			}
			if err := Rebind(b.dir, host); err != nil {
				t.Fatal(err)
			}
			if got, _, _ := b.load(host); got.isSet() || Rebind(b.dir, host) == nil {
				t.Fatalf("%s is still bound to %+v", host, got)
			}
		}
	}
}
