package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// jsonVersion changes only when a field is removed or changes its meaning.
const jsonVersion = 1

var exitCodes = map[control.Code]int{
	control.Failed:         1,
	control.Invalid:        2,
	control.Refused:        3,
	control.NotFound:       4,
	control.Unavailable:    5,
	control.Forbidden:      6,
	control.NeedsApprovals: 7,
}

type envelope struct {
	Version int            `json:"version"`
	Result  any            `json:"result,omitempty"`
	Error   *control.Error `json:"error,omitempty"`
}

// print writes a command's result: as JSON with --json, else by calling text.
func (a *app) print(result any, text func()) error {
	a.printed = true
	if !a.json {
		text()
		return nil
	}
	return a.printJSON(envelope{Version: jsonVersion, Result: result})
}

// say writes one line of a result.
func (a *app) say(format string, args ...any) { terminal.Printf(a.out, format+"\n", args...) }

// note writes one line for a person, apart from the result.
func (a *app) note(format string, args ...any) { terminal.Printf(a.errOut, format+"\n", args...) }

func (a *app) table(headings ...any) terminal.Table { return terminal.NewTable(a.out, headings...) }

// confirm asks before something that cannot be undone.
func (a *app) confirm(format string, args ...any) error {
	if a.yes {
		return nil
	}
	agreed, err := terminal.Confirm(a.ctx, a.in, a.errOut, fmt.Sprintf(format, args...))
	switch {
	case errors.Is(err, terminal.ErrNobodyThere):
		return invalid("this needs confirmation, and input is not a terminal; nothing was changed").
			WithHint("pass --yes to confirm")
	case err == nil && !agreed:
		return errors.New("not confirmed; nothing was changed")
	}
	return err
}

func invalid(format string, args ...any) *control.Error {
	return control.Errorf(control.Invalid, format, args...)
}

// report prints a failure and returns its exit code.
func (a *app) report(err error) int {
	failure := classified(err)
	a.note("meshlock: %s", failure.Message)
	if failure.Hint != "" {
		a.note("meshlock: hint: %s", failure.Hint)
	}
	if a.json && !a.printed {
		_ = a.printJSON(envelope{Version: jsonVersion, Error: failure}) // the exit code says it too
	}
	if code, known := exitCodes[failure.Code]; known {
		return code
	}
	return 1
}

func classified(err error) *control.Error {
	failure := control.AsError(err)
	if failure.Code == control.Failed {
		classifyLocal(err, failure)
	}
	return failure
}

// classifyLocal gives a class and a hint to the errors of files and directories.
func classifyLocal(err error, failure *control.Error) {
	switch {
	case errors.Is(err, home.ErrNotSetUp):
		failure.Code = control.Invalid
		failure.Hint = "name the right one with --dir; `signer keygen`, `replica keygen` and `join` make them"
	case errors.Is(err, home.ErrWrongRole):
		failure.Code, failure.Hint = control.Invalid, "name the right directory with --dir"
	case errors.Is(err, home.ErrInUse) && failure.Hint == "":
		failure.Hint = "`meshlock status` shows that process, and `meshlock stop` ends it"
	case errors.Is(err, home.ErrWrongPassphrase):
		failure.Code = control.Refused
	case errors.Is(err, fs.ErrPermission):
		failure.Code = control.Forbidden
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EISDIR), errors.Is(err, syscall.ENOTDIR), errors.Is(err, fs.ErrInvalid):
		failure.Code = control.Invalid
	case errors.Is(err, fs.ErrExist):
		failure.Code, failure.Hint = control.Invalid, "meshlock does not overwrite it; choose another path"
	}
}
