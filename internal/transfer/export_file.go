package transfer

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A full disk or a fatal signal can cut a write to a regular file at any page, and so at the end of a line. An export
// therefore extends its file before it writes: a cut write leaves zero bytes, which make the last line invalid.

// findRegularFile returns nil unless output is a regular file.
func findRegularFile(output io.Writer) (_ *os.File, size int64) {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// extendFile gives output, if it is a regular file, at least byteCount bytes after its offset.
func extendFile(output io.Writer, byteCount int) error {
	file, size := findRegularFile(output)
	if file == nil {
		return nil
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil || offset+int64(byteCount) <= size {
		return err
	}
	return file.Truncate(offset + int64(byteCount))
}

// suspendAppendMode moves to the end of a regular file with O_APPEND and clears that flag, which would
// place each write after the extension.
func suspendAppendMode(output io.Writer) (restoreFlags func(), _ error) {
	file, _ := findRegularFile(output)
	if file == nil {
		return func() {}, nil
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_APPEND == 0 {
		return func() {}, err
	}
	if _, err = file.Seek(0, io.SeekEnd); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags&^unix.O_APPEND)
	}
	return func() { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags) }, err // Setting O_APPEND needs no permission.
}
