package formats

// A binary runs at its own cluster version and the one before. It converts the data of earlier ones to MinCluster.
const (
	MaxCluster Cluster = 3
	MinCluster         = MaxCluster - 1
)

// Cluster3 is the cluster version of release 0.6.0.
const Cluster3 Cluster = 3

// The table of formats. The first number is the oldest format version that this binary reads. Number n after it is the
// one that cluster version n writes, and the last also applies to later cluster versions. See docs/adding-a-format.md.
var (
	// Between nodes.
	ReplicaMessage  = New("replica message", 9, 9, 9, 10)
	RouterMessage   = New("router message", 5, 5, 5, 6)
	ExchangeMessage = New("exchange message", 1, 1, 1, 2)
	Probe           = New("probe", 6, 6, 6, 7)
	SnapshotStream  = New("snapshot stream", 2, 2)
	FeedStream      = New("feed stream", 1, 1)

	// Payload also selects the commands, the rules of execution and the row formats of a proposal.
	Payload = New("payload", 3, 8, 9, 10)

	// The highest version of each kind of row. A restore refuses a higher one.
	RecordRow  = New("record row", 1, 5, 7)
	TokenRow   = New("token row", 1, 3, 4)
	GarbageRow = New("garbage row", 1, 1)
	HorizonRow = New("horizon row", 1, 1, 2)

	// In the log and the stores.
	LogRecord          = New("replica log record", 2, 5, 6)
	LogManifest        = New("log manifest", 1, 1)
	LogIdentity        = New("log identity", 1, 1)
	StoreState         = New("store state", 1, 2)
	DamageMarker       = New("damage marker", 1, 1)
	TokenManifest      = New("token manifest", 1, 1, 2)
	CheckpointHeader   = New("checkpoint header", 2, 2)
	CheckpointMetadata = New("checkpoint metadata", 1, 2)

	// Every release reads this first. A new data directory gets the version of FirstCluster, and a converted one that of
	// MinCluster, which the releases that could still run at its stored cluster version refuse.
	LayoutFile = New("layout file", 2, 3, 4)

	// A node reads these before it knows the cluster version. They must not change, or an earlier binary cannot name the remedy.
	EntryFile      = New("entry file", 1, 1)
	MembershipFile = New("membership file", 1, 1)
	VersionPromise = New("version promise", 1, 1)

	// The other files of a data directory.
	StoppedLog      = New("stopped log", 1, 1)
	CopyMarker      = New("copy marker", 1, 1)
	WrongRowsMarker = New("wrong-rows marker", 1, 1)
	LegacyClockFile = New("clock file", 1, 1)
	TimeBoundFile   = New("time-bound file", 1, 1)
	ClockStepsFile  = New("clock-steps file", 1, 1)
)
