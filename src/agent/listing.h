#pragma once

#include "agent/door.h"
#include "agent/evidence/stores.h"

namespace pageferry {

// What operators are shown of this host's migrations, from the ledgers, the history and the notes
// of what was shown before. Any thread may use it.
class Listing {
 public:
  Listing(Host& host, Roster& roster, const Door& door, Attendance& attendance, Stores& stores)
      : host_(host), roster_(roster), door_(door), attendance_(attendance), stores_(stores) {}

  // As those of Control.
  std::vector<v1::Migration> migrations();
  Result<v1::Migration> status(std::string_view id_or_vm);

  // Here one that a reboot has cut short is still open.
  std::vector<v1::Migration> migrations_on_record();
  bool is_from_before_reboot(const v1::Migration& known);

  // Fails if the VM has stayed after `last`, and has gone since.
  Result<> check_is_still_here(const v1::Migration& last);
  // Has the history note the VMs that were left paused, and have been resumed by hand.
  void catch_up_with_resumes();

 private:
  Host& host_;
  Roster& roster_;
  const Door& door_;
  Attendance& attendance_;
  Stores& stores_;
};

}  // namespace pageferry
