package diskfile

// Times are those of a file, in nanoseconds since the Unix epoch. All are zero on a file system without birth times.
// A write sets Modification and Change to one value. A call that sets Modification sets Change to the present.
type Times struct {
	Birth, Modification, Change int64
}
