package kv

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	strayPrefix = "stray-"
	// maxOptionsBytes is far above the 2 kB that pebble writes.
	maxOptionsBytes = 1 << 20
	// logLead is how far the number of a log without records may be above the other files'.
	logLead = 8
	// Each block of a log starts with a header, which has the log's number at that offset.
	logBlockBytes, logNumberAt = 32 << 10, 7
	// The byte before that is the header's kind.
	lastHeaderKind = 12
)

var (
	// lookalike matches every name that pebble acts on, and own those that it writes.
	lookalike = regexp.MustCompile(`^(?s:LOCK|CURRENT|marker\..*|(MANIFEST|OPTIONS)-\d+|\d+(-\d+)?\.log|\d+\.(sst|blob)|(CURRENT|temporary)\.\d+\.dbtmp)$`)
	own       = regexp.MustCompile(strings.ReplaceAll(
		`^(?:LOCK|marker\.manifest\.#\.MANIFEST-#|marker\.format-version\.#\.\d{3}|(?:MANIFEST|OPTIONS)-#|#\.(?:log|sst|blob)|temporary\.#\.dbtmp)$`,
		"#", `(?:\d{6}|[1-9]\d{6,14})`))
	digits = regexp.MustCompile(`\d+`)
)

// renameStrays renames the files that pebble would take for its own, and then find
// damaged: a dated log, an editor's copy. None of them can hold a row.
func renameStrays(files vfs.FS, dir string) error {
	_, strays, err := listStrays(files, dir)
	for _, name := range strays {
		if err == nil {
			err = files.Rename(files.PathJoin(dir, name), files.PathJoin(dir, strayPrefix+name))
		}
	}
	return err
}

func listStrays(files vfs.FS, dir string) (names, strays []string, err error) {
	if names, err = files.List(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	has := func(prefix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) && own.MatchString(name) })
	}
	if has("MANIFEST-") && !has("marker.manifest.") {
		return names, nil, nil // a lookalike may be the marker itself, without which pebble would start afresh
	}
	used := numbering{others: []uint64{0}}
	for _, name := range names {
		switch {
		case !own.MatchString(name), strings.HasPrefix(name, "marker."):
		case strings.HasSuffix(name, ".log"):
			used.lastLog = max(used.lastLog, numberIn(name))
		default:
			used.others = append(used.others, numberIn(name))
		}
	}
	for _, name := range names {
		if !lookalike.MatchString(name) {
			continue
		}
		if stray, err := isStray(files, files.PathJoin(dir, name), used); err != nil {
			return nil, nil, err
		} else if stray || marksNothing(name, names) {
			strays = append(strays, name)
		}
	}
	return names, strays, nil
}

// marksNothing reports whether a marker names no manifest, while another marker does. Pebble writes a manifest before
// its marker, and then removes the old marker, so two of its own both name one.
func marksNothing(name string, names []string) bool {
	isMarker := func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") && own.MatchString(name) }
	marks := func(name string) bool {
		return isMarker(name) && slices.Contains(names, name[strings.LastIndex(name, ".")+1:])
	}
	return isMarker(name) && !marks(name) && slices.ContainsFunc(names, marks)
}

// A numbering is that of a store's files. Pebble counts from 1, and gives no number twice.
type numbering struct {
	lastLog uint64
	others  []uint64
}

func numberIn(name string) uint64 {
	number, _ := strconv.ParseUint(digits.FindString(name), 10, 64) // zero if it has none
	return number
}

func isStray(files vfs.FS, path string, used numbering) (bool, error) {
	name := files.PathBase(path)
	info, err := files.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // a link to nothing
		return true, nil
	case err != nil:
		return false, err
	case !own.MatchString(name) || !info.Mode().IsRegular():
		return true, nil
	case strings.HasPrefix(name, "OPTIONS-"):
		if info.Size() > maxOptionsBytes {
			return true, nil
		}
		return examine(files, path, func(file vfs.File) (bool, error) {
			text, err := io.ReadAll(file)
			return pebble.DefaultOptions().CheckCompatibility(files.PathDir(path), string(text)) != nil, err
		})
	case strings.HasSuffix(name, ".log"):
		return examine(files, path, func(file vfs.File) (bool, error) { return isStrayLog(file, numberIn(name), used) })
	}
	return false, nil
}

// isStrayLog is true of one without records, if pebble cannot have given it its number. So it is of a last
// one that is no log at all, which pebble would pass over too, but only after calling the real one's torn end damage.
func isStrayLog(log io.ReaderAt, number uint64, used numbering) (bool, error) {
	var kind [1]byte
	if _, err := log.ReadAt(kind[:], logNumberAt-1); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	if slices.Contains(used.others, number) || number > slices.Max(used.others)+logLead || number == used.lastLog && kind[0] > lastHeaderKind {
		return lacksRecords(log, uint32(number))
	}
	return false, nil
}

func examine(files vfs.FS, path string, judge func(vfs.File) (bool, error)) (bool, error) {
	file, err := files.Open(path)
	if err != nil {
		return false, err
	}
	verdict, err := judge(file)
	return verdict, errors.Join(err, file.Close())
}

func lacksRecords(log io.ReaderAt, number uint32) (bool, error) {
	var found [4]byte
	for offset := int64(logNumberAt); ; offset += logBlockBytes {
		if n, err := log.ReadAt(found[:], offset); n < len(found) && errors.Is(err, io.EOF) {
			return true, nil
		} else if n < len(found) {
			return false, err
		}
		if binary.LittleEndian.Uint32(found[:]) == number {
			return false, nil
		}
	}
}
