#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

namespace pageferry {

// A listening unix socket that has one owner at a time, and that checks who is calling.
class UnixListener {
 public:
  // `type` is SOCK_STREAM or SOCK_SEQPACKET. Creates the directory, and replaces a socket that a
  // dead process left behind. It is refused while another listener holds "<path>.lock".
  // `inherited`, if there is one, was opened with the same path and type. It is used in place of a
  // new socket, unless its file has gone.
  static Result<UnixListener> open(const std::filesystem::path& path, int type,
                                   std::vector<uid_t> allowed, Fd inherited = {});
  // Fails if open() would for this path, once nobody else holds it. It changes nothing.
  static Result<> check(const std::filesystem::path& path);

  // Readable while a caller is waiting.
  int fd() const { return socket_.get(); }

  // Never blocks. Returns a non-blocking connection, or an empty Fd when nobody is waiting.
  // Only root, our own user and those on the list can connect. Any other who has got through, as on
  // a file system without ACLs, is hung up on, and the error is kRefused.
  //
  // After any other error fd() may stay readable, so wait a little before trying again.
  Result<Fd> accept() const;

 private:
  UnixListener(Fd lock, Fd socket, std::vector<uid_t> allowed)
      : lock_(std::move(lock)), socket_(std::move(socket)), allowed_(std::move(allowed)) {}

  Fd lock_;
  Fd socket_;
  std::vector<uid_t> allowed_;
};

// The user and the process that made a connection, as the kernel saw them then.
Result<ucred> caller_of(int connection);

}  // namespace pageferry
