#include "config/certificate_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <vector>

#include "config/cluster_directory.h"
#include "config/files.h"
#include "io/file_descriptor.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

// Appending lets concurrent commands keep each other's entries.
Status AppendMissingEntries(const fs::path& directory, const CertificateList& list) {
  const Result<CertificateList> present = ReadCertificateFile(directory);
  if (!present) return std::unexpected(present.error());
  const std::string text = list.Subtract(*present).Format();
  if (text.empty()) return {};
  const fs::path path = directory / kCertificateListFileName;
  const FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsValid()) return MakeFileError("open", path);
  errno = ENOSPC;  // The cause of a short write.
  if (::write(file.Get(), text.data(), text.size()) == std::ssize(text)) return {};
  return MakeFileError("write", path);
}

Result<CertificateList> ScanDirectory(const fs::path& directory,
                                      std::vector<fs::path>& controller_directories) {
  Result<CertificateList> list = ReadCertificateFile(directory);
  if (!list) return list;
  for (const fs::path& subdirectory : ListCertificateDirectories(directory)) {
    const Result<PeerIdentity> identity = ReadIdentity(subdirectory);
    if (!identity) continue;
    if (identity->role == Role::kGateway) list->AddIssued(*identity);
    if (identity->role == Role::kController) controller_directories.push_back(subdirectory);
  }
  return list;
}

}  // namespace

Result<CertificateList> ReadCertificateFile(const fs::path& directory) {
  const Result<std::string> text = ReadTextFile(directory / kCertificateListFileName);
  // A last line without its newline is from an interrupted write.
  if (text) return CertificateList::Parse(text->substr(0, text->rfind('\n') + 1));
  if (text.error().code == ErrorCode::kNotFound) return CertificateList();
  return std::unexpected(text.error());
}

Result<PeerIdentity> ReadIdentity(const fs::path& directory) {
  const Result<fs::path> path = FindCertificate(directory);
  if (!path) return std::unexpected(path.error());
  const Result<tls::CertificatePointer> certificate = tls::ReadCertificate(*path);
  if (!certificate) return std::unexpected(certificate.error());
  if (std::optional<PeerIdentity> identity = tls::GetIdentity(**certificate)) return *identity;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a walbd certificate", path->string());
}

Result<CertificateList> ScanClusterDirectory(const fs::path& directory) {
  std::vector<fs::path> controller_directories;
  return ScanDirectory(directory, controller_directories);
}

Status UpdateCertificateFiles(const fs::path& directory, const CertificateList& additions) {
  std::vector<fs::path> copy_directories = {directory};
  Result<CertificateList> list = ScanDirectory(directory, copy_directories);
  if (!list) return std::unexpected(list.error());
  list->Merge(additions);
  for (const fs::path& copy_directory : copy_directories) {
    if (Status appended = AppendMissingEntries(copy_directory, *list); !appended) return appended;
  }
  return {};
}

}  // namespace walbd
