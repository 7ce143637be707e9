# Who may send a VM where

**Problem.** Any host with a certificate from the fleet's CA could send a VM into a waiting VMM, or have one launched. A
VMM could get its own VM sent to any such host. And a stolen certificate could not be revoked. These three holes were
each shown by a test in `tests/security/test_trust.py` that failed first.

**Options.** Secrets, such as tickets and MACs, or checks that need none. For revocation, OpenSSL's own check or ours.

**Choice.** No new secret. A waiting VMM names its source, and an agent has a list of the hosts that may send to it. A
migration's route is bound to the name and owner of a memfd. We check revocation lists ourselves.

## Any host of the CA could fill a waiting VMM
The VMM now names its source. A secret ticket would also tell two migrations of one host apart, but it has to be carried
to the source by somebody, and that host's agent holds the VM's memory anyway. A name needs nothing on the wire, and the
launcher knows it.

## A VMM could redirect its own migration
The route is in [the ledger](ledger.md), a memfd that the VMM holds too. A VMM could rewrite it, and a restarted agent
then sent the VM there.

| option | why not |
| --- | --- |
| Keep the route on the disk | A migration must outlive the disk |
| A MAC under a key on the disk, or under the TLS key | A migration must outlive the disk, and keys are replaced while VMs move |
| A second, sealed memfd | One more descriptor in the protocol, and it still has to prove who made it |

A memfd's name and owner cannot be changed by whoever holds it. So the name carries a SHA-256 of the route, and the
owner says that an agent made it. That needs no secret. A VMM that runs as root or as the agent's user can still forge
one, but it can read the host's key too. A VMM can still overwrite the rest of its ledger: the handover's stages and the
bitmaps.

## Certificates could not be revoked
OpenSSL's own check of CRLs refuses every peer when a list has expired or a CA has none, which would stall VMs in
postcopy at their next reconnection. It also picks lists by the CA's name, and all of ours have one name. So signatures
are checked once, on loading, and a handshake only looks the serial number up.

gRPC's `crl_directory` turns on that same check, so our gRPC clients look in our own list through a verifier.

## The packaged launcher started a VM for any host of the CA
The launcher is the command that starts a VMM for an arriving VM. A list of hosts in its script would not have been
enough: its systemd unit cannot be told the source, so a refused host could still fill a VMM that was started for
another. So the agent has the list, `migration.sources`, and refuses before anything begins. The package sets it to
none. At first every host could send if the setting was absent, so that an upgrade would not cut a running fleet apart.
[Now none can](safe-defaults.md).
