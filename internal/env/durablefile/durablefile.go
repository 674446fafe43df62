// Package durablefile reads and replaces small checksummed files. Every function blocks.
package durablefile

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// checksumSize is the size of the XXH64 checksum that starts a file.
const checksumSize = 8

// EncodeValue returns the content of a file that holds value. It is a string because [vfs.File.Write] may modify its argument.
func EncodeValue(value wire.Value) string {
	data := wire.Append(make([]byte, checksumSize), value)
	binary.LittleEndian.PutUint64(data, xxhash.Sum64(data[checksumSize:]))
	return string(data)
}

// ReadValue decodes a file whose content is from [EncodeValue]. It returns [wire.ErrMalformed] if the file is corrupt.
func ReadValue(fileSystem vfs.FS, path string, value wire.Value) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(data) < checksumSize || binary.LittleEndian.Uint64(data) != xxhash.Sum64(data[checksumSize:]) {
		return wire.ErrMalformed
	}
	return wire.Decode(data[checksumSize:], value)
}

// ReplaceFiles gives content to each of the named files in directory, durably. Each file changes atomically.
func ReplaceFiles(fileSystem vfs.FS, directory, content string, names ...string) error {
	for _, name := range names {
		if err := replaceFile(fileSystem, fileSystem.PathJoin(directory, name), content); err != nil {
			return err
		}
	}
	return syncDirectory(fileSystem, directory)
}

func replaceFile(fileSystem vfs.FS, path, content string) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(content))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(temporaryPath, path)
}

// CreateDirectory durably creates path and its missing ancestors.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
