#include "link/proxy/dial.h"

#include <utility>

namespace pageferry::link {

Dial::Dial(const sockaddr_in& target, std::weak_ptr<Dial> earlier)
    : target_(target), earlier_(std::move(earlier)) {}

Result<Fd> Dial::take_socket() {
  connect();
  return std::move(socket_);
}

void Dial::connect() {
  std::call_once(connected_, [this] {
    if (std::shared_ptr<Dial> earlier = earlier_.lock()) earlier->connect();
    socket_ = connect_to(target_);
  });
}

}  // namespace pageferry::link
