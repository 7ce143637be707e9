#pragma once

#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <condition_variable>
#include <filesystem>
#include <map>

#include "os/memfd.h"
#include "pageferry.h"
#include "vmm/test_agent.h"

namespace pageferry {

// A VMM that uses the C API and notes its callbacks, and the socket at which its agents listen.
class LibraryTest : public testing::Test {
 protected:
  using Calls = std::vector<std::string>;

  LibraryTest() {
    PF_CHECK(::mkdtemp(directory_.data()) != nullptr);
    path_ = directory_ + "/vmm.sock";
    sockaddr_un address{.sun_family = AF_UNIX};
    path_.copy(address.sun_path, path_.size());
    PF_CHECK(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0);
    PF_CHECK(::listen(listener_.get(), 8) == 0);
    regions_ = {{region_->page(0), region_->bytes(), region_->fd(), 0}};
  }

  ~LibraryTest() override {
    pageferry_detach(vm_);
    std::filesystem::remove_all(directory_);
  }

  pageferry_options options(unsigned flags = 0) {
    pageferry_callbacks callbacks{
        .pause = [](void* self) { return called(self, "pause"); },
        .save =
            [](void* self, pageferry_state* state) {
              for (const std::string& part : static_cast<LibraryTest*>(self)->state_) {
                pageferry_state_append(state, part.data(), part.size());
              }
              return called(self, "save");
            },
        .load =
            [](void* self, const void* state, size_t length) {
              return called(self, "load " + std::string(static_cast<const char*>(state), length));
            },
        .resume = [](void* self) { return called(self, "resume"); },
        .ended =
            [](void* self, pageferry_ending ending) {
              called(self, std::array{"moved", "stayed", "arrived", "discarded"}[ending - 1]);
            }};
    return {sizeof(pageferry_options), path_.c_str(), "vm",      regions_.data(),
            regions_.size(),           flags,         callbacks, this};
  }

  Fd accept() { return Fd(::accept(listener_.get(), nullptr, nullptr)); }

  void attach(unsigned flags = 0) {
    std::jthread admitting([&] { restart_agent(); });
    pageferry_options chosen = options(flags);
    vm_ = pageferry_attach(&chosen);
    ASSERT_NE(vm_, nullptr) << pageferry_last_error();
  }

  void restart_agent() {
    agent_.reset();
    agent_.emplace(accept());
  }

  VmmSession& session() { return agent_->session(); }
  static Fd new_ledger() { return must(create_memfd("ledger", 8 * kKiB)); }

  // The callbacks that have started so far, once there are at least `count`.
  Calls calls(size_t count = 0) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return calls_.size() >= count; });
    return calls_;
  }

  std::vector<std::string> state_{"sta", "te"};
  std::map<std::string, std::function<int()>> behaviour_;  // Of callbacks that do not just succeed.
  std::unique_ptr<TestRegion> region_ = TestRegion::create(4 * kKiB, 140);
  std::vector<pageferry_region> regions_;
  Fd ledger_ = new_ledger();
  std::string directory_ = "/tmp/pageferry-XXXXXX";
  std::string path_;
  Fd listener_{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)};
  pageferry_vm* vm_ = nullptr;
  std::optional<TestAgent> agent_;

 private:
  static int called(void* context, const std::string& call) {
    auto& self = *static_cast<LibraryTest*>(context);
    std::unique_lock lock(self.mutex_);
    auto found = self.behaviour_.find(call);
    std::function<int()> behave = found != self.behaviour_.end() ? found->second : nullptr;
    self.calls_.push_back(call);
    self.changed_.notify_all();
    lock.unlock();
    return behave ? behave() : 0;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  Calls calls_;
};

}  // namespace pageferry
