package diskfile

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

// ErrUnreadable is the ErrDamaged of a read that the disk failed. The error may be transient, so the data may be intact.
var ErrUnreadable = fmt.Errorf("%w: a read failed", ErrDamaged)

// errnoFileSystemCorrupted is EUCLEAN, which only Linux defines.
const errnoFileSystemCorrupted = syscall.Errno(117)

var (
	// mediumErrnos report a bad sector, or a failed integrity check of the device or the file system.
	mediumErrnos = []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, errnoFileSystemCorrupted}
	// readOperations are values of fs.PathError.Op.
	readOperations = []string{"open", "stat", "read", "readdirent"}
)

// ClassifyReadError wraps err in ErrUnreadable if it reports a read that the disk failed. It returns any other
// error unchanged, such as that of a write, a missing permission or the descriptor limit.
func ClassifyReadError(err error) error {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	if isPathError && !errors.Is(err, ErrUnreadable) && slices.Contains(readOperations, pathError.Op) && slices.Contains(mediumErrnos, pathError.Err) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}
