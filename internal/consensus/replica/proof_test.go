package replica

import (
	"math/rand/v2"
	"testing"
)

// modelLog is a log's identity, and a bit for each record with a vote that it has.
type modelLog struct {
	identity identity
	votes    uint64
}

// Each history restores copies of one log in random order, between boots that crash before or after a send.
func TestRule14VerifiedLogHasEverySentVote(t *testing.T) {
	random, verifiedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		log := modelLog{identity: identity{member: Member{Incarnation: 1, Boot: 1}}}
		log.identity.verifyNewIncarnation()
		copies, proof, sentVotes, nextVote := []modelLog{log}, log.identity.getDiskProof(), uint64(0), uint64(1)
		for range 8 {
			if random.IntN(2) == 0 {
				log = copies[random.IntN(len(copies))]
			}
			if random.IntN(16) == 0 {
				proof = DiskProof{}
			}
			id := &log.identity
			if id.member.Boot, id.bootVersion = BootID(random.Uint32()), id.version; id.applyDiskProof(proof) {
				break
			}
			if id.verification.firstEpoch != noEpoch {
				if verifiedCount++; sentVotes&^log.votes != 0 {
					t.Fatalf("the proof %+v verifies the log %+v, which lacks the sent votes %b", proof, log, sentVotes&^log.votes)
				}
			}
			for index := range random.IntN(4) {
				if index > 0 { // No majority has checked a boot before its first record.
					id.version, log.votes, nextVote = id.version+1, log.votes|nextVote, nextVote<<1
				}
				if copies = append(copies, log); random.IntN(3) == 0 {
					break
				}
				proof, sentVotes = id.getDiskProof(), sentVotes|log.votes
			}
		}
	}
	if verifiedCount < 50_000 {
		t.Errorf("%d starts were verified; expected at least 50000", verifiedCount)
	}
}
