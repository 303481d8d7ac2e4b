package diskfile

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// ReadIdentity returns the Identity of a file or directory of the operating system.
func ReadIdentity(path string) (Identity, error) {
	var file unix.Stat_t
	if err := unix.Stat(path, &file); err != nil {
		return Identity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return Identity{Inode: file.Ino, BirthTime: file.Btim.Nano()}, nil
}

// ReadTimes returns the Times of a file of the operating system.
func ReadTimes(path string) (Times, error) {
	var file unix.Stat_t
	if err := unix.Stat(path, &file); err != nil {
		return Times{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return Times{Birth: file.Btim.Nano(), Modification: file.Mtim.Nano(), Change: file.Ctim.Nano()}, nil
}
