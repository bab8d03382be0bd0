package daemon

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
)

// An opening is how one life of a signer has opened its store. A revocation waits
// for no disk, so a signer whose disk takes no writes runs on what it can read.
type opening struct {
	// last is why the life before ended, and fault why this one cannot write.
	last, fault error
	dir         string
}

func (o *opening) open(dir string) (db *kv.Disk, err error) {
	if o.dir = dir; isDiskFault(o.last) {
		err = kv.Probe(vfs.Default, dir) // there may be just room enough to open it, and fail again
	}
	if err == nil {
		db, err = kv.Open(dir)
	}
	if !isDiskFault(err) {
		return db, err
	}
	o.fault = err
	if db, err = kv.OpenToRead(vfs.Default, dir); err != nil {
		return nil, o.fault
	}
	return db, nil
}

// mended ends a life that could not write, once its disk takes writes again. That life has stored nothing.
type mended struct{ error }

func (m mended) Unwrap() error { return m.error }

var errMended = control.Errorf(control.Unavailable, "the signer's disk takes writes again, so it is starting again").WithHint("try again shortly")

func (o *opening) store(h *host.Host, db *kv.Disk) kv.Store {
	if o.fault == nil {
		return db
	}
	h.Log().Error("cannot write, so it only spreads denials", "error", o.fault)
	return &kv.Patient{Disk: db, Files: vfs.Default, Dir: o.dir, Fault: mended{o.fault}, Ended: func() bool { return h.Err() != nil }}
}

func (o *opening) report(status *control.Status) {
	if o.fault != nil {
		status.Ready, status.Problem = false, "its disk takes no writes, so it does not vote: "+o.fault.Error()
		status.Alarms = append(slices.DeleteFunc(status.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "disk: ") }), "disk: "+o.fault.Error())
	}
}
