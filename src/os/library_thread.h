#pragma once

#include <functional>
#include <new>
#include <thread>

#include "base/units.h"

// For code that runs inside a VMM, and may neither end nor disturb it.
namespace pageferry {

// Starts a thread that takes none of the signals that are sent to the process: those are the VMM's.
std::thread start_library_thread(const char* name, std::move_only_function<void()> body);

// Repeats `call` until it has had the memory that it needs.
auto retry_if_short(auto call) {
  for (;;) {
    try {
      return call();
    } catch (const std::bad_alloc&) {
      std::this_thread::sleep_for(2ms);
    }
  }
}

}  // namespace pageferry
