package terminal

import (
	"io"

	"github.com/schollz/progressbar/v3"
)

// Progress is a bar on a terminal, and nothing anywhere else.
type Progress struct{ bar *progressbar.ProgressBar }

// NewProgress starts a bar that is full at total.
func NewProgress(w io.Writer, label string, total int) Progress {
	return Progress{progressbar.NewOptions(max(total, 1),
		progressbar.OptionSetWriter(w),
		progressbar.OptionSetVisibility(IsTerminal(w)),
		progressbar.OptionSetDescription(Escape(label)),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish())}
}

// Set says how much is done.
func (p Progress) Set(done int) { _ = p.bar.Set(done) } // a bar that cannot be drawn loses nothing

// Close takes the bar off the screen.
func (p Progress) Close() { _ = p.bar.Clear() }
