package diskproof

import (
	"os"

	"golang.org/x/sys/unix"
)

var defaultDirectory = os.TempDir()

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func isInMemory(directory string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(directory, &volume) == nil && unix.ByteSliceToString(volume.Fstypename[:]) == "tmpfs"
}
