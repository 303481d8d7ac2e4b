package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// maxRowWriteBytes bounds the body of a row write. It exceeds a full chunk plus the largest row.
const maxRowWriteBytes = 12 << 20

// ValidateSpeed checks the multiplier of a transfer's rate limits. Its error wraps ErrInvalid.
func ValidateSpeed(speed float64) error {
	const minSpeed, maxSpeed = 0.1, 100.0
	if !(speed >= minSpeed && speed <= maxSpeed) {
		return fmt.Errorf("%w: speed %v is outside the range from %v to %v", ErrInvalid, speed, minSpeed, maxSpeed)
	}
	return nil
}

// JobLifetime is how long an import can be resumed, and how long the tokens of row writes are kept outside a restore.
const JobLifetime = 24 * time.Hour

// DataAPIVersion is the version of the routes in this file.
const DataAPIVersion = 2

// RestoreJobName names the job row of a restore.
const RestoreJobName = "restore"

// AbandonedRestoreRemedy ends each message about an unfinished restore that cannot be resumed.
const AbandonedRestoreRemedy = "restore into an empty cluster, and copy any data that clients wrote here with backup --salvage --partial-restore"

// MaxFencedSlots bounds the slots of one FenceWrite.
const MaxFencedSlots = 256

// DataTarget is what a transfer needs to know about a cluster.
type DataTarget struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// Bootstrap tells the cluster from every other. It is empty until the node has learned it.
	Bootstrap string `json:"founding"`
	// ClusterVersion is zero at a node of release 05be01f4, which has only the first.
	ClusterVersion formats.Cluster `json:"cluster_version,omitempty"`
	// If IsClockRunning, the true time is between Time and Time plus Uncertainty. Otherwise Time may be a wrong wall clock.
	Time           time.Time     `json:"time"`
	Uncertainty    time.Duration `json:"uncertainty_ns"`
	IsClockRunning bool          `json:"is_clock_running"`
	PartitionCount int           `json:"partition_count"`
	// UnixOffset is the sum of the accepted steps of the wall clocks.
	UnixOffset time.Duration `json:"unix_offset_ns,omitempty"`
	// AdminAddresses lists every member, so that consecutive ones are at different sites.
	AdminAddresses []string `json:"admin_addresses"`
}

// ReplicaName names one replica.
type ReplicaName struct {
	Partition slotmap.PartitionID `json:"partition"`
	Node      string              `json:"node"`
}

// Survivor is the most advanced reachable replica of a partition. Its Node is empty if none has data.
type Survivor struct {
	ReplicaName
	Position order.Position `json:"position"`
	KeyCount int64          `json:"key_count"`
	// Slots are those of which the replica has every write up to Position.
	Slots slotmap.Table `json:"slots"`
	// UnconfirmedSlots replaces Slots if the store is of an earlier release, and so may have only a part of a restore.
	UnconfirmedSlots slotmap.Table `json:"unconfirmed_slots,omitempty"`
	// CompleteTime, unless zero, precedes the acknowledgement of every write that the replica lacks.
	CompleteTime time.Time `json:"complete_time,omitzero"`
	// MayPrecedeStepBack means that the wall clocks may have stepped back since they showed CompleteTime.
	MayPrecedeStepBack bool `json:"may_precede_step_back,omitempty"`
	// Extent is zero at a node of release 05be01f4.
	Extent transaction.SnapshotExtent `json:"extent"`
	// SlotTable is that of the epoch of Position. It is set only with Slots.
	SlotTable   slotmap.Table `json:"slot_table,omitempty"`
	IsRestoring bool          `json:"is_restoring,omitempty"`
}

// RowRead asks for the rows of some slots. The answer is a row stream of one snapshot. It starts at
// FirstSlot, and ends before LastSlot if the next slot belongs to another partition.
type RowRead struct {
	rowstream.SlotRange
	// Survivor, unless nil, is read without a quorum. Otherwise the snapshot has every write that was
	// acknowledged before the request.
	Survivor *ReplicaName `json:"survivor,omitempty"`
	// Snapshot, unless nil, is read instead of a current one. With Survivor it is one of PinnedSurvivors.
	Snapshot *CutSnapshot `json:"snapshot,omitempty"`
	// IsKeysOnly omits tokens, horizons, and keys that do not start with Prefix. The pages of a collection then directly precede its record.
	IsKeysOnly bool   `json:"is_keys_only,omitempty"`
	Prefix     []byte `json:"prefix,omitempty"`
	// IsRefundsOnly omits all rows but the keys with refunds.
	IsRefundsOnly bool `json:"is_refunds_only,omitempty"`
	// KeepsVoidRefunds includes the refunds that a counter's tombstone would drop. An import of that counter removes its tombstone.
	KeepsVoidRefunds bool `json:"keeps_void_refunds,omitempty"`
	// WholeSlots are exempt from IsRefundsOnly.
	WholeSlots slotmap.Set `json:"whole_slots,omitempty"`
	// Speed multiplies the node's rate limit.
	Speed float64 `json:"speed"`
}

// ChangeRead asks for the changes of a partition above a position, which needs a CutLease with IsForChanges. It fails
// with ErrCutLost if the replicas do not retain them, and with ErrInvalid once one of Slots has moved.
type ChangeRead struct {
	Partition slotmap.PartitionID `json:"partition"`
	After     order.Position      `json:"after"`
	// Slots are those of the cut that the changes follow. Without them, which needs cluster version 3, the changes continue
	// through slot migrations, and have the marker rows of those.
	Slots slotmap.Table `json:"slots"`
}

// RowWrite describes a chunk of rows. Repeating it with the same rows has no further effect.
type RowWrite struct {
	// ID is unique to the chunk.
	ID   string          `json:"chunk_id"`
	Mode command.RowMode `json:"mode"`
	command.RowConditions
	// FirstSlot is the slot of the first row. It selects the node that does the work.
	FirstSlot uint16 `json:"first_slot"`
	// Speed multiplies the bounds of each partition's rate.
	Speed float64 `json:"speed"`
}

// FenceWrite stores a fence in the fence rows of some slots.
type FenceWrite struct {
	Fence command.Fence `json:"fence"`
	Slots []uint16      `json:"slots"`
}

// RowWriteResult answers a RowWrite or a FenceWrite. While the node works, white space precedes it.
type RowWriteResult struct {
	// KeptCount is the number of existing keys that the mode kept.
	KeptCount int64  `json:"kept_count"`
	Error     string `json:"error,omitempty"`
	// IsInvalid is set if a repetition would fail too.
	IsInvalid bool `json:"is_invalid,omitempty"`
}

// getError returns an error that wraps ErrInvalid or ErrUnavailable, and command.ErrRunSuperseded or command.ErrPagesNotStaged if that is the cause.
func (r RowWriteResult) getError() error {
	switch {
	case r.Error == command.ErrRunSuperseded.Error():
		return fmt.Errorf("%w: %w", ErrInvalid, command.ErrRunSuperseded)
	case r.Error == command.ErrPagesNotStaged.Error():
		return fmt.Errorf("%w: %w", ErrInvalid, command.ErrPagesNotStaged)
	case r.IsInvalid:
		return fmt.Errorf("%w: %s", ErrInvalid, r.Error)
	case r.Error != "":
		return fmt.Errorf("%w: %s", ErrUnavailable, r.Error)
	}
	return nil
}

// DataServer is the part of a node that backup, restore, export and import call.
type DataServer interface {
	GetTarget(ctx context.Context, _ struct{}) (DataTarget, error)
	// CountKeys counts a key twice while its slot moves.
	CountKeys(ctx context.Context, _ struct{}) (int64, error)
	FindSurvivors(ctx context.Context, _ struct{}) ([]Survivor, error)
	// PinSurvivors is FindSurvivors with snapshots that are kept for CutLeaseDuration, and compared with each other.
	PinSurvivors(ctx context.Context, _ struct{}) (PinnedSurvivors, error)
	// GetJobState returns nil for an unknown job.
	GetJobState(ctx context.Context, name string) ([]byte, error)
	// ListJobStates returns the content of each job row whose name starts with prefix.
	ListJobStates(ctx context.Context, prefix string) ([][]byte, error)
	WriteFence(ctx context.Context, write FenceWrite) (RowWriteResult, error)
	// InitializeForRestore is Node.Initialize for a cluster that refuses clients until a restore has finished.
	InitializeForRestore(ctx context.Context, _ struct{}) (struct{}, error)
	// GetRestorePhase returns the highest phase of any partition.
	GetRestorePhase(ctx context.Context, _ struct{}) (slotmap.RestorePhase, error)
	// RaiseRestorePhase settles every partition at phase, or at the highest phase of any, and returns that.
	RaiseRestorePhase(ctx context.Context, phase slotmap.RestorePhase) (slotmap.RestorePhase, error)
	// CreateCut pins one consistent cut at all replicas, for CutLeaseDuration.
	CreateCut(ctx context.Context, _ struct{}) (PinnedCut, error)
	UpdateCutLease(ctx context.Context, lease CutLease) (struct{}, error)
	// CreateBarrier fails if a partition is unavailable or late, or cannot tell the time.
	CreateBarrier(ctx context.Context, request BarrierRequest) (Barrier, error)
	// ReadPartitionClocks fails unless a replica of each of ids can tell the time.
	ReadPartitionClocks(ctx context.Context, ids []slotmap.PartitionID) (PartitionClocks, error)
	OpenRows(ctx context.Context, read RowRead) (io.Reader, error)
	OpenChanges(ctx context.Context, read ChangeRead) (io.Reader, error)
	GetFeedStatus(ctx context.Context, _ struct{}) (FeedStatus, error)
	OpenFeed(ctx context.Context, read FeedRead) (io.Reader, error)
	// WriteRows stores a row stream, and writes a RowWriteResult to output.
	WriteRows(ctx context.Context, write RowWrite, stream []byte, output io.Writer) error
	// RunReplays runs replays concurrently, and returns the result of each.
	RunReplays(ctx context.Context, replays []Replay) []ReplayResult
}

func newStreamHandler[Read any](openStream func(context.Context, Read) (io.Reader, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var read Read
		var stream io.Reader
		err := json.NewDecoder(request.Body).Decode(&read)
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalid, err)
		} else if stream, err = openStream(request.Context(), read); err == nil {
			writer.Header().Set("Content-Type", "application/octet-stream")
			_, _ = io.Copy(flushingWriter{writer}, stream) // The client finds a failed stream truncated.
			return
		}
		writeResponse(writer, nil, err)
	}
}

// NewDataRoutes returns the routes of server. All require AccessAdmin, because they expose every value and token.
func NewDataRoutes(server DataServer) []Route {
	writeRows := func(writer http.ResponseWriter, request *http.Request) {
		var write RowWrite
		body, err := io.ReadAll(newAcknowledgingReader(request.Body, writer))
		header, stream, _ := bytes.Cut(body, []byte("\n"))
		if err != nil {
			writeResponse(writer, nil, err)
		} else if err := json.Unmarshal(header, &write); err != nil {
			writeResponse(writer, nil, fmt.Errorf("%w: %w", ErrInvalid, err))
		} else {
			_ = server.WriteRows(request.Context(), write, stream, flushingWriter{writer}) // The client finds no result.
		}
	}
	return []Route{
		NewJSONRoute("GET /data/target", AccessAdmin, server.GetTarget),
		NewJSONRoute("GET /data/key-count", AccessAdmin, server.CountKeys),
		NewJSONRoute("GET /data/survivors", AccessAdmin, server.FindSurvivors),
		NewJSONRoute("POST /data/survivors", AccessAdmin, server.PinSurvivors),
		NewJSONRoute("POST /data/job", AccessAdmin, server.GetJobState),
		NewJSONRoute("POST /data/jobs", AccessAdmin, server.ListJobStates),
		NewJSONRoute("POST /data/fence", AccessAdmin, server.WriteFence),
		NewJSONRoute("POST /data/init", AccessAdmin, server.InitializeForRestore),
		NewJSONRoute("GET /data/restore-phase", AccessAdmin, server.GetRestorePhase),
		NewJSONRoute("POST /data/restore-phase", AccessAdmin, server.RaiseRestorePhase),
		NewJSONRoute("POST /data/cut", AccessAdmin, server.CreateCut),
		NewJSONRoute("POST /data/cut-lease", AccessAdmin, server.UpdateCutLease),
		NewJSONRoute("POST /data/barrier", AccessAdmin, server.CreateBarrier),
		NewJSONRoute("POST /data/clocks", AccessAdmin, server.ReadPartitionClocks),
		NewJSONRoute("GET /data/feed", AccessAdmin, server.GetFeedStatus),
		{Pattern: "POST /data/feed", Handler: newStreamHandler(server.OpenFeed)},
		{Pattern: "POST /data/read", Handler: newStreamHandler(server.OpenRows)},
		{Pattern: "POST /data/changes", Handler: newStreamHandler(server.OpenChanges)},
		{Pattern: "POST /data/write", Handler: http.HandlerFunc(writeRows), MaxBodyBytes: maxRowWriteBytes},
		{Pattern: "POST /data/replay", Handler: newReplayHandler(server), MaxBodyBytes: maxRowWriteBytes},
	}
}

// GetDataTarget describes the cluster. It needs no quorum.
func (c Client) GetDataTarget(ctx context.Context) (target DataTarget, err error) {
	err = c.Call(ctx, http.MethodGet, "/data/target", nil, &target)
	return target, err
}

// CountKeys returns the number of client keys.
func (c Client) CountKeys(ctx context.Context) (keyCount int64, err error) {
	err = c.Call(ctx, http.MethodGet, "/data/key-count", nil, &keyCount)
	return keyCount, err
}

// FindSurvivors returns one Survivor for each partition. It needs no quorum.
func (c Client) FindSurvivors(ctx context.Context) (survivors []Survivor, err error) {
	err = c.Call(ctx, http.MethodGet, "/data/survivors", nil, &survivors)
	return survivors, err
}

// GetJobState returns the state in the named job's row, or nil.
func (c Client) GetJobState(ctx context.Context, name string) (state []byte, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/job", name, &state)
	return state, err
}

// ListJobStates calls DataServer.ListJobStates.
func (c Client) ListJobStates(ctx context.Context, prefix string) (states [][]byte, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/jobs", prefix, &states)
	return states, err
}

// WriteFence calls DataServer.WriteFence.
func (c Client) WriteFence(ctx context.Context, write FenceWrite) error {
	var result RowWriteResult
	if err := c.Call(ctx, http.MethodPost, "/data/fence", write, &result); err != nil {
		return err
	}
	return result.getError()
}

// InitializeForRestore calls DataServer.InitializeForRestore.
func (c Client) InitializeForRestore(ctx context.Context) error {
	return c.callWithTimeout(ctx, http.MethodPost, "/data/init", nil, nil)
}

// GetRestorePhase calls DataServer.GetRestorePhase.
func (c Client) GetRestorePhase(ctx context.Context) (phase slotmap.RestorePhase, err error) {
	err = c.Call(ctx, http.MethodGet, "/data/restore-phase", nil, &phase)
	return phase, err
}

// RaiseRestorePhase calls DataServer.RaiseRestorePhase.
func (c Client) RaiseRestorePhase(ctx context.Context, phase slotmap.RestorePhase) (raised slotmap.RestorePhase, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/restore-phase", phase, &raised)
	return raised, err
}

// ReadRows returns a row stream, which the caller must check for completeness and close.
func (c Client) ReadRows(ctx context.Context, read RowRead) (io.ReadCloser, error) {
	return c.openStream(ctx, "/data/read", read)
}

// ReadChanges returns a stream of package changestream, which the caller must close.
func (c Client) ReadChanges(ctx context.Context, read ChangeRead) (io.ReadCloser, error) {
	return c.openStream(ctx, "/data/changes", read)
}

func (c Client) openStream(ctx context.Context, path string, read any) (io.ReadCloser, error) {
	body, err := json.Marshal(read)
	if err != nil {
		return nil, err
	}
	response, err := c.SendRequest(ctx, http.MethodPost, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// WriteRows stores the rows of stream, and returns the number of existing keys that were kept. activity gets
// a write each second while the node receives or stores the rows.
func (c Client) WriteRows(ctx context.Context, write RowWrite, stream []byte, activity io.Writer) (keptCount int64, err error) {
	header, err := json.Marshal(write)
	if err != nil {
		return 0, err
	}
	var response bytes.Buffer
	body := io.MultiReader(bytes.NewReader(append(header, '\n')), bytes.NewReader(stream))
	if err := c.Call(traceAcknowledgements(ctx, activity), http.MethodPost, "/data/write", body, io.MultiWriter(&response, activity)); err != nil {
		return 0, err
	}
	var result RowWriteResult
	if err := json.Unmarshal(response.Bytes(), &result); err != nil {
		return 0, fmt.Errorf("%w: the response to a row write ended without a result", ErrUnavailable)
	}
	return result.KeptCount, result.getError()
}
