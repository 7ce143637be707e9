# Another domain of its name overwrote the XML of a kept domain

**Fixed.** Cost: one more file in `/var/lib/libvirt/pageferry` each time that a name passes to another UUID. Nothing removes them.

Found by an independent tester.

**How it showed.** Both QEMUs had died, and the destination's host was gone. An unrelated domain of that name came and went at the source. No XML was left with which to bring the domain back, unless the operator had one.

**Cause.** The package's hook kept the XML by name alone.

**Fix.** It first renames a file of another UUID, to `DOMAIN.stopped.UUID.xml`.

**Test.** `test_its_xml_outlasts_another_domain_of_its_name`.
