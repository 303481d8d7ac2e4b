package testutil

import (
	"archive/zip"
	"errors"
	"os"
	"testing"
)

// WriteArchive creates a zip file of the content of directory. It fails if path exists.
func WriteArchive(t testing.TB, path, directory string) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	RequireNoError(t, err)
	writer := zip.NewWriter(file)
	RequireNoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close()))
}

// ExtractArchive copies the content of the zip file at path into directory.
func ExtractArchive(t testing.TB, path, directory string) {
	t.Helper()
	archive, err := zip.OpenReader(path)
	RequireNoError(t, err)
	RequireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
}
