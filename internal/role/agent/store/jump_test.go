package store_test

import "testing"

func TestAShortJumpIsJournalledAndALongOneIsASnapshot(t *testing.T) {
	l := newLog(t, 4, 1000)
	for _, c := range []struct {
		rotations         int
		epoch, journalled bool
	}{{40, false, true}, {40, true, true}, {300, false, false}, {1, false, true}} {
		l.advance()
		for _, m := range l.machines[:c.rotations] {
			l.net.Commit(l.net.Rotate(m))
		}
		if l.net.Enrol(1, "south", 3); c.epoch {
			l.net.Commit(l.net.Remove(3, 2, 0, false))
		}
		calls, size := l.disk.Calls(), l.disk.Size()
		l.must(l.heads.Jump(l.net.State))
		if calls, size = l.disk.Calls()-calls, l.disk.Size()-size; (calls == 2) != c.journalled || size > 5000 {
			t.Fatalf("%+v: %d calls and %d more bytes", c, calls, size)
		}
		for range 2 {
			if heads, loss := l.open(l.disk.Clone()); loss != nil || heads.State().Head() != l.net.State.Head() || heads.State().Roster.Root() != l.net.State.Roster.Root() {
				t.Fatalf("%+v: height %d, loss %v", c, heads.State().Height(), loss)
			}
			l.advance()
		}
	}
}
