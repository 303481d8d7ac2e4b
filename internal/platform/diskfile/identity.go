package diskfile

// Identity distinguishes a file from its copies. It survives writes, a rename and a reboot, and also a block-level copy
// or rollback of the volume. It is zero on a file system without birth times, whose inode numbers may not be persistent.
type Identity struct {
	Inode uint64
	// BirthTime is in nanoseconds since the Unix epoch.
	BirthTime int64
	// Volume is zero unless the file system has an ID that is independent of its device number.
	Volume uint64
}
