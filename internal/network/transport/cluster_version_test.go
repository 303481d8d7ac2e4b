package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestLinkNeedsCommonClusterVersion(t *testing.T) {
	describeBinary := func(own, active formats.Cluster) ClusterVersions {
		return ClusterVersions{version.Range{Min: own - 1, Max: own}, active}
	}
	network := transporttest.NewNetwork(t, 2, 1, 0)
	dialer, acceptor := newTestNode(network, 0), newTestNode(network, 1)
	runHandshakeWith := func(dialerVersions, acceptorVersions ClusterVersions, isStream bool) error {
		dialed, accepted := net.Pipe()
		acceptor.SetVersions(Versions{Cluster: acceptorVersions})
		go func() { _, _ = acceptor.answerHandshake(accepted) }() // The dialer gets the error too.
		return dialer.sendHello(dialed, hello{
			clusterName: acceptor.getCluster().Name, fromName: acceptor.getNodeName(0), toName: acceptor.getNodeName(1),
			isStream: isStream, fromProcess: 1, clusterVersions: dialerVersions,
		})
	}
	for _, test := range []struct {
		ends       [2]ClusterVersions
		isAccepted bool
	}{
		{[2]ClusterVersions{describeBinary(2, 2), describeBinary(3, 2)}, true},
		{[2]ClusterVersions{describeBinary(3, 2), describeBinary(3, 3)}, true},
		{[2]ClusterVersions{describeBinary(2, 0), describeBinary(3, 2)}, true},
		{[2]ClusterVersions{describeBinary(2, 2), describeBinary(3, 3)}, false},
		{[2]ClusterVersions{describeBinary(2, 0), describeBinary(4, 0)}, false},
		{[2]ClusterVersions{describeBinary(2, 1), describeBinary(3, 2)}, false},
	} {
		for index, dialerVersions := range test.ends {
			testutil.RequireNoError(t, runHandshakeWith(dialerVersions, test.ends[1-index], true))
			if err := runHandshakeWith(dialerVersions, test.ends[1-index], false); test.isAccepted {
				testutil.RequireNoError(t, err)
			} else {
				testutil.RequireError(t, err, "supports cluster versions 1 to 2")
			}
		}
	}
}

// Release 0.5.0 accepts every dialer whose formats it reads, also while it runs at cluster version 1.
func TestDialerRefusesLinkToAcceptorAtClusterVersion1(t *testing.T) {
	dialer := newTestNode(transporttest.NewNetwork(t, 2, 1, 0), 0)
	runHandshakeWith := func(acceptorVersion formats.Cluster, isStream bool) error {
		dialed, accepted := net.Pipe()
		go func() { // The dialer gets the errors too.
			_, _ = readHandshake(accepted)
			_ = writeAnswer(accepted, handshakeAnswer{activeVersion: acceptorVersion})
		}()
		return dialer.sendHello(dialed, hello{isStream: isStream, clusterVersions: ClusterVersions{version.Range{Min: 2, Max: 3}, 2}})
	}
	testutil.RequireError(t, runHandshakeWith(1, false), "runs at cluster version 1")
	testutil.RequireNoError(t, errors.Join(runHandshakeWith(1, true), runHandshakeWith(0, false), runHandshakeWith(2, false)))
}

func TestAnswerMayLackTheClusterVersionOrHaveAppendedFields(t *testing.T) {
	for payload, expected := range map[string]handshakeAnswer{"\x00": {}, "\x02no": {refusal: "no"}, "\x00\x02later": {activeVersion: 2}} {
		if actual, err := decodeKnownFields([]byte(payload), deserializeAnswer); err != nil || actual != expected {
			t.Errorf("%q decodes to %+v and the error %v, expected %+v", payload, actual, err, expected)
		}
	}
}

func FuzzHelloIgnoresAppendedFields(f *testing.F) {
	f.Add([]byte("\x01c\x01a\x01b\x00\x07\x01\x00\x01\x02\x01"), []byte("later"))
	f.Fuzz(func(t *testing.T, input, appended []byte) {
		expected, err := decodeKnownFields(input, serializeHello)
		if err != nil {
			return
		}
		encoder := codec.NewEncoder(nil)
		serializeHello(encoder, &expected)
		if actual, err := decodeKnownFields(append(encoder.GetBytes(), appended...), serializeHello); err != nil || actual != expected {
			t.Errorf("with %q appended, the hello decodes to %+v and the error %v, expected %+v", appended, actual, err, expected)
		}
	})
}
