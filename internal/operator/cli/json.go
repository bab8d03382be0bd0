package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"meshlock/internal/operator/control"
)

const jsonIndent = "  "

func (a *app) printJSON(e envelope) error {
	if machines, isList := e.Result.(control.Machines); isList && len(machines) > 0 {
		return printMachinesJSON(a.out, machines)
	}
	data, err := json.MarshalIndent(e, "", jsonIndent)
	if err != nil {
		return err
	}
	_, err = a.out.Write(append(escapeInvisible(data), '\n'))
	return err
}

// printMachinesJSON writes a list that may be the whole fleet. It puts each
// machine on one line, since indenting costs more than encoding.
func printMachinesJSON(out io.Writer, machines control.Machines) error {
	texts, err := encodeInParts(machines, machineLines)
	if err != nil {
		return err
	}
	texts[0] = texts[0][len(","):]
	opening := fmt.Appendf(nil, "{\n  \"version\": %d,\n  \"result\": [", jsonVersion)
	return writeAll(out, slices.Concat([][]byte{opening}, texts, [][]byte{[]byte("\n  ]\n}\n")}))
}

// machineLines puts a comma and a new line before each machine.
func machineLines(machines control.Machines) ([]byte, error) {
	const usualLine = 400
	text := bytes.NewBuffer(make([]byte, 0, len(machines)*usualLine))
	encoder := json.NewEncoder(text)
	for i := range machines {
		text.WriteString(",\n" + jsonIndent + jsonIndent)
		if err := encoder.Encode(&machines[i]); err != nil {
			return nil, err
		}
		text.Truncate(text.Len() - len("\n"))
	}
	return escapeInvisible(text.Bytes()), nil
}

// escapeInvisible escapes the characters that JSON lets through and a terminal would not show.
func escapeInvisible(data []byte) []byte {
	var escaped []byte
	copied := 0
	for at, b := range data {
		if b <= '~' || !utf8.RuneStart(b) {
			continue
		}
		if r, size := utf8.DecodeRune(data[at:]); !unicode.IsGraphic(r) {
			escaped, copied = append(escaped, data[copied:at]...), at+size
			for _, unit := range utf16.AppendRune(nil, r) {
				escaped = fmt.Appendf(escaped, `\u%04x`, unit)
			}
		}
	}
	if copied == 0 {
		return data
	}
	return append(escaped, data[copied:]...)
}
