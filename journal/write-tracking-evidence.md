# What the last scan may believe

**Problem.** After handover, a precopied page is used only if the guest has not changed it. The plain way to know is to ask `PAGEMAP_SCAN` for the written pages and trust the rest.
Earlier probes had shown that this answer leaves out holes, punched holes and hugetlb pages that were written and then dropped. A dead VMM has no written pages either.
Each omission would pass a stale page as good.

**Options.**
1. Ask for written pages, and guard each known omission. An omission that we do not know of corrupts a guest.
2. Ask for pages that are present, protected and unwritten, and distrust the rest. An omission costs a page sent twice. But every page must be in the VMM's page tables, so Begin maps them all, which also allocates those that the guest never touched.

We took the second. One run on 2 GiB with an idle guest, on a shared 32-core machine:

| pages | Begin, with all pages mapped already | first protect | last scan | place all | place all again |
| --- | --- | --- | --- | --- | --- |
| 4 KiB | 241 ms | 26 ms | 4.2 ms | 167 ms | 414 ms |
| 2 MiB | 0.94 ms | 0.60 ms | 0.17 ms | 0.64 ms | 1.13 ms |
| 1 GiB | 0.34 ms | 0.12 ms | 0.01 ms | 0.02 ms | under 0.01 ms |

Placing again is the slower, since the kernel stops at each page that is mapped. That matters only after a restart, on 4 KiB pages.

**What it does not cover.** Positive evidence does not settle punched holes. If the guest reads the page after the punch, the kernel maps a fresh page of zeros that is
still protected, and the last scan vouches for it. A probe showed this on both tmpfs and hugetlb (Linux 7.3). Page tables cannot tell that page from the old one.
Trapping missing pages at the source would catch it, but would make a running VM wait on its agent. So a VMM that punches holes must set `PAGEFERRY_UNTRACKED_WRITES`.
