#include "io/tls/session.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <utility>

#include "io/system_error.h"

namespace walbd::tls {
namespace {

constexpr size_t kMaxRecordPlaintextSize = 16 * kKiB;
constexpr size_t kMaxBatchPlaintextSize = 256 * kKiB;
constexpr size_t kMaxReceiveSize = 72 * kKiB;

// It is empty between calls.
std::vector<uint8_t>& GetOutput() {
  thread_local std::vector<uint8_t> output;
  return output;
}

int ReadInput(BIO* bio, char* data, size_t size, size_t* read_size) {
  auto& input = *static_cast<ByteSpan*>(BIO_get_data(bio));
  *read_size = std::min(size, input.size());
  std::copy_n(input.data(), *read_size, data);
  input = input.subspan(*read_size);
  BIO_set_retry_read(bio);
  return *read_size != 0 ? 1 : 0;
}

int WriteOutput(BIO* /*bio*/, const char* data, size_t size, size_t* written_size) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(data);
  GetOutput().insert(GetOutput().end(), bytes, bytes + size);
  *written_size = size;
  return 1;
}

const BIO_METHOD* GetMemoryMethod() {
  static BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "batch");
    BIO_meth_set_read_ex(method, ReadInput);
    BIO_meth_set_write_ex(method, WriteOutput);
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*value*/, void* /*data*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return kMethod;
}

}  // namespace

Session::Session(SslPointer connection) : connection_(std::move(connection)) {
  BIO* bio = BIO_new(GetMemoryMethod());
  BIO_set_data(bio, &input_);
  BIO_set_init(bio, 1);
  SSL_set_bio(connection_.get(), bio, bio);
}

ssize_t Session::Send(const FileDescriptor& socket, std::span<const iovec> plaintext) {
  std::vector<uint8_t>& output = GetOutput();
  output.assign(unsent_records_.begin(), unsent_records_.end());
  if (unsent_plaintext_size_ == 0) {
    std::array<uint8_t, kMaxRecordPlaintextSize> record;
    size_t record_size = 0;
    const auto write_record = [&] {
      SSL_write(connection_.get(), record.data(), static_cast<int>(record_size));
      unsent_plaintext_size_ += std::exchange(record_size, 0);
    };
    for (const iovec& vector : plaintext) {
      ByteSpan bytes(static_cast<const uint8_t*>(vector.iov_base), vector.iov_len);
      while (!bytes.empty() && unsent_plaintext_size_ < kMaxBatchPlaintextSize) {
        const size_t size = std::min(bytes.size(), record.size() - record_size);
        std::copy_n(bytes.data(), size, record.data() + record_size);
        bytes = bytes.subspan(size);
        record_size += size;
        if (record_size == record.size()) write_record();
      }
    }
    if (record_size != 0) write_record();
  }
  const ssize_t sent_size =
      ::send(socket.Get(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  const int error_number = errno;
  unsent_records_ = std::vector(output.begin() + std::max<ssize_t>(sent_size, 0), output.end());
  output.clear();
  errno = error_number;
  if (!unsent_records_.empty()) return std::min<ssize_t>(sent_size, 0);
  return static_cast<ssize_t>(std::exchange(unsent_plaintext_size_, 0));
}

Status Session::Receive(const FileDescriptor& socket, ReceiveBuffer& plaintext,
                        size_t required_size) {
  thread_local std::vector<uint8_t> records(kMaxReceiveSize);
  const ssize_t received_size = ::recv(socket.Get(), records.data(), records.size(), MSG_DONTWAIT);
  if (received_size == 0)
    return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  if (received_size < 0) {
    if (errno == EAGAIN || errno == EINTR) return {};
    return MakeError(ErrorCode::kUnavailable, "{}",
                     MakeSystemError(errno, "the connection failed").error().message);
  }
  input_ = ByteSpan(records).first(received_size);
  const std::span<uint8_t> space = plaintext.PrepareSpace(
      std::max(required_size, plaintext.GetSize() + input_.size() + kMaxRecordPlaintextSize));
  size_t size = 0;
  for (size_t read_size = 0;
       SSL_read_ex(connection_.get(), space.data() + size, space.size() - size, &read_size) == 1;) {
    size += read_size;
  }
  plaintext.Commit(size);
  unsent_records_.insert(unsent_records_.end(), GetOutput().begin(), GetOutput().end());
  GetOutput().clear();
  const int error = SSL_get_error(connection_.get(), 0);
  if (error == SSL_ERROR_WANT_READ) return {};
  if (error == SSL_ERROR_ZERO_RETURN) {
    return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  return MakeError(ErrorCode::kUnavailable, "TLS failed: {}", TakeOpenSslError());
}

}  // namespace walbd::tls
