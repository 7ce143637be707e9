# One build of the agent did not load

**Fixed.** Cost: up to a page for each segment of a program.

Found by ourselves. After a change elsewhere, the agent exited at once with "cannot apply additional memory protection after relocation: Cannot allocate memory".

**Cause.** Its code happened to end five bytes short of a page. mold 1.10 put the thread-local section, which takes no room, at the end of the next page and began RELRO there, but began the segment one page later. So the loader was to protect a page that it had not mapped.

**Fix.** Every segment begins on a page of its own.

**Wrong guess.** That the machine was short of memory.

**Test.** None can aim at it, since it depends on the size of the code. Every system test failed with that build, and the same objects load with the option.
