#include "config/cluster_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <random>

#include "config/config.h"
#include "config/files.h"
#include "io/file_descriptor.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNbdClientFilePrefix = "client-";

std::string GetFilePrefix(Role role) {
  return role == Role::kNbdClient ? kNbdClientFilePrefix : "";
}

Status SyncFile(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid() || ::fsync(file.Get()) != 0) return MakeFileError("sync", path);
  return {};
}

Result<tls::CertificateAuthority> SaveAuthority(const fs::path& directory,
                                                tls::CertificateAuthority authority) {
  if (const Result<bool> created = CreatePrivateDirectory(directory); !created) {
    return std::unexpected(created.error());
  }
  const fs::path key_path = directory / kCaKeyFileName;
  const fs::path certificate_path = directory / kCaCertificateFileName;
  Status status = CreatePrivateFile(key_path, tls::FormatPem(authority.GetKey()));
  if (status) {
    status = CreatePrivateFile(certificate_path, tls::FormatPem(authority.GetCertificate()));
  }
  for (const fs::path& path : {key_path, certificate_path, directory}) {
    if (status) status = SyncFile(path);
  }
  if (!status) return std::unexpected(status.error());
  return authority;
}

Result<tls::CertificateAuthority> LoadAuthority(const fs::path& directory) {
  return tls::CertificateAuthority::Load(directory / kCaCertificateFileName,
                                         directory / kCaKeyFileName);
}

Status WriteCredentials(const tls::CertificateAuthority& authority, const tls::Subject& subject,
                        std::chrono::days validity, const fs::path& directory) {
  const tls::KeyPointer key = tls::GenerateKey();
  const Result<tls::CertificatePointer> certificate = authority.Issue(subject, *key, validity);
  if (!certificate) return std::unexpected(certificate.error());
  if (const Result<bool> created = CreatePrivateDirectory(directory); !created) {
    return std::unexpected(created.error());
  }
  const std::string prefix = GetFilePrefix(subject.role);
  Status status = CreatePrivateFile(directory / (prefix + kKeyFileName), tls::FormatPem(*key));
  if (status) {
    status = CreatePrivateFile(directory / (prefix + kCertificateFileName),
                               tls::FormatPem(**certificate));
  }
  const fs::path ca_path = directory / kCaCertificateFileName;
  if (!status || fs::exists(ca_path)) return status;
  return CreatePrivateFile(ca_path, tls::FormatPem(authority.GetCertificate()));
}

Status ReplacePrivateFile(const fs::path& path, std::string_view content) {
  const fs::path temporary_path = path.string() + ".new";
  ::unlink(temporary_path.c_str());
  Status status = CreatePrivateFile(temporary_path, content);
  // Root may renew the certificates of another user.
  if (struct stat previous{};
      status && (::stat(path.c_str(), &previous) != 0 ||
                 ::chown(temporary_path.c_str(), previous.st_uid, static_cast<gid_t>(-1)) != 0)) {
    status = MakeFileError("keep the owner of", path);
  }
  if (status) status = SyncFile(temporary_path);
  if (status && ::rename(temporary_path.c_str(), path.c_str()) != 0)
    return MakeFileError("replace", path);
  return status;
}

Status RenewCertificate(const tls::CertificateAuthority& authority, const fs::path& path,
                        std::optional<std::chrono::days> validity) {
  const Result<tls::CertificatePointer> previous = tls::ReadCertificate(path);
  if (!previous) return std::unexpected(previous.error());
  const Result<tls::CertificatePointer> renewed =
      authority.Renew(**previous, validity.value_or(tls::GetValidity(**previous)));
  if (renewed) return ReplacePrivateFile(path, tls::FormatPem(**renewed));
  return MakeError(renewed.error().code, "cannot renew '{}': {}", path.string(),
                   renewed.error().message);
}

}  // namespace

uint64_t GenerateClusterId() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

Result<bool> CreatePrivateDirectory(const fs::path& path) {
  const fs::path directory = fs::absolute(path.has_filename() ? path : path.parent_path());
  std::error_code ignored;  // mkdir reports the cause.
  fs::create_directories(directory.parent_path(), ignored);
  if (::mkdir(directory.c_str(), S_IRWXU) == 0) return true;
  if (errno == EEXIST && fs::is_directory(directory, ignored)) return false;
  return MakeFileError("create the directory", path);
}

Status CreatePrivateFile(const fs::path& path, std::string_view content) {
  const FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsValid()) return MakeFileError("create", path);
  errno = ENOSPC;  // The cause of a short write.
  if (::write(file.Get(), content.data(), content.size()) == std::ssize(content)) return {};
  Status failure = MakeFileError("write", path);
  ::unlink(path.c_str());
  return failure;
}

Result<fs::path> FindCertificate(const fs::path& directory) {
  for (const std::string prefix : {"", kNbdClientFilePrefix}) {
    std::error_code ignored;
    fs::path path = directory / (prefix + kCertificateFileName);
    if (fs::exists(path, ignored)) return path;
  }
  return MakeError(ErrorCode::kNotFound, "'{}' holds no certificate", directory.string());
}

std::vector<fs::path> ListCertificateDirectories(const fs::path& directory) {
  std::vector<fs::path> directories;
  if (FindCertificate(directory)) directories.push_back(directory);
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    if (FindCertificate(entry)) directories.push_back(entry);
  }
  return directories;
}

Result<Issuer> Issuer::Create(const fs::path& directory, uint64_t cluster_id,
                              const fs::path& replaced_directory) {
  // The old and the new CA are trusted together, so their names must differ.
  const std::string name =
      "walbd cluster " + FormatId(replaced_directory.empty() ? cluster_id : GenerateClusterId());
  AuthorityResult etcd_peers =
      replaced_directory.empty()
          ? AuthorityResult(tls::CertificateAuthority::Generate(name + " etcd peers"))
          : LoadAuthority(replaced_directory / kEtcdPeerDirectoryName);
  if (!etcd_peers) return std::unexpected(etcd_peers.error());
  AuthorityResult cluster = SaveAuthority(directory, tls::CertificateAuthority::Generate(name));
  if (!cluster) return std::unexpected(cluster.error());
  const fs::path layout_key_path = directory / kLayoutKeyFileName;
  Status status = CreatePrivateFile(layout_key_path, tls::GenerateSecretPem());
  if (status) status = SyncFile(layout_key_path);
  if (status) status = SyncFile(directory);
  if (!status) return std::unexpected(status.error());
  return Combine(directory, std::move(cluster),
                 SaveAuthority(directory / kEtcdPeerDirectoryName, std::move(*etcd_peers)));
}

Result<Issuer> Issuer::Load(const fs::path& directory) {
  return Combine(directory, LoadAuthority(directory),
                 LoadAuthority(directory / kEtcdPeerDirectoryName));
}

Result<Issuer> Issuer::Combine(const fs::path& directory, AuthorityResult cluster,
                               AuthorityResult etcd_peers) {
  if (!cluster) return std::unexpected(cluster.error());
  if (!etcd_peers) return std::unexpected(etcd_peers.error());
  return Issuer(directory, std::move(*cluster), std::move(*etcd_peers));
}

Status Issuer::CopyLayoutKey(const fs::path& directory) const {
  const Result<std::string> text = ReadTextFile(directory_ / kLayoutKeyFileName);
  if (!text) return std::unexpected(text.error());
  const fs::path path = directory / kLayoutKeyFileName;
  return fs::exists(path) ? Status() : CreatePrivateFile(path, *text);
}

Status Issuer::Issue(const tls::Subject& subject, std::chrono::days validity,
                     const fs::path& directory) const {
  Status status = WriteCredentials(cluster_, subject, validity, directory);
  if (status && kLayoutKeyRoles.Contains(subject.role)) return CopyLayoutKey(directory);
  if (!status || subject.role != Role::kEtcd) return status;
  return WriteCredentials(etcd_peers_, subject, validity, directory / kEtcdPeerDirectoryName);
}

Status Issuer::Reissue(const tls::Subject& subject, std::chrono::days validity,
                       const fs::path& directory) const {
  const fs::path staging_directory = directory / "reissued";
  std::error_code error;
  fs::remove_all(staging_directory, error);
  if (Status issued = Issue(subject, validity, staging_directory); !issued) return issued;
  const std::string prefix = GetFilePrefix(subject.role);
  for (const std::string& name : {prefix + kKeyFileName, prefix + kCertificateFileName}) {
    if (::rename((staging_directory / name).c_str(), (directory / name).c_str()) != 0) {
      return MakeFileError("replace", directory / name);
    }
  }
  fs::remove_all(staging_directory, error);
  return {};
}

Result<std::vector<fs::path>> Issuer::Renew(const fs::path& directory,
                                            std::optional<std::chrono::days> validity) const {
  std::vector<fs::path> paths;
  for (const auto& [authority, path] :
       {std::pair(&cluster_, FindCertificate(directory)),
        std::pair(&etcd_peers_, FindCertificate(directory / kEtcdPeerDirectoryName))}) {
    if (!path) continue;
    const Status renewed = RenewCertificate(*authority, *path, validity);
    if (!renewed) return std::unexpected(renewed.error());
    paths.push_back(*path);
  }
  return paths;
}

}  // namespace walbd
