package diskfile

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

const zfsSuperMagic = 0x2fc12fc1

// ReadIdentity returns the Identity of a file or directory of the operating system.
func ReadIdentity(path string) (Identity, error) {
	file, err := readStatus(path)
	if file.Mask == 0 {
		return Identity{}, err
	}
	var volume unix.Statfs_t
	if err := unix.Statfs(path, &volume); err != nil {
		return Identity{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return Identity{Inode: file.Ino, BirthTime: convertTimestamp(file.Btime), Volume: getVolumeID(&volume)}, nil
}

// ReadTimes returns the Times of a file of the operating system.
func ReadTimes(path string) (Times, error) {
	file, err := readStatus(path)
	return Times{Birth: convertTimestamp(file.Btime), Modification: convertTimestamp(file.Mtime), Change: convertTimestamp(file.Ctime)}, err
}

// readStatus returns the zero value on a file system without birth times.
func readStatus(path string) (file unix.Statx_t, _ error) {
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MTIME|unix.STATX_CTIME, &file); {
	case errors.Is(err, unix.ENOSYS), err == nil && file.Mask&unix.STATX_BTIME == 0:
		return unix.Statx_t{}, nil
	case err != nil:
		return unix.Statx_t{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return file, nil
}

func convertTimestamp(timestamp unix.StatxTimestamp) int64 {
	return timestamp.Sec*1e9 + int64(timestamp.Nsec)
}

// getVolumeID returns f_fsid if it derives from an ID that the volume stores. Other file systems, such as XFS,
// derive it from the device number, which a reboot can change.
func getVolumeID(volume *unix.Statfs_t) uint64 {
	switch uint32(volume.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsSuperMagic:
		return uint64(uint32(volume.Fsid.Val[0]))<<32 | uint64(uint32(volume.Fsid.Val[1]))
	}
	return 0
}
