// Package doctor examines one node: its files and disk, its process, its clock,
// its way to the replicas, and the margin of the quorum. Each finding that is
// not fine says what to do next. It changes nothing.
package doctor

import (
	"context"
	"fmt"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// Level is how bad a finding is.
type Level string

// The levels.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Failure Level = "failure"
)

// Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	Level  Level  `json:"level"`
	Detail string `json:"detail"`
	Next   string `json:"next,omitempty"`
}

type exam struct {
	dir      home.Dir
	config   home.Config
	findings []Finding
}

func (e *exam) ok(check, format string, args ...any) { e.found(OK, check, "", format, args...) }

func (e *exam) found(level Level, check, next, format string, args ...any) {
	e.findings = append(e.findings, Finding{check, level, fmt.Sprintf(format, args...), next})
}

// Examine checks the node in a directory, whether or not it is running.
func Examine(ctx context.Context, dir home.Dir) ([]Finding, error) {
	config, err := dir.Config()
	if err != nil {
		return nil, err
	}
	e := &exam{dir: dir, config: config}
	e.checkPermissions()
	e.checkKeys()
	e.checkDisk()
	status, err := control.Dial(string(dir)).Status(ctx)
	if err != nil {
		e.found(Failure, "process", fmt.Sprintf("start it: meshlock %s run --dir %s", config.Role, dir), "%v", err)
	} else {
		e.checkStatus(&status)
	}
	e.checkWeakKeys(status.Authority)
	e.checkReplicas(ctx, status.Authority)
	return e.findings, nil
}
