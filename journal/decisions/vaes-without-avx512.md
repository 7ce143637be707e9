# A fast cipher for VAES without AVX-512

**Problem.** AMD's Zen 3 has VAES, but no AVX-512, and ipsec-mb 1.3 uses VAES only with that. The cipher then costs three to four times as much, and is the largest single part of a move's CPU time.

**Choice.** With ipsec-mb 2.0, which Debian 13 has, `Gcm` calls the library's routines for VAES with AVX2 by name. With 1.3 nothing changes. `pageferry check` names the cipher, and asks for more cores with a slow one.

**The wrong guess** was that a newer library would be enough. Its own choice takes those routines only where the processor has GFNI too, for the sake of other ciphers in the same set. Zen 3 lacks GFNI, so it would have kept the old routine, and no test on a newer processor would have shown that.
The library exports the routines, but its header does not declare them. Their disassembly has no GFNI or AVX-512 instruction. A test compares each set that the processor can run with OpenSSL, at over 2,000 lengths.

| not chosen | why |
| --- | --- |
| Telling the library that there is GFNI | It would then also choose routines that do use it, for other ciphers, and we do not control which of those it calls |
| OpenSSL's cipher | Debian 13's 3.5 fell from 14.7 GB/s to 2.9 with AVX-512 masked, in one run on a crowded machine |
| A cipher of our own | It is not our idea, and would be ours to audit |
