package knowledge

import "math/bits"

// This file is a brute-force reference model of the condition. It works on lists of facts, decides by
// enumerating every recovery majority, and calls none of the predicates under test.

// fact states that witness has logged the vote of subject.
type fact struct{ witness, subject int }

// referenceAlternative lists the acceptances that an alternative requires, each acceptor's own included.
type referenceAlternative []fact

func convertRequirement(requirement Requirement, siteCount int) []referenceAlternative {
	alternatives := make([]referenceAlternative, len(requirement))
	for index, alternative := range requirement {
		for witness := range siteCount {
			for subject := range siteCount {
				if alternative.Witnesses[witness]>>subject&1 == 1 || witness == subject && alternative.Acceptors>>subject&1 == 1 {
					alternatives[index] = append(alternatives[index], fact{witness, subject})
				}
			}
		}
	}
	return alternatives
}

type vote uint8

const (
	voteNone vote = iota
	voteAccept
	voteBlock
)

// history is the state of one proposal. logs[w][s] is the vote of s in the log of w: voteNone, or logs[s][s].
type history struct {
	siteCount int
	logs      [MaxSites][MaxSites]vote
}

func (h *history) getMatrix(kind vote) *Matrix {
	var matrix Matrix
	for witness := range h.siteCount {
		for subject := range h.siteCount {
			if h.logs[witness][subject] == kind {
				matrix[witness] |= 1 << subject
			}
		}
	}
	return &matrix
}

// listMajorities returns every set of exactly n-f sites.
func listMajorities(siteCount int) []SiteSet {
	var majorities []SiteSet
	for mask := range uint(1) << siteCount {
		if bits.OnesCount(mask) == siteCount-(siteCount-1)/2 {
			majorities = append(majorities, SiteSet(mask))
		}
	}
	return majorities
}

func (h *history) isCommitted(alternatives []referenceAlternative) bool {
	for _, alternative := range alternatives {
		isComplete := true
		for _, required := range alternative {
			isComplete = isComplete && h.logs[required.witness][required.subject] == voteAccept
		}
		if isComplete {
			return true
		}
	}
	return false
}

// isRefuted reports whether a member lacks a required fact, or has logged a block by an acceptor.
func (h *history) isRefuted(alternative referenceAlternative, members SiteSet) bool {
	for _, required := range alternative {
		for member := range h.siteCount {
			logged := h.logs[member][required.subject]
			if members>>member&1 == 1 && (logged == voteBlock || member == required.witness && logged != voteAccept) {
				return true
			}
		}
	}
	return false
}

func (h *history) isCommittedByCensus(alternatives []referenceAlternative, members SiteSet) bool {
	for _, alternative := range alternatives {
		if !h.isRefuted(alternative, members) {
			return true
		}
	}
	return false
}

// completeWithAcceptances returns the future of h that most favors a commit: every site that has
// not voted accepts, and every site logs every acceptance.
func (h *history) completeWithAcceptances() history {
	completed := *h
	for subject := range h.siteCount {
		for witness := range h.siteCount {
			if h.logs[subject][subject] != voteBlock {
				completed.logs[witness][subject] = voteAccept
			}
		}
	}
	return completed
}

// isPrefixOf reports whether later contains every fact of h.
func (h *history) isPrefixOf(later *history) bool {
	for witness := range h.siteCount {
		for subject := range h.siteCount {
			if logged := h.logs[witness][subject]; logged != voteNone && logged != later.logs[witness][subject] {
				return false
			}
		}
	}
	return true
}

// listHistories returns every history of siteCount sites.
func listHistories(siteCount int) []history {
	histories := []history{{siteCount: siteCount}}
	for subject := range siteCount {
		// The range expression is evaluated once, so it covers the histories in which subject has not voted.
		for _, base := range histories {
			for witnesses := range 1 << siteCount {
				for _, cast := range []vote{voteAccept, voteBlock} {
					extended := base
					for witness := range siteCount {
						extended.logs[witness][subject] = cast * vote(witnesses>>witness&1)
					}
					if extended.logs[subject][subject] == cast {
						histories = append(histories, extended)
					}
				}
			}
		}
	}
	return histories
}
