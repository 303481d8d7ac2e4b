package diskproof

import (
	"os"

	"golang.org/x/sys/unix"
)

var defaultDirectory = os.TempDir()

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
