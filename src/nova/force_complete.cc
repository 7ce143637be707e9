// nova-force-complete UUID asks Nova to force-complete that instance's live migration, which begins
// its postcopy. It runs as root, since the agent is not to see the credential.

#include <csignal>
#include <cstdlib>
#include <regex>

#include "nova/api.h"

namespace pageferry::nova {
namespace {

Result<> force_complete(const std::string& instance) {
  if (!std::regex_match(instance, std::regex("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")))
    return fail("usage: nova-force-complete UUID");
  const char* file = ::secure_getenv("PAGEFERRY_NOVA_CREDENTIAL");
  Api api = PF_TRY(Api::open(file != nullptr ? file : "/etc/pageferry/nova.json"));
  std::string path = fmt::format("/servers/{}/migrations", instance);
  const Json answer = PF_TRY(api.get(path));
  for (const Json& migration : member(answer, "migrations")) {
    const Json& id = member(migration, "id");
    if (text_in(migration, "status") != "running" || !id.is_number()) continue;
    PF_TRY(api.post(fmt::format("{}/{}/action", path, id.dump()), {{"force_complete", nullptr}}));
    return {};
  }
  return fail("Nova has no running migration of this instance");
}

}  // namespace
}  // namespace pageferry::nova

int main(int argc, char** argv) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  pageferry::Result<> done = pageferry::nova::force_complete(argc == 2 ? argv[1] : "");
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? EXIT_SUCCESS : EXIT_FAILURE;
}
