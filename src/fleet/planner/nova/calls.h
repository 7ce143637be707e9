#pragma once

#include <functional>

#include "fleet/nova.h"
#include "fleet/planner/nova/api.h"

// Everything that we ask of Nova. journal/decisions/novas-api.md lists what these assume of it.
// Hosts go by Nova's names for them, and instances by their UUIDs. Texts come back printable.
namespace pageferry::fleet::nova {

Result<NovaServices> list_services(Api& api);
Result<NovaService> find_service(Api& api, const std::string& host);
Result<> set_disabled(Api& api, const NovaService& service, bool disabled);

// Also those that are soft-deleted.
Result<std::vector<NovaInstance>> list_instances(Api& api, const std::string& host);
// With as few calls as can be: it stops once it has as many as the cell expects, and does not find
// out who has locked one.
Result<std::vector<NovaInstance>> take_last_look(Api& api, const NovaLastLook& look);
// A tenant cannot undo this lock. Its reason marks it as ours. If somebody has locked the
// instance too, taking ours off changes only that reason.
Result<> set_locked(Api& api, const std::string& instance, bool locked);
// Those from or to that host that are not over, unless their instances have been deleted.
Result<std::vector<NovaMigration>> list_migrations(Api& api, const std::string& host);

// Fails while another instance of its anti-affinity group is moving. Nova's scheduler does not
// count that move, and may choose the same host. A later check then leaves this instance in ERROR.
Result<> check_group_at_rest(Api& api, const std::string& instance);
// Nova may have begun the move even if this fails.
Result<> start_move(Api& api, const std::string& instance);
// Returns nothing while Nova still has the instance on the host `from`, and has a task for it.
Result<std::optional<NovaEnding>> find_ending(Api& api, const std::string& instance,
                                              const std::string& from);
// Has Nova order the postcopy of the instance's running move, if its source passes `is_caller`.
Result<> force_complete(Api& api, const std::string& instance,
                        const std::function<bool(const std::string&)>& is_caller);

}  // namespace pageferry::fleet::nova
