package backup

import (
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/platform/timer"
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

// lockFile waits until no other export writes to output, if that is a regular file: without O_APPEND, two would write
// at the same offset. Unlike flock, a record lock also excludes a process that has inherited the same descriptor.
// unlockFile is never nil.
func lockFile(ctx context.Context, output io.Writer) (unlockFile func(), _ error) {
	file, _ := findRegularFile(output)
	if file == nil {
		return func() {}, nil
	}
	setLock := func(lockType int16) error {
		return os.NewSyscallError("lock the output", unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType}))
	}
	return func() { _ = setLock(unix.F_UNLCK) }, timer.PollUntil(ctx, retryDelay, func() (bool, error) {
		err := setLock(unix.F_WRLCK)
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
			return false, nil
		}
		return true, err
	})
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
