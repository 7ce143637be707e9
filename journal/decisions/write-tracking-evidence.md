# What the last scan may believe

> **Partly replaced.** Where the VMM has [a dirty log](dirty-log.md), that is used instead. And small pages that the
> guest never touched [are no longer allocated](thin-vms.md).

**Problem.** After the switchover, a precopied page may be used only if the guest has not changed it since. The plain
way to know is to ask `PAGEMAP_SCAN`, once the VM is paused (the *last scan*), for the written pages, and trust the
rest. Earlier probes had shown that this answer leaves out holes, punched holes, and hugetlb pages that were written and
then dropped. A dead VMM has no written pages either. Each omission would pass a stale page as good.

**Options.**
1. Ask for written pages, and guard each known omission. An omission that we do not know of corrupts a guest.
2. Ask for pages that are present, write-protected and unwritten, and distrust the rest. An omission costs a page sent
   twice. But every page must be in the VMM's page tables, so the command that begins a migration (`Begin`) maps them
   all, which also allocates those that the guest never touched.

**Choice.** The second: only a page that is proved clean is believed.

## What it costs
One run on 2 GiB with an idle guest, on a shared 32-core machine. To *place* a page is to map it into the VM at the
destination.

| pages | Begin, with all pages mapped already | first protect | last scan | place all | place all again |
| --- | --- | --- | --- | --- | --- |
| 4 KiB | 241 ms | 26 ms | 4.2 ms | 167 ms | 414 ms |
| 2 MiB | 0.94 ms | 0.60 ms | 0.17 ms | 0.64 ms | 1.13 ms |
| 1 GiB | 0.34 ms | 0.12 ms | 0.01 ms | 0.02 ms | under 0.01 ms |

Placing again is slower, since the kernel stops at each page that is mapped. That matters only after a restart, on 4 KiB
pages.

## Punched holes
Asking for proof did not cover holes that are punched during a move, as a balloon does. If the guest reads the page
after the punch, the kernel maps a fresh page of zeros that is still write-protected, and the last scan called it clean,
on tmpfs and on hugetlb (Linux 7.3). A test left all 683 of its holes stale at the destination.

| option | why not |
| --- | --- |
| Trap missing pages at the source, or userfaultfd's remove events | A running VM would wait on its agent, and the events leave out `fallocate` |
| inotify | A punch gave an event on a tmpfs file, and none on a memfd |
| The file's ctime | On tmpfs a store through the mapping changed it too |
| Seal the file | It cannot be undone, and breaks the balloon |
| Distrust pages that read as zeros | It reads every page after the pause, and all of each zero page |

A punch unmaps the page from every mapping, and a read brings it back only into the reader's. So the agent keeps one
more mapping that it never touches, the `HoleDetector`, and trusts only pages that are still in it. Its ordinary mapping
would not do: a sending thread that reads during the punch maps the page again. The same system calls, three times on
2 GiB on a crowded machine:

| pages | mapping all, once, beside the agent's own mapping | added to the last scan |
| --- | --- | --- |
| 4 KiB | 244 to 423 ms of another core, and 4 MiB of page tables | 4.7 to 4.8 ms |
| 2 MiB | 0.5 to 0.9 ms | 0.05 to 0.12 ms |

A punch of part of a page unmaps nothing, as the kernel writes zeros through the file. A VMM that does that still has to
declare `PAGEFERRY_UNTRACKED_WRITES`.
