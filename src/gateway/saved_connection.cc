#include "gateway/saved_connection.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/codec.h"
#include "io/system_error.h"

namespace walbd {
namespace {

// Ordered like ListDescriptorVectors.
using DescriptorNumbers = std::vector<std::vector<int32_t>>;

auto ListDescriptorVectors(auto& saved) {
  std::vector<decltype(&saved.workers.front().descriptors)> vectors;
  vectors.reserve(saved.connections.size() + saved.workers.size());
  for (auto& connection : saved.connections) vectors.push_back(&connection.descriptors);
  for (auto& worker : saved.workers) vectors.push_back(&worker.descriptors);
  return vectors;
}

// One call of `transfer`, which is pread or pwrite, moves at most 2 GiB.
bool TransferWholeFile(auto transfer, const FileDescriptor& file, std::span<uint8_t> bytes) {
  for (size_t offset = 0; offset < bytes.size();) {
    const ssize_t size =
        transfer(file.Get(), &bytes[offset], bytes.size() - offset, static_cast<off_t>(offset));
    if (size <= 0) return false;
    offset += size;
  }
  return true;
}

}  // namespace

Result<FileDescriptor> WriteSavedGateway(const SavedGateway& saved) {
  DescriptorNumbers numbers;
  for (const auto* descriptors : ListDescriptorVectors(saved)) {
    numbers.emplace_back();
    for (const FileDescriptor& descriptor : *descriptors) {
      ::fcntl(descriptor.Get(), F_SETFD, 0);
      numbers.back().push_back(descriptor.Get());
    }
  }
  std::vector<uint8_t> bytes = Encode(saved, numbers);
  FileDescriptor file(::memfd_create("walbd-connections", 0));
  if (!file.IsValid() || !TransferWholeFile(::pwrite, file, bytes)) {
    return MakeSystemError(errno, "cannot save the client connections");
  }
  return file;
}

Result<SavedGateway> ReadSavedGateway(const FileDescriptor& file) {
  struct stat status{};
  const bool has_size = ::fstat(file.Get(), &status) == 0;
  std::vector<uint8_t> bytes(status.st_size);
  if (!has_size || !TransferWholeFile(::pread, file, bytes)) {
    return MakeSystemError(errno, "cannot read the saved client connections");
  }
  SavedGateway saved;
  DescriptorNumbers numbers;
  const bool is_decoded = Decode(bytes, saved, numbers);
  const auto vectors = ListDescriptorVectors(saved);
  if (!is_decoded || vectors.size() != numbers.size()) {
    return MakeError(ErrorCode::kCorruption, "the saved client connections are malformed");
  }
  for (size_t index = 0; index < vectors.size(); ++index) {
    for (const int32_t number : numbers[index]) {
      if (::fcntl(number, F_SETFD, FD_CLOEXEC) != 0) {
        return MakeSystemError(errno, fmt::format("cannot use saved file descriptor {}", number));
      }
      vectors[index]->emplace_back(number);
    }
  }
  return saved;
}

}  // namespace walbd
