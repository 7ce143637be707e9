#pragma once

namespace pageferry {

// From now on, a call that has waited a second for memory, a thread or a descriptor ends the agent
// with 0. It is for an agent that is told to stop, which may be killed at any moment anyway.
void exit_rather_than_wait();

}  // namespace pageferry
