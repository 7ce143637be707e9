# A rollback kept the newer move-domain, which destroyed a paused domain

**Fixed.** A script that the site has edited is kept, and a rollback that starts from fa98b1fa still keeps that release's script.

Found by an independent test. After an upgrade and a rollback to b1b81e6d, `pageferry migrate` aborted the QEMU of a paused domain that had no adapter.

**Cause.** A check had moved from `move-domain` into the agent. An older `postinst` does not know a newer script's checksum, and keeps it as the site's own. So neither had the check.

**Fix.** Before a rollback or a removal, `prerm` deletes the script if it equals the package's sample. Every release's `postinst` installs its own where there is none, and ours does so too if the rollback fails. To put the check back into the script would have cured only this one difference. To delete it before every upgrade would fail the moves that are ordered meanwhile.

**Cost.** During a rollback, an order fails until the older package is configured.

**Test.** `test_a_rollback_renews_move_domain_unless_it_is_edited`.
