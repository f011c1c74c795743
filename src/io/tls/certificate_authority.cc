#include "io/tls/certificate_authority.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"

namespace walbd::tls {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kAuthorityValidity(30 * 365);
constexpr std::chrono::days kBackdating(1);
constexpr size_t kMaxHostNameSize = 253;

void AddSubjectField(X509& certificate, int field, std::string_view text) {
  // V_ASN1_UTF8STRING stores the bytes as they are, without X.520's limit of 64 characters.
  WALBD_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field,
                                         V_ASN1_UTF8STRING,
                                         reinterpret_cast<const unsigned char*>(text.data()),
                                         static_cast<int>(text.size()), -1, 0) == 1);
}

// `value` has the syntax of x509v3_config(5).
void AddExtension(X509& certificate, X509& issuer, int type, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, type, value.c_str()));
  WALBD_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

CertificatePointer CreateUnsignedCertificate(EVP_PKEY& key) {
  CertificatePointer certificate(X509_new());
  WALBD_CHECK(certificate && X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
              X509_set_pubkey(certificate.get(), &key) == 1);
  AddExtension(*certificate, *certificate, NID_subject_key_identifier, "hash");
  return certificate;
}

void SignCertificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key,
                     std::chrono::days validity) {
  uint64_t serial_number = 0;
  WALBD_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1);
  WALBD_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(&certificate), serial_number) == 1);
  WALBD_CHECK(X509_time_adj_ex(X509_getm_notBefore(&certificate),
                               -static_cast<int>(kBackdating.count()), 0, nullptr) != nullptr);
  WALBD_CHECK(X509_time_adj_ex(X509_getm_notAfter(&certificate), static_cast<int>(validity.count()),
                               0, nullptr) != nullptr);
  WALBD_CHECK(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  WALBD_CHECK(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
}

bool IsIpAddress(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace

Status ValidateHost(const std::string& host) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view(".-_").contains(character);
  };
  if (IsIpAddress(host) ||
      (!host.empty() && host.size() <= kMaxHostNameSize && std::ranges::all_of(host, is_allowed))) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is neither an IP address nor a DNS name",
                   host);
}

KeyPointer GenerateKey() {
  KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  WALBD_CHECK(key != nullptr);
  return key;
}

std::vector<std::string> ListHosts(const X509& certificate) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    std::array<char, INET6_ADDRSTRLEN> text{};
    if (type == GEN_DNS) {
      hosts.emplace_back(reinterpret_cast<const char*>(value->data), value->length);
    } else if (type == GEN_IPADD &&
               (value->length == sizeof(in_addr) || value->length == sizeof(in6_addr))) {
      const int family = value->length == sizeof(in_addr) ? AF_INET : AF_INET6;
      hosts.emplace_back(::inet_ntop(family, value->data, text.data(), text.size()));
    }
  }
  return hosts;
}

std::chrono::days GetValidity(const X509& certificate) {
  return GetLifetime(certificate) - kBackdating;
}

CertificateAuthority CertificateAuthority::Generate(const std::string& name) {
  KeyPointer key = GenerateKey();
  CertificatePointer certificate = CreateUnsignedCertificate(*key);
  AddSubjectField(*certificate, NID_commonName, name);
  AddExtension(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(*certificate, *certificate, NID_key_usage, "critical,keyCertSign");
  SignCertificate(*certificate, *certificate, *key, kAuthorityValidity);
  return {std::move(certificate), std::move(key)};
}

Result<CertificateAuthority> CertificateAuthority::Load(const fs::path& certificate_path,
                                                        const fs::path& key_path) {
  Result<CertificatePointer> certificate = ReadCertificate(certificate_path);
  if (!certificate) return std::unexpected(certificate.error());
  Result<KeyPointer> key = ReadPrivateKey(key_path);
  if (!key) return std::unexpected(key.error());
  if (X509_check_private_key(certificate->get(), key->get()) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is not the key of '{}': {}",
                     key_path.string(), certificate_path.string(), TakeOpenSslError());
  }
  return CertificateAuthority(std::move(*certificate), std::move(*key));
}

Result<CertificatePointer> CertificateAuthority::Issue(const Subject& subject, EVP_PKEY& key,
                                                       std::chrono::days validity) const {
  CertificatePointer certificate = CreateUnsignedCertificate(key);
  AddSubjectField(*certificate, NID_organizationalUnitName, subject.name);
  const PeerIdentity identity{
      .role = subject.role,
      .name = subject.name,
      .is_confined =
          subject.role == Role::kGateway && subject.gateway_trust == GatewayTrust::kConfined,
      .key_id = subject.gateway_trust == GatewayTrust::kLegacy ? 0 : ComputeKeyId(*certificate)};
  AddSubjectField(*certificate, NID_commonName, GetCommonName(identity));
  const auto add_extension = [&](int type, const std::string& value) {
    AddExtension(*certificate, *certificate_, type, value);
  };
  constexpr RoleSet kServerRoles = {Role::kNode, Role::kGateway, Role::kEtcd, Role::kController};
  add_extension(NID_authority_key_identifier, "keyid");
  add_extension(NID_basic_constraints, "critical,CA:FALSE");
  add_extension(NID_key_usage, "critical,digitalSignature");
  add_extension(NID_ext_key_usage,
                kServerRoles.Contains(subject.role) ? "clientAuth,serverAuth" : "clientAuth");
  std::string alternative_names;
  std::vector<std::string> hosts = subject.hosts;
  // A controller's API listens on loopback by default.
  if (subject.role == Role::kController) hosts.insert(hosts.end(), {"127.0.0.1", "localhost"});
  for (const std::string& host : hosts) {
    if (Status valid = ValidateHost(host); !valid) return std::unexpected(valid.error());
    if (!alternative_names.empty()) alternative_names += ",";
    alternative_names += (IsIpAddress(host) ? "IP:" : "DNS:") + host;
  }
  if (!alternative_names.empty()) add_extension(NID_subject_alt_name, alternative_names);
  return Sign(std::move(certificate), validity);
}

Result<CertificatePointer> CertificateAuthority::Renew(X509& previous,
                                                       std::chrono::days validity) const {
  if (X509_verify(&previous, key_.get()) != 1) {
    ERR_clear_error();
    return MakeError(ErrorCode::kInvalidArgument, "another CA signed the certificate");
  }
  // The certificate of a controller before release 0.4 cannot serve the API.
  if (const std::optional<PeerIdentity> identity = GetIdentity(previous);
      identity && identity->role == Role::kController && ListHosts(previous).empty()) {
    return Issue({Role::kController, identity->name}, *X509_get0_pubkey(&previous), validity);
  }
  return Sign(CertificatePointer(X509_dup(&previous)), validity);
}

Result<CertificatePointer> CertificateAuthority::Sign(CertificatePointer certificate,
                                                      std::chrono::days validity) const {
  const auto remaining = std::chrono::floor<std::chrono::days>(GetExpiryTime(*certificate_) -
                                                               std::chrono::system_clock::now());
  if (validity > remaining) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a validity of {} days exceeds the {} days that remain for the CA",
                     validity.count(), remaining.count());
  }
  SignCertificate(*certificate, *certificate_, *key_, validity);
  return certificate;
}

}  // namespace walbd::tls
