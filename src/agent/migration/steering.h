#pragma once

#include "core/migration/summary.h"
#include "core/terms.h"
#include "pageferry/v1/agent.pb.h"
#include "vmm/protocol.h"

// Translates between the core and a VMM whose manager, such as libvirt, orders its migrations.
namespace pageferry {

Terms terms_of(const vmm::Steer& orders);
v1::Migration::PostcopyOrder postcopy_order_of(const vmm::Steer& orders);

// The nearest cap that the link can keep to, or none if it is more than any link carries.
std::optional<Rate> max_rate_of(const vmm::Steer& orders);

vmm::Progress progress_of(const Summary& summary, const v1::Migration& status);

}  // namespace pageferry
