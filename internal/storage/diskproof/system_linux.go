package diskproof

import (
	"os"

	"golang.org/x/sys/unix"
)

var defaultDirectory = "/dev/shm"

func readBootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

func isInMemory(directory string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(directory, &volume) == nil && (volume.Type == unix.TMPFS_MAGIC || uint32(volume.Type) == unix.RAMFS_MAGIC)
}
