#include "net/certs.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <unistd.h>

#include <algorithm>

#include "base/limits.h"
#include "net/openssl.h"
#include "os/fd.h"

namespace pageferry {
namespace {

using openssl::Owned;
using std::filesystem::path;
constexpr auto kInvalid = Error::Kind::kInvalid;
constexpr std::string_view kReservedDomain = "pageferry.invalid";

struct Identity {
  Owned<X509> certificate;
  Owned<EVP_PKEY> key;
};

struct Extension {
  int id;
  std::string value;  // In the syntax of x509v3_config(5).
};

std::unexpected<Error> fail_to_make() {
  return fail("making a certificate: {}", openssl::take_error());
}

// Makes a key, and a certificate for it that is yet to be signed.
Result<Identity> make_identity(const std::string& common_name, std::chrono::days lifetime) {
  constexpr int kSerialBits = 127;
  Identity identity{Owned<X509>(X509_new()), Owned<EVP_PKEY>(EVP_EC_gen("P-256"))};
  X509* certificate = identity.certificate.get();
  Owned<BIGNUM> serial(BN_new());
  std::string subject = common_name.substr(0, ub_common_name);
  bool made =
      certificate && identity.key && serial && X509_set_version(certificate, X509_VERSION_3) &&
      BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
      // It is valid from yesterday, for hosts whose clocks are behind.
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), lifetime.count(), 0, nullptr) &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                                 reinterpret_cast<const uint8_t*>(subject.c_str()), -1, -1, 0) &&
      X509_set_pubkey(certificate, identity.key.get());
  if (!made) return fail_to_make();
  return identity;
}

Result<> sign(X509* certificate, const Identity& issuer, std::vector<Extension> extensions) {
  extensions.push_back({NID_subject_key_identifier, "hash"});
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!extension || !X509_add_ext(certificate, extension.get(), -1)) return fail_to_make();
  }
  if (!X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) ||
      !X509_sign(certificate, issuer.key.get(), EVP_sha256())) {
    return fail_to_make();
  }
  return {};
}

// Creates `file`, and lets `write` fill it. On failure it leaves no file of its own making.
template <typename Write>
Result<> create(const path& file, mode_t mode, Write write) {
  Fd fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!fd && errno == EEXIST) {
    return fail(Error::Kind::kRefused, "{} exists already; to replace it, remove it first",
                file.string());
  }
  if (!fd) return fail_errno("creating {}", file.string());
  Owned<BIO> bio(BIO_new_fd(fd.get(), BIO_NOCLOSE));
  if (bio && write(bio.get()) && ::fsync(fd.get()) == 0) return {};
  auto error = fail_errno("writing {}", file.string());
  ::unlink(file.c_str());
  return error;
}

// Writes both files or neither.
Result<> save(const Identity& identity, const path& dir, const std::string& name) {
  path key_file = dir / (name + ".key");
  PF_TRY(create(key_file, 0600, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  Result<> saved = create(dir / (name + ".crt"), 0644, [&](BIO* bio) {
    return PEM_write_bio_X509(bio, identity.certificate.get());
  });
  if (!saved) ::unlink(key_file.c_str());
  return saved;
}

Result<Identity> load_ca(const path& dir) {
  auto certificate = PF_TRY(openssl::read_certificate(dir / "ca.crt"));
  auto key = PF_TRY(openssl::read_key(dir / "ca.key"));
  if (!X509_check_private_key(certificate.get(), key.get())) {
    return fail(kInvalid, "ca.key does not match ca.crt in {} ({}); use the two made together",
                dir.string(), openssl::take_error());
  }
  return Identity{std::move(certificate), std::move(key)};
}

// The check also keeps a name from meaning more as a file's name, or in an extension's syntax.
Result<std::string> alternative_name(const std::string& name) {
  if (openssl::names_one_host(name) && name.size() <= kMaxHostBytes) {
    if (openssl::is_ip_address(name)) return "IP:" + name;
    auto fits = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '.' || c == '_'; };
    if (std::ranges::all_of(name, fits)) return "DNS:" + name;
  }
  return fail(kInvalid, "'{}' cannot name a host: give a DNS name or an IP address", name);
}

Result<> check_host_name(const std::string& name) {
  PF_TRY(alternative_name(name));
  if (is_host_name(name)) return {};
  return fail(kInvalid, "names in {} are kept for operators and planners", kReservedDomain);
}

Result<> issue(const path& dir, const std::string& stem, const std::string& name,
               const std::vector<std::string>& extra_names, std::chrono::days lifetime) {
  std::string names = PF_TRY(alternative_name(name));
  for (const std::string& extra : extra_names) {
    PF_TRY(check_host_name(extra));
    names += "," + PF_TRY(alternative_name(extra));
  }
  Identity ca = PF_TRY(load_ca(dir));
  Identity holder = PF_TRY(make_identity(name, lifetime));
  PF_TRY(sign(holder.certificate.get(), ca,
              {{NID_basic_constraints, "critical,CA:FALSE"},
               {NID_key_usage, "critical,digitalSignature"},
               {NID_ext_key_usage, "serverAuth,clientAuth"},
               {NID_authority_key_identifier, "keyid"},
               {NID_subject_alt_name, names}}));
  return save(holder, dir, stem);
}

Result<Owned<X509_CRL>> load_list(const path& file, const Identity& ca) {
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) return Owned<X509_CRL>(X509_CRL_new());
  auto list = PF_TRY(openssl::read_revocations(file));
  if (X509_CRL_verify(list.get(), ca.key.get()) == 1) return list;
  return fail(kInvalid, "{} is not of this CA ({})", file.string(), openssl::take_error());
}

// The list lasts as long as the CA does.
bool add_and_sign(X509_CRL* list, X509* certificate, const Identity& ca) {
  Owned<ASN1_TIME> now(X509_gmtime_adj(nullptr, 0));
  Owned<X509_REVOKED> entry(X509_REVOKED_new());
  return list != nullptr && now && entry &&
         X509_REVOKED_set_serialNumber(entry.get(), X509_get_serialNumber(certificate)) &&
         X509_REVOKED_set_revocationDate(entry.get(), now.get()) &&
         X509_CRL_add0_revoked(list, entry.release()) &&
         X509_CRL_set_version(list, X509_CRL_VERSION_2) &&
         X509_CRL_set_issuer_name(list, X509_get_subject_name(ca.certificate.get())) &&
         X509_CRL_set1_lastUpdate(list, now.get()) &&
         X509_CRL_set1_nextUpdate(list, X509_get0_notAfter(ca.certificate.get())) &&
         X509_CRL_sort(list) && X509_CRL_sign(list, ca.key.get(), EVP_sha256());
}

}  // namespace

Result<> make_ca(const path& dir) {
  std::error_code error;
  std::filesystem::create_directories(dir, error);
  if (error) return fail("making the folder {}: {}", dir.string(), error.message());

  Identity ca = PF_TRY(make_identity("pageferry CA", std::chrono::days(3650)));
  PF_TRY(sign(ca.certificate.get(), ca,
              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
               {NID_key_usage, "critical,keyCertSign,cRLSign"}}));
  return save(ca, dir, "ca");
}

Result<> make_host_certificate(const path& dir, const std::string& name,
                               const std::vector<std::string>& extra_names,
                               std::chrono::days lifetime) {
  PF_TRY(check_host_name(name));
  if (name == "ca") return fail(kInvalid, "'ca' names the CA's own files: choose another name");
  return issue(dir, name, name, extra_names, lifetime);
}

Result<> make_operator_certificate(const path& dir, const std::string& name) {
  return issue(dir, name + ".operator", operator_name(name), {}, std::chrono::days(90));
}

Result<> make_planner_certificate(const path& dir, const std::string& cell,
                                  const std::vector<std::string>& extra_names) {
  return issue(dir, cell + ".planner", planner_name(cell), extra_names, std::chrono::days(730));
}

Result<> revoke_certificate(const path& dir, const std::string& stem) {
  if (stem == "ca") return fail(kInvalid, "a CA cannot be revoked; take it out of tls.ca instead");
  Identity ca = PF_TRY(load_ca(dir));
  auto certificate = PF_TRY(openssl::read_certificate(dir / (stem + ".crt")));
  if (X509_verify(certificate.get(), ca.key.get()) != 1) {
    return fail(kInvalid, "{}.crt is not of this CA ({})", stem, openssl::take_error());
  }
  // The draft is made first, and so keeps a second run from dropping what this one adds.
  path file = dir / "ca.crl";
  path draft = dir / "ca.crl.new";
  Result<Owned<X509_CRL>> list;
  Result<> written = create(draft, 0644, [&](BIO* bio) {
    list = load_list(file, ca);
    return list && add_and_sign(list->get(), certificate.get(), ca) &&
           PEM_write_bio_X509_CRL(bio, list->get());
  });
  if (!list) return std::unexpected(list.error());
  PF_TRY(written);
  if (::rename(draft.c_str(), file.c_str()) != 0) return fail_errno("replacing {}", file.string());
  return {};
}

std::string operator_name(std::string_view name) {
  return fmt::format("{}.operator.{}", name, kReservedDomain);
}

std::string planner_name(std::string_view cell) {
  return fmt::format("{}.planner.{}", cell, kReservedDomain);
}

bool is_operator_name(std::string_view name) { return name.ends_with(operator_name("")); }

bool is_host_name(std::string_view name) {
  auto lower = [](unsigned char c) { return std::tolower(c); };
  return !name.empty() && std::ranges::search(name, kReservedDomain, {}, lower).empty();
}

}  // namespace pageferry
