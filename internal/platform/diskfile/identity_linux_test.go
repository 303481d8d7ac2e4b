package diskfile

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestVolumeIDOmitsDeviceNumbers(t *testing.T) {
	id := unix.Fsid{Val: [2]int32{1, -1}}
	for volume, expected := range map[unix.Statfs_t]uint64{
		{Type: unix.EXT4_SUPER_MAGIC, Fsid: id}: 0x1_ffff_ffff,
		{Type: unix.XFS_SUPER_MAGIC, Fsid: id}:  0,
	} {
		if actual := getVolumeID(&volume); actual != expected {
			t.Errorf("file system type %#x has the volume ID %#x; expected %#x", volume.Type, actual, expected)
		}
	}
}
