#pragma once

// PF_BUG(name) marks a point at which the simulator can plant a bug, to prove that it would find
// one there. It is the constant `false` in all that ships, so read the code as if it were not
// there. Use it only in .cc files, and list the bug in lab/sim/planted_bugs.cmake.
#ifndef PF_BUG
#define PF_BUG(name) false
#endif
