# A step of the upgrade from b1b81e6d stranded running domains

**Partly fixed.** The step is corrected. Such a domain still needs the file or `--tls` for its first move.

Found by an independent test of fa98b1fa. It was not run again.

**How it showed.** The changelog said to delete the `allow-cleartext-*` files once all hosts were upgraded. After that, a domain with private memory that had started under b1b81e6d moved only with `--tls`, and a drain tried again without end.

**Cause.** A running domain keeps the adapter that it started with, and that of b1b81e6d takes no key from the agent.

**Fix.** The step now waits until every domain has moved or restarted. Whoever deleted the file too early can create it again.

**Test.** There is none, since the tests keep only the last release working.
