#include "cli/volume/image_conversion.h"

#include <sys/socket.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/units.h"
#include "cli/volume/image_integrity.h"
#include "cli/volume/qemu_img.h"
#include "gateway/nbd/protocol.h"

namespace walbd {
namespace {

constexpr uint32_t kMaxWriteSize = 32 * kMiB;
// The client's flags, and NBD_OPT_EXPORT_NAME with an empty name.
constexpr size_t kClientHandshakeSize = sizeof(uint32_t) + nbd::kOptionHeaderSize;

std::unexpected<Error> MakeReferenceError(const std::string& path, std::string_view file_kind) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "'{}' refers to {}: if you trust the image to name any file on this host, pass "
                   "--follow-references",
                   path, file_kind);
}

// The server's side of an export that offers nothing but writes. Without "fixed newstyle", the
// client negotiates nothing.
class ConvertedImage final : public ImageSource {
 public:
  ConvertedImage(std::unique_ptr<QemuImg> converter, std::string path, uint64_t size_bytes)
      : converter_(std::move(converter)), path_(std::move(path)), size_bytes_(size_bytes) {
    Send(nbd::kGreetingMagic, nbd::kOptionMagic, nbd::kHandshakeNoZeroes, size_bytes,
         nbd::kExportHasFlags);
  }

  uint64_t GetSize() const override { return size_bytes_; }

  Result<ImageExtent> ReadNext() override {
    if (!std::exchange(has_read_handshake_, true)) {
      const Result<Buffer> handshake = Receive(kClientHandshakeSize);
      if (!handshake) return std::unexpected(handshake.error());
    }
    const Result<Buffer> header = Receive(nbd::kRequestHeaderSize);
    if (!header) return std::unexpected(header.error());
    nbd::FieldReader reader(header->span());
    const auto magic = reader.Read<uint32_t>();
    reader.Read<uint16_t>();  // The flags.
    const auto command = reader.Read<nbd::Command>();
    const auto cookie = reader.Read<uint64_t>();
    const auto offset = reader.Read<uint64_t>();
    const auto size = reader.Read<uint32_t>();
    if (command == nbd::Command::kDisconnect) {
      if (Status exited = WaitForSuccess(); !exited) return std::unexpected(exited.error());
      return ImageExtent{.offset = size_bytes_};
    }
    if (magic != nbd::kRequestMagic || command != nbd::Command::kWrite || size == 0 ||
        size > kMaxWriteSize || offset > size_bytes_ || size > size_bytes_ - offset) {
      return MakeError(ErrorCode::kIo, "qemu-img sent the NBD command {} for {} bytes at offset {}",
                       std::to_underlying(command), size, offset);
    }
    Result<Buffer> data = Receive(size);
    if (!data) return std::unexpected(data.error());
    Send(nbd::kSimpleReplyMagic, nbd::ReplyError::kNone, cookie);
    return ImageExtent{offset, std::move(*data)};
  }

 private:
  // If it fails, so does the next Receive.
  void Send(const auto&... fields) {
    std::vector<uint8_t> bytes(nbd::GetFieldsSize(fields...));
    uint8_t* output = bytes.data();
    ((output = nbd::WriteField(output, fields)), ...);
    if (send(converter_->GetSocket().Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) < 0) {
      shutdown(converter_->GetSocket().Get(), SHUT_WR);
    }
  }

  Result<Buffer> Receive(size_t size) {
    Buffer data = Buffer::Allocate(size);
    const Result<size_t> read_size = ReadFully(converter_->GetSocket(), "qemu-img", data.span());
    if (!read_size) return std::unexpected(read_size.error());
    if (*read_size == size) return data;
    if (Status exited = WaitForSuccess(); !exited) return std::unexpected(exited.error());
    return MakeError(ErrorCode::kIo, "qemu-img exited before the end of '{}'", path_);
  }

  Status WaitForSuccess() { return converter_->WaitForSuccess("convert", path_); }

  std::unique_ptr<QemuImg> converter_;
  std::string path_;
  uint64_t size_bytes_;
  bool has_read_handshake_ = false;
};

// It reads only the image's header and footer.
Status CheckFormat(const ImageReader& file, const ConversionOptions& options) {
  const std::string& path = file.GetPath();
  const std::optional<ImageFormat> format = DetectImageFormat(file.GetEnds());
  if (!format || format->qemu_driver != options.qemu_driver) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is a {} file, but --format is {}", path,
                     format ? format->name : "raw or unknown", options.qemu_driver);
  }
  if (IsDifferencingVhd(file.GetEnds())) {
    return MakeError(ErrorCode::kUnsupported,
                     "'{}' is a differencing VHD, whose parent qemu-img ignores: merge them first",
                     path);
  }
  if (IsTruncatedVhdOrVdi(file.GetEnds())) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is truncated", path);
  }
  const std::optional<std::string_view> file_kind = FindExternalFileKind(file.GetEnds());
  if (file_kind && !options.follows_references) return MakeReferenceError(path, *file_kind);
  return {};
}

// `qemu-img info` does not open a backing file.
Result<uint64_t> ReadVirtualSize(const std::string& path, const ConversionOptions& options) {
  const auto process = QemuImg::Start(
      {"info", "--output=json", "--image-opts", FormatImageOptions(path, options.qemu_driver)});
  if (!process) return std::unexpected(process.error());
  std::string output;
  if (Status exited = (*process)->WaitForSuccess("info", path, &output); !exited) {
    return std::unexpected(exited.error());
  }
  const auto description = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  const auto size = description.find("virtual-size");
  if (size == description.end() || !size->is_number_unsigned() || *size == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "`qemu-img info` reports no size for '{}'", path);
  }
  if (description.contains("backing-filename") && !options.follows_references) {
    return MakeReferenceError(path, "a backing file");
  }
  return size->get<uint64_t>();
}

}  // namespace

Result<std::unique_ptr<ImageSource>> ConvertImage(const ImageReader& file,
                                                  const ConversionOptions& options) {
  if (Status valid = CheckFormat(file, options); !valid) return std::unexpected(valid.error());
  // qemu-img takes an absolute path for neither an option nor a protocol.
  const std::string path = file.GetPath() == kStandardStreamPath
                               ? "/dev/stdin"
                               : std::filesystem::absolute(file.GetPath());
  const Result<uint64_t> size_bytes = ReadVirtualSize(path, options);
  if (!size_bytes) return std::unexpected(size_bytes.error());
  if (Status intact = CheckImageIntegrity(path, options.qemu_driver); !intact) {
    return std::unexpected(intact.error());
  }
  Result<std::unique_ptr<QemuImg>> converter = QemuImg::Start(
      {"convert", "-q", "-n", "--target-is-zero", "--image-opts", "--target-image-opts",
       FormatImageOptions(path, options.qemu_driver), "driver=nbd,server.type=fd,server.str=1"});
  if (!converter) return std::unexpected(converter.error());
  return std::make_unique<ConvertedImage>(std::move(*converter), path, *size_bytes);
}

}  // namespace walbd
