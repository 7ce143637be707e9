#pragma once

#include <optional>
#include <utility>

#include "base/result.h"

namespace pageferry {

// What a look for one entry of a store has shown: it is there, it is not, or the look has failed.
// There is no default value and no conversion to bool, so a caller has to say what a failed look
// means. Only proof of absence is "no".
template <typename T>
class [[nodiscard]] Lookup {
 public:
  // Implicit, so that a function can return a value, std::nullopt, or an error as PF_TRY does.
  Lookup(T value) : state_(std::optional<T>(std::move(value))) {}
  Lookup(std::nullopt_t) : state_(std::optional<T>()) {}
  Lookup(std::unexpected<Error> doubt) : state_(std::move(doubt)) {}

  bool is_found() const { return state_ && state_->has_value(); }
  bool is_absent() const { return state_ && !state_->has_value(); }
  bool is_unknown() const { return !state_; }

  // These need is_found().
  const T& operator*() const { return **state_; }
  const T* operator->() const { return &**state_; }
  // This needs is_unknown().
  const Error& doubt() const { return state_.error(); }

  // For PF_TRY, in a caller that fails if the look has.
  const Result<std::optional<T>>& known() const { return state_; }

 private:
  Result<std::optional<T>> state_;
};

}  // namespace pageferry
