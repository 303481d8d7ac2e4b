package replica

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// goldenVersions are the record format versions of the releases.
var goldenVersions = slices.Compact([]int{2, 3, 5, 6, recordFormatVersion})

const oldestRecordFormatVersion = 2

var recordFormatVersion = int(formats.LogRecord.SelectVersion(formats.MaxCluster))

func getGoldenPath(version int) string { return fmt.Sprintf("testdata/disk-version-%d.json", version) }

var goldenPath = getGoldenPath(recordFormatVersion)

var shouldWriteGolden = flag.Bool("write-golden", false, "create "+goldenPath+"; an existing file is never replaced")

// diskImage is the log and the checkpoint of site 1.
type diskImage struct {
	Checkpoint Checkpoint
	Records    [][]byte
}

func (d *diskImage) getRecords() []Record {
	records := make([]Record, len(d.Records))
	for index, encoded := range d.Records {
		records[index] = Record{LogOffset(index + 1), encoded}
	}
	return records
}

// runRecordedHistory returns the nodes after a history that uses each structure of the formats: a witness,
// a rejected and a pipelined proposal, a checkpoint, a truncation position, a seal, and a second epoch with Paxos state.
// Site 1 has executed "x" at its checkpoint, and "yzw" after it.
func runRecordedHistory(t testing.TB) (*testNode, diskImage) {
	plan := buildTestPlan(true, 0b011)
	plan.Scheme.Roles[0].Requirement[0].Witnesses[2] = 0b010
	plan.Policy, plan.Reason, plan.Scheme.Name = "policy", "reason", "name"
	a, b, c := startNodes(t, plan)
	a.submitRequest("y")
	a.sendTo()
	c.submitRequest("x")
	exchangeMessages(b, c)
	passCloseDeadline(b, c)
	b.limits.RetainedBytes = 0
	a.sendTo(b, c)
	exchangeMessages(b, c)
	b.makeDurable()
	c.makeDurable()
	image := diskImage{Checkpoint: b.state.checkpoint}
	exchangeMessages(a, b, c)
	for _, payload := range []string{"z", "w"} {
		c.Submit(c.getClock(), Request{Session: SessionID{1, 1}, Keys: []order.KeyHash{1, 2}, Payload: []byte(payload), Done: func(Result) {}})
	}
	c.sendTo(a, b)
	a.startBallot(a.epochs.getEpoch(1), topicSeal)
	exchangeMessages(a, b, c)
	startSecondPhase(a, b, topicSeal)
	b.sendTo()
	for _, written := range b.records {
		image.Records = append(image.Records, written.Data)
	}
	return b, image
}

// goldenInput is that of the partner in the last record of an image, from inputRecordVersion on.
const goldenInput = "partner input"

// buildGoldenImage continues runRecordedHistory by a finalization, and a record with metadata and a piece's inputs.
func buildGoldenImage(t *testing.T) diskImage {
	n, image := runRecordedHistory(t)
	n.format.readClusterVersion = func() formats.Cluster { return formats.MaxCluster }
	n.retainPartnerInputs(transaction.PartnerInputs{Attempt: 1, Inputs: [][]byte{nil, []byte(goldenInput)}}, genesis)
	n.markMetadataChanged()
	n.sendTo()
	for _, written := range n.records[len(image.Records):] {
		image.Records = append(image.Records, written.Data)
	}
	return image
}

func loadGoldenImage(t testing.TB, version int) (image diskImage) {
	t.Helper()
	encoded, err := os.ReadFile(getGoldenPath(version))
	if err == nil {
		err = json.Unmarshal(encoded, &image)
	}
	if err != nil {
		t.Fatal(err)
	}
	return image
}

func openImage(checkpoint Checkpoint, records []Record) (*Replica, *logMachine, error) {
	machine, lastID := &logMachine{}, uint64(1000)
	r, err := New(buildTestOptions(1, machine, &lastID), Clock{}, checkpoint, records)
	return r, machine, err
}

func TestDiskOfEveryVersionOpensWhole(t *testing.T) {
	if _, err := os.Stat(goldenPath); *shouldWriteGolden && os.IsNotExist(err) {
		encoded, _ := json.MarshalIndent(buildGoldenImage(t), "", "\t")
		if err := os.WriteFile(goldenPath, append(encoded, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for _, version := range goldenVersions {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			checkImageContent(t, loadGoldenImage(t, version))
			checkImageEncoding(t, loadGoldenImage(t, version))
			if image := loadGoldenImage(t, version); version >= inputRecordVersion {
				n := &testNode{Replica: &Replica{format: format{siteCount: testSiteCount}}, records: image.getRecords()}
				requireCondition(t, slices.Equal(n.listLoggedInputs(t, 1), []string{goldenInput}), "the log has the partner's input")
			}
		})
	}
}

func checkImageContent(t *testing.T, image diskImage) {
	r, machine, err := openImage(image.Checkpoint, image.getRecords())
	if err != nil {
		t.Fatal(err)
	}
	requireCondition(t, r.outcomes.current[0].void.hasSequence(1) && r.outcomes.current[4].count == 1, "the checkpoint has the first y aborted and x executed")
	r.Step(Clock{})
	if machine.value != "yzw" {
		t.Errorf("the replay executes %q; expected yzw", machine.value)
	}
	first, second := r.epochs.getEpoch(1), r.epochs.getEpoch(2)
	requireCondition(t, r.identity.member.Incarnation == 3 && r.identity.version == r.identity.bootVersion && r.identity.version > 0, "the incarnation and its version are restored")
	requireCondition(t, r.positions.truncationPosition == image.Checkpoint.Position && first.streams[4].base == 1, "the floor is restored, with x below it")
	requireCondition(t, first.seal != nil && first.seal.streams[4].count == 3, "the seal of epoch 1 is restored")
	requireCondition(t, len(first.streams[4].getProposal(3).predecessors) == 1 && len(first.streams[4].getProposal(3).keys) == 2, "w has two keys and names z")
	requireCondition(t, second.configuration.Reason == "reason" && second.configuration.Scheme.Roles[0].Requirement[0].Witnesses[2] == 0b010, "the plan of epoch 2 is restored")
	requireCondition(t, len(second.instances[topicSeal].acceptor.Accepted.Value) > 0, "the accepted vote of epoch 2 is restored")
	requireCondition(t, len(r.peers[0].observedVersions) == 1, "the observed version of site 0 is restored")
}

// A release that writes other bytes must raise the format version, and still open the earlier disks.
func checkImageEncoding(t *testing.T, image diskImage) {
	f := format{siteCount: testSiteCount}
	for index, encoded := range image.Records {
		var decoded record
		if err := codec.DecodeInto(encoded, &decoded, f.serializeRecord); err != nil || !bytes.Equal(codec.AppendEncoded(nil, &decoded, f.serializeRecord), encoded) {
			t.Errorf("record %d does not encode to the same bytes; its decoding error is %v", index, err)
		}
	}
	var decoded checkpointMetadata
	metadata := image.Checkpoint.Metadata
	if err := codec.DecodeInto(metadata, &decoded, f.serializeCheckpointMetadata); err != nil || !bytes.Equal(codec.AppendEncoded(nil, &decoded, f.serializeCheckpointMetadata), metadata) {
		t.Errorf("the checkpoint metadata does not encode to the same bytes; its decoding error is %v", err)
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	for name, selectBytes := range map[string]func(*diskImage) []byte{
		"replica log record":  func(image *diskImage) []byte { return image.Records[0] },
		"checkpoint metadata": func(image *diskImage) []byte { return image.Checkpoint.Metadata },
	} {
		image := loadGoldenImage(t, oldestRecordFormatVersion)
		selectBytes(&image)[0] = 99
		if _, _, err := openImage(image.Checkpoint, image.getRecords()); err == nil || !strings.Contains(err.Error(), name+" has format version 99") {
			t.Errorf("the error is %v; expected one that names version 99 of the %s", err, name)
		}
	}
}
