package hosts

import (
	"debug/elf"
	"path/filepath"
	"runtime"
	"testing"
)

func installed(t *testing.T) *host {
	h := newSite(t).add("laptop", 1)
	h.run("dpkg -i meshlock_*.deb")
	return h
}

func TestTheInstalledPackageRunsTheDemoWithoutRootOrGo(t *testing.T) {
	need(t)
	h := installed(t)
	contains(t, h.run("meshlock version"), version)
	h.run("mkdir -m 777 /run/demo; cd /run/demo; setpriv --reuid nobody --regid nogroup --clear-groups " +
		"env -i HOME=/run/demo TMPDIR=/run/demo PATH=/nowhere /usr/bin/meshlock demo")
}

func TestThePackageIsCompleteAndItsRemovalKeepsTheKeys(t *testing.T) {
	need(t, "systemd-analyze")
	h := installed(t)
	binary := must(elf.Open(filepath.Join(scratch, "meshlock-linux-"+runtime.GOARCH)))
	defer binary.Close()
	if binary.Section(".interp") != nil {
		t.Error("the binary is not static")
	}
	if out := h.run("dpkg --verify meshlock"); out != "" {
		t.Errorf("files differ from the package's list:\n%s", out)
	}
	contains(t, h.run("zcat /usr/share/man/man1/meshlock-revoke.1.gz"), "meshlock revoke", version)
	h.run("source /usr/share/bash-completion/completions/meshlock; complete -p meshlock")
	h.run("test -s /usr/share/zsh/vendor-completions/_meshlock -a -s /usr/share/fish/vendor_completions.d/meshlock.fish")

	for _, role := range []string{"agent", "replica", "signer"} {
		h.run("test -s /usr/share/man/man1/meshlock-%s-run.1.gz", role)
		if out := h.run("systemd-analyze verify --man=no --recursive-errors=no meshlock-%s.service", role); out != "" {
			t.Errorf("the %s's unit has faults:\n%s", role, out)
		}
		// The scale runs from 0 to 100, and a unit with no sandbox scores 96.
		h.run("systemd-analyze security --offline=yes --threshold=25 meshlock-%s.service", role)
	}

	h.run("mkdir /var/lib/meshlock/signer; echo secret >/var/lib/meshlock/signer/keys.age")
	contains(t, h.run("dpkg --purge meshlock"), "keeping the keys")
	h.run("test ! -e /usr/bin/meshlock -a -s /var/lib/meshlock/signer/keys.age")
}
