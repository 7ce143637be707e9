#pragma once

#include <exception>

#include "base/result.h"
#include "os/library_thread.h"

// The standard library throws when it runs out of memory or threads. That must neither reach a
// caller in C, nor end the process that runs the VM.
namespace pageferry::vmm {

// `call` returns a Result, which becomes an error.
auto fail_if_short(auto call) -> decltype(call()) {
  try {
    return call();
  } catch (const std::exception& exception) {
    return retry_if_short(
        [&] { return fail("the VMM is out of memory or threads: {}", exception.what()); });
  }
}

}  // namespace pageferry::vmm
