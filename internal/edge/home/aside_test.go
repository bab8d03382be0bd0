package home

import (
	"errors"
	"os"
	"testing"
)

func TestNobodyFollowsAnotherUsersLinkToAFolderThatIsNotTheirs(t *testing.T) {
	d, own, foreign, user := Dir(t.TempDir()), t.TempDir(), "/", os.Geteuid()
	if user == 0 {
		user, foreign = 1234, t.TempDir()
		if err := errors.Join(os.Chown(string(d), user, -1), os.Chown(own, user, -1)); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		caller int
		target string
		opens  bool
	}{{0, foreign, false}, {0, own, true}, {user, foreign, true}} {
		if err := errors.Join(os.RemoveAll(d.Data()), os.Symlink(c.target, d.Data())); err != nil {
			t.Fatal(err)
		}
		store, err := d.openStore(c.caller)
		if err == nil {
			store.Close()
		}
		if (err == nil) != c.opens {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
