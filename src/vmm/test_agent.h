#pragma once

#include <future>
#include <thread>

#include "memory/test_region.h"
#include "vmm/session.h"

namespace pageferry {

// One life of an agent, as far as one VMM can tell. Destroying it is the agent's death.
class TestAgent {
 public:
  explicit TestAgent(Fd socket, const VmmSession::Steered& steered = {})
      : session_(must(VmmSession::accept(std::move(socket), kNever))) {
    must(session_->admit());
    serving_ = std::jthread([this, steered] { session_->serve(steered); });
  }
  ~TestAgent() { session_->close(); }

  VmmSession& session() { return *session_; }
  void await_close() { serving_.join(); }

  // A future whose command is dropped has a broken promise.
  std::future<Result<>> begin(const Fd& ledger, std::optional<uint64_t> bitmap_offset = {}) {
    return ask<void>([&](auto done) { session_->begin(ledger, bitmap_offset, done); });
  }
  std::future<Result<std::vector<std::byte>>> pause() {
    return ask<std::vector<std::byte>>([&](auto done) { session_->pause(done); });
  }
  std::future<Result<>> load(std::string_view state) {
    return ask<void>([&](auto done) { session_->load(std::as_bytes(std::span(state)), done); });
  }
  std::future<Result<>> resume() {
    return ask<void>([&](auto done) { session_->resume(done); });
  }

 private:
  template <typename T>
  static std::future<Result<T>> ask(auto send) {
    auto answer = std::make_shared<std::promise<Result<T>>>();
    auto future = answer->get_future();
    send([answer, asker = std::this_thread::get_id()](Result<T> result) {
      EXPECT_NE(std::this_thread::get_id(), asker);
      answer->set_value(std::move(result));
    });
    return future;
  }

  std::unique_ptr<VmmSession> session_;
  std::jthread serving_;
};

}  // namespace pageferry
