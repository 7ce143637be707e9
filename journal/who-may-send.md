# Who may send a VM where

Three holes, each shown by a test in `tests/test_trust.py` that failed first.

**Any host of the CA could fill a waiting VMM.** The VMM now names its source. A secret ticket would also
tell two migrations of one host apart, but it has to be carried to the source by somebody, and that host's
agent holds the VM's memory anyway. A name needs nothing on the wire, and the launcher knows it.

**A VMM could rewrite the route in its ledger**, and a restarted agent then sent the VM there.

| option | why not |
| --- | --- |
| Keep the route on the disk | A migration must outlive the disk |
| A MAC under a key on the disk, or under the TLS key | The same, and keys are replaced while VMs move |
| A second, sealed memfd | One more descriptor in the protocol, and it still has to prove who made it |

A memfd's name and owner cannot be changed by whoever holds it. So the name carries a SHA-256 of the route,
and the owner says that an agent made it. That needs no secret. A VMM that runs as root or as the agent's
user can still forge one, but it can read the host's key too. Stages and maps can still be scribbled on.

**Certificates could not be revoked.** OpenSSL's own check of CRLs refuses every peer when a list has
expired or a CA has none, which would stall VMs in postcopy at their next reconnection. It also picks lists
by the CA's name, and all of ours have one name. So signatures are checked once, on loading, and a handshake
only looks the serial number up.

gRPC's `crl_directory` turns on that same check, so its clients ask the same list through a verifier.

**The packaged launcher started a VM for any host of the CA.** A list in the launcher's script would not have
been enough: its unit cannot be told the source, so a refused host could still fill a VMM that was started
for another. So the agent has the list, `migration.sources`, and refuses before anything begins. The package
sets it to none. Without the key it is everyone, so that an upgrade does not cut a running fleet apart.
