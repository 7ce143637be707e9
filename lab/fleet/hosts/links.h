#pragma once

#include <list>
#include <string>

#include "base/units.h"

namespace pageferry::hosts {

class Host;

// The transfers between simulated hosts. Each gets an equal share of the busier of its two links,
// takes 1.5 times its wire time, and spends the last third of that in postcopy.
class Links {
 public:
  static constexpr Rate kRate = Rate::gbit(25);

  explicit Links(double speedup) : speedup_(speedup) {}

  void start(Host& from, Host& to, std::string vm, uint64_t bytes);
  void advance(Duration time);

 private:
  struct Transfer {
    Host* from = nullptr;
    Host* to = nullptr;
    std::string vm;
    double bytes = 0;
    double sent = 0;
    bool handed_over = false;
  };

  double speedup_;
  std::list<Transfer> transfers_;
};

}  // namespace pageferry::hosts
