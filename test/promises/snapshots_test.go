package promises

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// snapshot is the content of an export, or of a backup after its restore.
type snapshot struct {
	source string
	// sent and received are the start and the end of the command.
	sent, received time.Duration
	values         map[string]string
	// resolves are RESOLVEs at the restored cluster, with the keys of their writes.
	resolves []*operation
}

func (s *snapshot) String() string {
	return fmt.Sprintf("the %s from %v to %v", s.source, s.sent, s.received)
}

// listSnapshotReads returns, for each snapshot, one read of each list and register that lasts as long as its
// command. Linearizability then means that it holds every earlier write, and atomicity that it holds no half.
func listSnapshotReads(h *history) (reads []*operation) {
	writes := map[string]*operation{}
	for _, o := range h.selectOperations(kindAppend, kindRegisterWrite) {
		writes[o.keys[0]] = o
	}
	for _, s := range h.snapshots {
		for _, write := range writes {
			read := newRead(readKinds[write.kind], write.keys)
			var values []any
			for _, key := range write.keys {
				values = append(values, s.values[key])
			}
			read.commands[0][0], read.reply = s.source, values
			read.node, read.batch, read.sent, read.received = adminNode, -1-len(reads), s.sent, s.received
			reads = append(reads, read)
		}
	}
	return reads
}

// checkSnapshots checks the keys and tokens that listSnapshotReads does not cover.
func checkSnapshots(h *history, v violations) {
	lifetimes := getKeyLifetimes(h)
	for _, s := range h.snapshots {
		for key := range s.values {
			if lifetime := lifetimes[key]; lifetime == nil || !lifetime.canExist(s.sent, s.received) {
				v.addViolation("a snapshot has only written keys", "%v has %s", s, key)
			}
		}
		for index := range staticKeyCount {
			if key := getStaticKey(index); s.values[key] != staticValue {
				v.addViolation("a snapshot is complete", "%v has %q in %s", s, s.values[key], key)
			}
		}
		for show := range showCount {
			keys := getShowKeys(show)
			total, err := strconv.Atoi(s.values[keys[0]])
			for _, seat := range keys[1:] {
				total += min(1, len(s.values[seat]))
			}
			if err != nil || total != initialStock {
				v.addViolation("ONEXPIRE exactly once", "%v has %d as stock plus holds of show %d, expected %d", s, total, show, initialStock)
			}
		}
		for _, o := range s.resolves {
			index := strings.Index(s.values[o.keys[0]], o.id)
			isCorrect := index < 0 && o.getValue(0) == "aborted" ||
				index >= 0 && o.getValue(0) == "committed" && getAppendedLength(o.reply.([]any)[1]) == index+idLength
			if o.isSuccess() && !isCorrect {
				v.addViolation("a backup has the tokens of its writes", "%v has the id at offset %d: %v", s, index, o)
			}
		}
	}
}
