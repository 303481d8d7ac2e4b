package diskfile

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

const zfsSuperMagic = 0x2fc12fc1

// ReadIdentity returns the Identity of a file or directory of the operating system.
func ReadIdentity(path string) (Identity, error) {
	var file unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &file); {
	case errors.Is(err, unix.ENOSYS), err == nil && file.Mask&unix.STATX_BTIME == 0:
		return Identity{}, nil
	case err != nil:
		return Identity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	var volume unix.Statfs_t
	if err := unix.Statfs(path, &volume); err != nil {
		return Identity{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return Identity{Inode: file.Ino, BirthTime: file.Btime.Sec*1e9 + int64(file.Btime.Nsec), Volume: getVolumeID(&volume)}, nil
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
