# A server on one port helped with no hole punching, and failed `list probe`

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With `both --listen`, which the guide suggests, `doctor` said that no relay answers over UDP. Devices behind NATs could thus not learn their addresses, which the two-port form had told them.
`list probe` said that the server was listed in the wrong role, so `--retire` could take a healthy one out of service. No edit was lost.

**Cause.** [That one server](../one-port.md) is a mailbox, and only relays answered a request for an address. The probe took any relay with a quota for a mistake.

**Fix.** Every server answers that request, under the same limits. An answer is no longer than its request, so a mailbox that nobody asks loses nothing. The probe tries a key that is in both roles as a mailbox, and `doctor` no longer remarks on it.

**Tests.** Both parts of `TestAMailboxInBothRolesPassesTheProbeAndTellsAnAddress` failed before. No test punches a hole through such a server.
