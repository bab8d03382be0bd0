package remote

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Files travel in pieces, so that no order holds much memory. Both directions
// stay inside the session's folder.
const pieceSize = 4 << 20

// A Piece is part of a file, named by its path below a folder.
type Piece struct {
	Name   string
	Offset int64
	Data   []byte
}

const (
	listFiles = Order[string, []string]("Lab.ListFiles")
	readPiece = Order[Piece, Piece]("Lab.ReadPiece")
	savePiece = Order[Piece, None]("Lab.SavePiece")
)

func (c *common) ListFiles(folder string, names *[]string) (err error) {
	*names, err = list(c.Dir, folder)
	return err
}

func (c *common) ReadPiece(want Piece, piece *Piece) (err error) {
	*piece, err = read(c.Dir, want)
	return err
}

func (c *common) SavePiece(piece Piece, _ *None) error { return save(c.Dir, piece) }

// Send copies a local folder to the given folder of the peer.
func (p *Peer) Send(ctx context.Context, local, folder string) error {
	names, err := list(local, ".")
	if err != nil {
		return err
	}
	return copyFiles(names, func(want Piece) (Piece, error) { return read(local, want) }, func(piece Piece) error {
		piece.Name = filepath.Join(folder, piece.Name)
		return savePiece.Do(ctx, p, piece)
	})
}

// Fetch copies a folder of the peer to the folder of that name in local.
func (p *Peer) Fetch(ctx context.Context, folder, local string) error {
	names, err := listFiles.Call(ctx, p, folder)
	if err != nil {
		return err
	}
	return copyFiles(names, func(want Piece) (Piece, error) { return readPiece.Call(ctx, p, want) },
		func(piece Piece) error { return save(local, piece) })
}

func copyFiles(names []string, get func(Piece) (Piece, error), put func(Piece) error) error {
	for _, name := range names {
		for offset := int64(0); ; offset += pieceSize {
			piece, err := get(Piece{Name: name, Offset: offset})
			if err == nil {
				err = put(piece)
			}
			if err != nil {
				return err
			}
			if len(piece.Data) < pieceSize {
				break
			}
		}
	}
	return nil
}

func list(dir, folder string) (names []string, err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		if name == folder && errors.Is(err, fs.ErrNotExist) {
			return nil // not every host has every folder
		}
		return err
	})
	return names, err
}

func read(dir string, piece Piece) (Piece, error) {
	file, err := os.OpenInRoot(dir, piece.Name)
	if err != nil {
		return piece, err
	}
	defer file.Close()
	piece.Data, err = io.ReadAll(io.NewSectionReader(file, piece.Offset, pieceSize))
	return piece, err
}

func save(dir string, piece Piece) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.MkdirAll(filepath.Dir(piece.Name), 0o700); err != nil {
		return err
	}
	file, err := root.OpenFile(piece.Name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece.Data, piece.Offset)
	return errors.Join(err, file.Close())
}
