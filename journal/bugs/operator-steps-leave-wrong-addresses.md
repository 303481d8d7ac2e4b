# Three steps of an operator left a node unreachable

Row O8. Models that followed the runbooks and tested access control found them. All three fixes are local to a node, and none is on the path of commands.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `repeated_init_keeps_wrong_address` | After a mistyped `peer_address` was corrected, `init` succeeded, and the next restart cut that site off | The first `init` had stored the membership, and the second did not compare it with the file | While no node has data, `init` refuses a membership with other addresses, and names the remedy | `TestRepeatedInitRefusesAMembershipWithACorrectedAddress` |
| `emptied_node_keeps_outdated_address` | A node on an empty disk kept dialing a former address | It kept its file's addresses when it adopted its first membership | It selects them as a restart would, if that membership has been changed | `TestEmptyMemberPrefersTheStoredAddressesOfAChangedMembership` |
| `reload_accepts_certificate_without_host` | A node loaded a certificate that `check` rejects, and no client could connect | Only `check` verified the hosts | A reload uses the same check, if the certificate of the start passed it | `TestReloadKeepsACertificateThatCoversTheNodesHosts` |

`init` does not replace the stored membership, because another node may already have adopted it, and two memberships of one version are a fork.
A node still starts with a certificate that lacks its hosts. The released binary does, and its clients may use a load balancer's name.
