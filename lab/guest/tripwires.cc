#include "guest/tripwires.h"

#include "guest/names.h"

namespace pageferry::guest {

Result<> Tripwires::set(std::string_view point_name, std::string_view text) {
  Point point = PF_TRY(parse_name<Point>(point_name, kPointNames));
  Action action{.fails = text == "fail", .holds = text == "hold"};
  if (!action.fails && !action.holds && text != "none") {
    Result<Duration> sleep = parse_duration(text);
    if (!sleep) {
      return fail(Error::Kind::kInvalid, "\"{}\" is not fail, hold, none or a time", text);
    }
    action.sleep = *sleep;
  }
  std::lock_guard lock(mutex_);
  actions_[std::to_underlying(point)] = action;
  return {};
}

Result<> Tripwires::pass(Point point) {
  const char* name = kPointNames[std::to_underlying(point)];
  std::unique_lock lock(mutex_);
  Action action = actions_[std::to_underlying(point)];
  if (action.holds) {
    holding_ = true;
    console_.send("held", {{"point", name}});
    changed_.wait(lock, [&] { return !holding_ || cut_; });
    action.fails = holding_ || !hold_succeeds_;
  } else if (action.sleep > 0s) {
    action.fails = changed_.wait_for(lock, action.sleep, [&] { return cut_; });
  }
  if (action.fails) return fail("failing at \"{}\", as told", name);
  return {};
}

Result<> Tripwires::release(bool succeed) {
  std::lock_guard lock(mutex_);
  if (!holding_) return fail(Error::Kind::kRefused, "no callback is held; wait for `held` first");
  holding_ = false;
  hold_succeeds_ = succeed;
  changed_.notify_all();
  return {};
}

void Tripwires::cut() {
  std::lock_guard lock(mutex_);
  cut_ = true;
  changed_.notify_all();
}

}  // namespace pageferry::guest
