#include "cli/adopt/edits.h"

#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <vector>

namespace pageferry::cli {
namespace {

using enum Error::Kind;
constexpr size_t kNone = std::string_view::npos;

// Later releases have to undo what this one has written, so these never change.
constexpr std::string_view kEndsOurLine = " # added by pageferry adopt";
constexpr std::string_view kNamesOurItem = "# pageferry adopt has added to the next list: ";
constexpr std::string_view kHidesTheirLine = "# replaced by pageferry adopt: ";

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kBlanks = " \t\r\n";
constexpr std::string_view kDevice = R"("/dev/userfaultfd")";
constexpr std::string_view kDefaultDevices =
    R"("/dev/null", "/dev/full", "/dev/zero", "/dev/random", "/dev/urandom", "/dev/ptmx", )"
    R"("/dev/kvm")";

std::string_view newline_of(std::string_view text) { return text.contains("\r\n") ? "\r\n" : "\n"; }

size_t first_line(std::string_view text) {
  return text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
}

size_t line_around(std::string_view text, size_t at) {
  size_t newline = text.substr(0, at).rfind('\n');
  return newline == kNone ? first_line(text) : newline + 1;
}

size_t line_after(std::string_view text, size_t at) {
  return std::min(text.find('\n', at), text.size() - 1) + 1;
}

// A file that ends without a newline still does afterwards.
std::string with_line(std::string_view text, size_t at, std::string_view line) {
  bool continues_a_line = at > first_line(text) && text[at - 1] != '\n';
  return std::string(text).insert(
      at, continues_a_line ? fmt::format("{}{}{}", newline_of(text), line, kEndsOurLine)
                           : fmt::format("{}{}{}", line, kEndsOurLine, newline_of(text)));
}

std::string our_devices() {
  return fmt::format("cgroup_device_acl = [{}, {}]", kDefaultDevices, kDevice);
}

// Whether a line that we have added holds nothing else. An operator who needs another device or
// user has to put it into our list, since there can be only one.
bool is_ours_alone(std::string_view setting) {
  if (setting.starts_with("local.")) setting.remove_prefix(setting.find('.') + 1);
  if (setting.starts_with("vmm_users = [")) return setting.ends_with(']') && !setting.contains(',');
  bool is_in_a_list = setting.find_first_of("[]") != kNone || !setting.contains('=');
  return !is_in_a_list || setting == our_devices();
}

// libvirt allows no comment inside a list, so the mark goes above it.
std::string with_item(std::string_view text, size_t bracket, std::string_view item) {
  return std::string(text)
      .insert(bracket + 1, fmt::format("{}, ", item))
      .insert(line_around(text, bracket),
              fmt::format("{}{}{}", kNamesOurItem, item, newline_of(text)));
}

// Where the value of each setting is in a file of libvirt's. The first of one name counts.
Result<std::map<std::string_view, std::string_view>> settings_of(std::string_view text) {
  std::map<std::string_view, std::string_view> settings;
  for (size_t at = 0; (at = text.find_first_not_of(kBlanks, at)) != kNone;) {
    if (text[at] == '#') {
      at = line_after(text, at);
      continue;
    }
    size_t begin = at;
    auto mistake = [&] {
      return fail(kInvalid, "line {} is no setting that libvirt could read",
                  std::ranges::count(text.substr(0, begin), '\n') + 1);
    };
    std::string_view name = text.substr(at, text.find_first_of(" \t\r\n=", at) - at);
    at = text.find_first_not_of(kBlanks, at + name.size());
    if (at == kNone || text[at] != '=') return mistake();
    size_t value = text.find_first_not_of(" \t", at + 1);
    if (value == kNone) return mistake();
    std::string_view ends = text[value] == '[' ? "]" : " \t\r\n#;";
    for (at = value; at < text.size() && !ends.contains(text[at]); ++at) {
      if (text[at] != '"' && text[at] != '\'') continue;
      at = text.find(text[at], at + 1);
      if (at == kNone) return mistake();
    }
    if (at == text.size() && text[value] == '[') return mistake();
    settings.emplace(name, text.substr(value, at - value));
    at = text.find_first_not_of("] \t;", at);
  }
  return settings;
}

Result<toml::table> parse_toml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail(kInvalid, "line {}: {}", error.source().begin.line, error.description());
  }
}

size_t line_of(std::string_view text, const toml::node& node) {
  size_t at = first_line(text);
  for (size_t line = 1; line < node.source().begin.line; ++line) at = line_after(text, at);
  return at;
}

// Tries each place where the setting could go, and takes the one that changes nothing else.
template <typename Value>
Result<std::string> with_setting(std::string_view text, const std::string& table,
                                 const std::string& key, const Value& value,
                                 std::string_view written) {
  toml::table wanted = PF_TRY(parse_toml(text));
  std::string base(text);
  if (const toml::node* old = wanted[table][key].node())
    base.insert(line_of(text, *old), kHidesTheirLine);
  std::vector<std::string> attempts;
  if (const toml::node* header = wanted.get(table)) {
    attempts.push_back(with_line(base, line_after(base, line_of(base, *header)),
                                 fmt::format("{} = {}", key, written)));
  }
  attempts.push_back(
      with_line(base, first_line(base), fmt::format("{}.{} = {}", table, key, written)));

  wanted.insert(table, toml::table());
  if (toml::table* section = wanted[table].as_table()) section->insert_or_assign(key, value);
  for (const std::string& attempt : attempts) {
    if (Result<toml::table> got = parse_toml(attempt); got && *got == wanted) return attempt;
  }
  return fail(kInvalid, "there is no place for a line in its table. Set {}.{} = {} yourself", table,
              key, written);
}

}  // namespace

std::string without_edits(std::string_view text) {
  std::string rest(text);
  for (size_t at = first_line(rest); at < rest.size();) {
    size_t next = line_after(rest, at);
    std::string line = rest.substr(at, next - at);
    line.erase(line.find_last_not_of(kBlanks) + 1);
    if (line.ends_with(kEndsOurLine)) {
      line.resize(line.size() - kEndsOurLine.size());
      if (!is_ours_alone(line)) {
        rest.erase(at + line.size(), kEndsOurLine.size());
        continue;
      }
      size_t newline = rest[next - 1] == '\n' || at == 0 ? 0 : newline_of(rest).size();
      rest.erase(at - newline, next - at + newline);
    } else if (line.starts_with(kNamesOurItem)) {
      std::string item = fmt::format("[{}, ", line.substr(kNamesOurItem.size()));
      // If the operator has rewritten the list, it is theirs.
      if (size_t found = rest.find(item, next); found < line_after(rest, next))
        rest.erase(found + 1, item.size() - 1);
      rest.erase(at, next - at);
    } else if (line.starts_with(kHidesTheirLine)) {
      rest.erase(at, kHidesTheirLine.size());
    } else {
      at = next;
    }
  }
  return rest;
}

Result<QemuConf> read_qemu_conf(std::string_view text) {
  auto settings = PF_TRY(settings_of(text));
  QemuConf conf;
  if (std::string_view user = settings["user"]; !user.empty()) {
    conf.user = user;
    std::erase_if(conf.user, [](char c) { return c == '"' || c == '\'' || c == '+'; });
  }
  for (const char* key : {"default_tls_x509_cert_dir", "migrate_tls_x509_cert_dir"}) {
    if (std::string_view quoted = settings[key]; quoted.size() > 2)
      conf.migration_certificates = quoted.substr(1, quoted.size() - 2);
  }
  std::string devices(settings["cgroup_device_acl"]);
  std::ranges::replace(devices, '\'', '"');
  conf.allows_userfaultfd = devices.contains(kDevice);
  return conf;
}

Result<std::string> with_userfaultfd(std::string_view qemu_conf) {
  if (PF_TRY(read_qemu_conf(qemu_conf)).allows_userfaultfd) return std::string(qemu_conf);
  std::string_view devices = PF_TRY(settings_of(qemu_conf))["cgroup_device_acl"];
  if (devices.empty()) return with_line(qemu_conf, qemu_conf.size(), our_devices());
  if (!devices.starts_with('[')) return fail(kInvalid, "cgroup_device_acl is not a list");
  return with_item(qemu_conf, devices.data() - qemu_conf.data(), kDevice);
}

Result<std::string> with_vmm_user(std::string_view agent_toml, const std::string& user) {
  toml::table wanted = PF_TRY(parse_toml(agent_toml));
  std::string item = fmt::format("\"{}\"", user);
  toml::array* users = wanted["local"]["vmm_users"].as_array();
  if (users == nullptr) {
    return with_setting(agent_toml, "local", "vmm_users", toml::array(user),
                        fmt::format("[{}]", item));
  }
  size_t line = line_of(agent_toml, *users);
  users->insert(users->begin(), user);
  // An inline table may have other lists on that line.
  for (size_t at = line; (at = agent_toml.find('[', at)) < line_after(agent_toml, line); ++at) {
    std::string attempt = with_item(agent_toml, at, item);
    if (Result<toml::table> got = parse_toml(attempt); got && *got == wanted) return attempt;
  }
  return fail(kInvalid, "add {} to local.vmm_users yourself", item);
}

Result<std::string> with_cpus(std::string_view agent_toml, const std::string& cpus) {
  return with_setting(agent_toml, "threads", "cpus", cpus, fmt::format("\"{}\"", cpus));
}

}  // namespace pageferry::cli
