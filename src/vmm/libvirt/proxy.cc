// The thread in a domain's QEMU that serves libvirt's monitor. As a process of its own it would be
// outside QEMU's sandbox, and libvirt would take its death for the domain's.

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <thread>

#include "os/descriptor.h"
#include "vmm/libvirt/agents_address.h"
#include "vmm/libvirt/dialogue.h"
#include "vmm/libvirt/discard_hook.h"
#include "vmm/libvirt/key_folder.h"
#include "vmm/libvirt/launch.h"
#include "vmm/libvirt/line_socket.h"
#include "vmm/libvirt/managed_vm.h"
#include "vmm/libvirt/migration_port.h"
#include "vmm/qemu/launch/teller.h"

namespace pageferry::libvirt {
namespace {

constexpr Duration kRestAfterFailure = 100ms;
// As packaging/libvirt/await-domain writes it.
constexpr std::string_view kPlaceholder = "pageferry brings this domain\n";

// Gives the dialogue its sockets, and its VM.
class Proxy final : private Domain {
 public:
  explicit Proxy(const Orders& orders)
      : listener_(orders.domain.listener),
        qemu_socket_(orders.libvirt_monitor),
        has_shared_memory_(!orders.shared_backends.empty()),
        teller_(orders.domain.name),
        vm_(orders.domain, Fd(orders.adapter_monitor)),
        dialogue_(*this, orders.domain.incoming) {
    vm_.tell_through(teller_);
    for (const std::string& id : orders.shared_backends) discard_as_private(id, true);
  }

  // Returns when QEMU has closed its monitor.
  void run();
  // As QEMU exits. libvirt takes it for a crash unless it gets the last events.
  void drain();

 private:
  bool take_turn();
  void serve_libvirt(bool may_accept);
  void follow_port();
  KeyFolder& key_for(KeyUse use) { return use == KeyUse::kDisks ? disks_key_ : stream_key_; }

  Instant now() override { return pageferry::now(); }
  void log(std::string_view text) override { qemu::say(text); }
  void send_to_libvirt(std::string_view line) override {
    if (libvirt_) libvirt_->send(line);
  }
  void pass_to_qemu(std::string_view line) override { qemu_.send(line, std::move(commands_fd_)); }
  void send_to_qemu(std::string_view line) override { qemu_.send(line); }

  void tell(const std::function<void(vmm::Facts&)>& change) override { teller_.tell(change); }
  Result<> steer(const pageferry_orders& orders) override { return vm_.steer(orders); }
  void await_settings() override { vm_.await_settings(); }
  std::optional<std::string> keep_connection() override;
  std::string resolve(const std::string& address) override { return address_of_agent(address); }
  Result<> ask_for_key(KeyUse use, const std::optional<std::string>& destination) override {
    return key_for(use).ask(use, destination);
  }
  void confirm_key(KeyUse use, const Result<Key>& taken) override { key_for(use).confirm(taken); }
  void drop_key(KeyUse use) override { key_for(use).drop(); }
  Result<> check_definition() override { return vm_.check_definition(); }
  bool has_shared_private_memory() override { return has_shared_memory_; }
  void note_backend(const std::string& id, bool is_shared_by_us) override {
    discard_as_private(id, is_shared_by_us);
  }
  std::vector<BackendFile> backends_on_tmpfs() override { return find_backends_on_tmpfs(); }
  bool has_vhost_user() override { return vm_.has_vhost_user(); }
  Result<> check_hazards() override { return vm_.check_hazards(); }
  bool review() override { return vm_.review(); }
  bool may_fall_back_in_the_clear() override { return ::access(kPermissionFile, F_OK) == 0; }
  bool may_send_unsupported_in_the_clear() override {
    return ::access(kUnsupportedPermissionFile, F_OK) == 0;
  }
  Result<uint64_t> prepare_to_leave(bool needs_no_log) override {
    return vm_.prepare_to_leave(needs_no_log);
  }
  bool forbid_pause() override { return vm_.forbid_pause(); }
  void leave_running_to_libvirt() override { vm_.leave_running_to_libvirt(); }
  void expect_any_state() override { vm_.expect_any_state(); }
  bool is_placeholder(const std::string& uri) override;
  Result<> listen(const std::string& address) override;
  Result<> await_vm() override;
  void prepare_to_load() override { vm_.prepare_to_load(); }
  void allow_taking() override { vm_.allow_taking(); }
  void restore_settings() override { vm_.restore_settings(); }
  Result<> take_disks() override { return vm_.take_disks(); }
  void give_stream_to_qemu(std::string_view line) override;
  void keep_listener() override;
  Result<> give_listener_to_qemu(uint16_t qemus_port) override;
  void adopt_vm() override { vm_.adopt_vm(); }
  Result<> take_for_restore() override { return vm_.take_for_restore(); }
  bool follow_memory() override { return vm_.follow_memory(); }
  void finish() override;

  const Fd listener_;
  const int qemu_socket_;
  const bool has_shared_memory_;
  LineSocket qemu_{Fd(qemu_socket_)};
  std::optional<LineSocket> libvirt_;
  bool is_called_ = false;  // libvirt waits at the listener.
  Fd commands_fd_;          // What came with libvirt's present command.
  std::optional<MigrationPort> port_;
  std::optional<MigrationPort> kept_port_;
  Fd connection_;  // libvirt's, to the other QEMU.
  KeyFolder disks_key_;
  KeyFolder stream_key_;
  qemu::Teller teller_;
  ManagedVm vm_;
  Dialogue dialogue_;
  std::promise<void> ended_;
};

void Proxy::run() {
  teller_.begin();
  for (;;) {
    Result<bool> goes_on = qemu::catching([&]() -> Result<bool> { return take_turn(); });
    if (goes_on && !*goes_on) break;
    if (goes_on) continue;
    // The domain runs on, and libvirt still needs its monitor.
    qemu::say(goes_on.error().message);
    std::this_thread::sleep_for(kRestAfterFailure);
  }
  dialogue_.handle_exit();
  if (libvirt_) libvirt_->flush();
  ended_.set_value();
}

// Returns false when QEMU has closed its monitor.
bool Proxy::take_turn() {
  ManagedVm::News news = vm_.take_news();
  while (std::optional<LineSocket::Line> line = qemu_.receive()) {
    dialogue_.handle_qemu_line(line->text);
  }
  if (qemu_.is_closed()) return false;
  if (news.saved) dialogue_.handle_saved();
  if (news.resumed) dialogue_.handle_resumed();
  if (news.review) dialogue_.handle_review(*news.review);
  for (const Progress& progress : news.progress) dialogue_.handle_progress(progress);
  serve_libvirt(!libvirt_ && dialogue_.is_ready() && std::exchange(is_called_, false));
  Instant deadline = dialogue_.handle_time();

  bool is_ready = dialogue_.is_ready();
  pollfd fds[] = {libvirt_ ? libvirt_->poll_request(is_ready) : pollfd{-1},
                  port_ ? port_->poll_request() : pollfd{-1},
                  qemu_.poll_request(true),
                  vm_.poll_request(),
                  {is_called_ ? -1 : listener_.get(), POLLIN},
                  disks_key_.poll_request(),
                  stream_key_.poll_request()};
  wait_for(fds, is_called_ && is_ready && !libvirt_ ? now() : deadline);
  if (fds[4].revents != 0) {
    is_called_ = true;
    dialogue_.handle_hang_up();
  }
  qemu_.flush();
  if (fds[1].revents != 0) follow_port();
  for (auto [use, ready] : {std::pair(KeyUse::kDisks, fds[5]), {KeyUse::kStream, fds[6]}}) {
    if (auto key = ready.revents != 0 ? key_for(use).advance() : std::nullopt)
      dialogue_.handle_key(use, *key);
  }
  return true;
}

// libvirt makes no connection for a parallel move, so any is QEMU's.
void Proxy::follow_port() {
  if (!dialogue_.is_parallel() && !(connection_ = port_->advance())) return;
  dialogue_.handle_stream();
  port_.reset();
}

void Proxy::serve_libvirt(bool may_accept) {
  if (Fd socket(may_accept ? ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1);
      socket) {
    libvirt_.emplace(std::move(socket));
    dialogue_.handle_connection();
  }
  if (!libvirt_) return;
  libvirt_->flush();
  while (dialogue_.is_ready()) {
    std::optional<LineSocket::Line> line = libvirt_->receive();
    if (!line) break;
    commands_fd_ = std::move(line->fd);
    dialogue_.handle_libvirt_line(std::move(line->text));
  }
  if (libvirt_->is_closed()) libvirt_.reset();
}

void Proxy::drain() {
  ::shutdown(qemu_socket_, SHUT_RD);
  ended_.get_future().wait_for(1s);
}

std::optional<std::string> Proxy::keep_connection() {
  std::optional<std::string> address = peer_address(commands_fd_);
  connection_ = address ? duplicate(commands_fd_.get()).value_or(Fd()) : Fd();
  return address;
}

// QEMU has inherited the image, which libvirt has read as far as the stream.
bool Proxy::is_placeholder(const std::string& uri) {
  int image = -1;
  if (uri.starts_with("fd:")) std::from_chars(uri.data() + 3, uri.data() + uri.size(), image);
  std::array<char, kPlaceholder.size()> start{};
  return image >= 0 &&
         ::pread(image, start.data(), start.size(), ::lseek(image, 0, SEEK_CUR)) ==
             std::ssize(start) &&
         std::ranges::equal(start, kPlaceholder);
}

Result<> Proxy::listen(const std::string& address) {
  port_ = PF_TRY(MigrationPort::listen(address));
  return {};
}

Result<> Proxy::await_vm() {
  Result<> waiting = vm_.await_vm();
  if (!waiting) vm_.finish();
  return waiting;
}

void Proxy::give_stream_to_qemu(std::string_view line) {
  vm_.stop_waiting();
  qemu_.send(line, std::move(connection_));
}

void Proxy::keep_listener() {
  vm_.stop_waiting();
  kept_port_ = std::exchange(port_, {});
}

Result<> Proxy::give_listener_to_qemu(uint16_t qemus_port) {
  std::optional<MigrationPort> port = std::exchange(kept_port_, {});
  return port ? port->replace_listener(qemus_port) : Result<>();
}

void Proxy::finish() {
  port_.reset();
  connection_ = Fd();
  vm_.finish();
}

Proxy* running = nullptr;  // atexit() gives a function no context.

[[gnu::constructor]] void start() {
  std::optional<Orders> orders = take_orders();
  if (!orders) return;
  grow_descriptor_table();       // QEMU opens descriptors as it resumes a VM.
  running = new Proxy(*orders);  // QEMU may call into it until the very end.
  if (Result<> started = qemu::start_thread("pf-proxy", [] { running->run(); }); !started) {
    qemu::say(started.error().message);
    ::_exit(EXIT_FAILURE);  // There is no VM yet.
  }
  std::atexit([] { running->drain(); });
}

}  // namespace
}  // namespace pageferry::libvirt
