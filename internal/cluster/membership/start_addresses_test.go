package membership

import "testing"

func TestEmptyMemberPrefersTheStoredAddressesOfAChangedMembership(t *testing.T) {
	first := New(buildCluster("a:0", "b:0", "c:0"), 1)
	changed := first.newSuccessor()
	changed.FindNode("b0").Addresses.Peer = "changed:1"
	for name, test := range map[string]struct {
		adopted  *Membership
		isMoved  bool
		expected string
	}{
		"a change":                       {changed, false, "changed:1"},
		"a file that moves the node too": {changed, true, "from-file:1"},
		"the first membership":           {first, false, "from-file:1"},
	} {
		file := buildCluster("a:0", "b:0", "c:0")
		if file.Nodes[1].PeerAddress = "from-file:1"; test.isMoved {
			file.Nodes[0].PeerAddress = "moved:1"
		}
		cluster, _ := test.adopted.Resolve(test.adopted.UpdateAddressesOfEmptyNode(file, 0), New(file, 0))
		if actual := cluster.Nodes[1].PeerAddress; actual != test.expected {
			t.Errorf("%s: b0 is at %s, expected %s", name, actual, test.expected)
		}
	}
}
