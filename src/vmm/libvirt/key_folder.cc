#include "vmm/libvirt/key_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "vmm/key_socket.h"
#include "vmm/qemu/launch/teller.h"
#include "vmm/socket.h"

namespace pageferry::libvirt {
namespace {

using vmm::KeyMessage;
using enum KeyMessage::Kind;

// The group ffdhe2048 of RFC 7919. Without one, QEMU searches for a prime while it holds its lock.
constexpr std::string_view kGroup =
    "-----BEGIN DH PARAMETERS-----\n"
    "MIIBCAKCAQEA//////////+t+FRYortKmq/cViAnPTzx2LnFg84tNpWp4TZBFGQz\n"
    "+8yTnc4kmz75fS/jY2MMddj2gbICrsRhetPfHtXV/WVhJDP1H18GbtCFY2VVPe0a\n"
    "87VXE15/V8k1mE8McODmi3fipona8+/och3xWKE2rec1MKzKT0g6eXq8CrGCsyT7\n"
    "YdEIqUuyyOP7uWrat2DX9GgdT0Kj3jlN9K5W7edjcrsZCwenyO4KbXCeAvzhzffi\n"
    "7MA0BM0oNC9hkXL+nOmFg/+OTxIy7vKBg8P+OxtMb61zO7X8vC7CIAXFjvGDfRaD\n"
    "ssbzSibBsu/6iGtCOGEoXJf//////////wIBAg==\n"
    "-----END DH PARAMETERS-----\n";

Result<> write_secret(const std::string& path, std::string_view text) {
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || ::write(file.get(), text.data(), text.size()) != std::ssize(text))
    return fail_errno("writing {}", path);
  return {};
}

}  // namespace

Result<> KeyFolder::ask(KeyUse use, const std::optional<std::string>& destination) {
  drop();
  socket_ = PF_TRY(vmm::connect_to_agent(vmm::key_socket_beside(qemu::usual_vmm_socket())));
  PF_TRY(send(socket_, KeyMessage{.kind = destination ? kAsk : kAwait,
                                  .text = destination.value_or(""),
                                  .is_for_stream = use == KeyUse::kStream}));
  is_asking_ = true;
  return {};
}

std::optional<Result<Key>> KeyFolder::advance() {
  if (!is_asking_) return std::nullopt;  // It has been dropped since the poll.
  const Result<std::optional<KeyMessage>> received = vmm::receive_key_message(socket_);
  const std::optional<KeyMessage> message =
      received ? *received : KeyMessage{kError, received.error().message};
  if (!message) return std::nullopt;
  is_asking_ = false;
  if (message->kind != kKey) return fail("{}", message->text);
  Result<std::string> folder = store(message->text);
  if (folder) return Key{*folder, message->lacks_postcopy};
  confirm(std::unexpected(folder.error()));
  return std::unexpected(folder.error());
}

// libvirt makes the domain's own folder the home of its QEMU.
Result<std::string> KeyFolder::store(const std::string& key) {
  const char* home = std::getenv("HOME");
  if (home == nullptr) return fail("libvirt has given QEMU no HOME, where the key would be kept");
  std::string folder = fmt::format("{}/pageferry-key-XXXXXX", home);
  if (::mkdtemp(folder.data()) == nullptr) return fail_errno("making a folder in {}", home);
  folder_ = folder;
  PF_TRY(write_secret(folder + "/dh-params.pem", kGroup));
  PF_TRY(write_secret(folder + "/keys.psk", fmt::format("qemu:{}\n", key)));
  return folder;
}

void KeyFolder::confirm(const Result<Key>& taken) {
  std::ignore =
      send(socket_, taken ? KeyMessage{.kind = kReady, .lacks_postcopy = taken->lacks_postcopy}
                          : KeyMessage{kError, taken.error().message});
}

void KeyFolder::drop() {
  socket_ = Fd();
  is_asking_ = false;
  std::error_code error;
  if (!folder_.empty()) std::filesystem::remove_all(std::exchange(folder_, {}), error);
}

}  // namespace pageferry::libvirt
