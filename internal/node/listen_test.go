package node

import "testing"

func TestIPv4AddressIsNotBoundOnIPv6(t *testing.T) {
	for address, expected := range map[string]string{"0.0.0.0:7000": "tcp4", "[::]:7000": "tcp", "localhost:7000": "tcp"} {
		if actual := selectNetwork(address); actual != expected {
			t.Errorf("the network of %s is %s, expected %s", address, actual, expected)
		}
	}
}
