#include "io/tls/session.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>
#include <utility>

#include "io/system_error.h"

namespace walbd::tls {
namespace {

// Bounds what a blocked connection keeps, and the time that one stream takes from an iteration.
constexpr size_t kMaxBatchRecordCount = 32;
// One more record is a key update.
constexpr size_t kScratchSize = (kMaxBatchRecordCount + 1) * kMaxRecordSize;
constexpr size_t kHandshakeHeaderSize = 4;
constexpr size_t kMaxHandshakeMessageSize = 129 * kKiB;  // Holds the largest NewSessionTicket.

// Holds ciphertext during one call of Send or Receive.
uint8_t* GetScratch() {
  thread_local const auto kScratch =
      std::make_unique_for_overwrite<std::array<uint8_t, kScratchSize>>();
  return kScratch->data();
}

size_t ReadBigEndian(ByteSpan bytes) {
  size_t value = 0;
  for (const uint8_t byte : bytes) value = value << 8 | byte;
  return value;
}

}  // namespace

Error DescribeAlert(int alert) {
  const char* text = SSL_alert_desc_string_long(alert);
  switch (alert) {
    case SSL_AD_BAD_CERTIFICATE:
    case SSL_AD_UNSUPPORTED_CERTIFICATE:
    case SSL_AD_CERTIFICATE_EXPIRED:
    case SSL_AD_CERTIFICATE_REVOKED:
    case SSL_AD_CERTIFICATE_UNKNOWN:
    case SSL_AD_CERTIFICATE_REQUIRED:
    case SSL_AD_ACCESS_DENIED:
    case SSL_AD_UNKNOWN_CA:
    case SSL_AD_DECRYPT_ERROR:
      return {ErrorCode::kPermissionDenied,
              fmt::format("the peer refused this side's certificate: {}", text)};
    default:
      return {ErrorCode::kUnavailable, fmt::format("the peer sent a TLS alert: {}", text)};
  }
}

std::optional<SavedClientSession> Session::SaveClient(std::unique_ptr<Session> session) {
  WALBD_CHECK(!session->options_.is_server);
  if (!session->unsent_records_.empty() || !session->partial_handshake_message_.empty() ||
      session->is_key_update_requested_ || session->has_received_close_notify_) {
    return std::nullopt;
  }
  return SavedClientSession{.send_secret = session->sender_.GetSecret(),
                            .receive_secret = session->receiver_.GetSecret(),
                            .sent_record_count = session->sender_.GetRecordCount(),
                            .received_record_count = session->receiver_.GetRecordCount(),
                            .partial_record = std::move(session->partial_record_)};
}

ssize_t Session::Send(const FileDescriptor& socket, std::span<const iovec> plaintext) {
  const bool is_new_batch = unsent_records_.empty();
  const ByteSpan records =
      is_new_batch ? SealBatch(plaintext) : ByteSpan(unsent_records_).subspan(unsent_offset_);
  const ssize_t result =
      ::send(socket.Get(), records.data(), records.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (result == std::ssize(records)) return static_cast<ssize_t>(RecordSentBytes(result));
  const int error_number = errno;
  const ssize_t sent_size = std::max<ssize_t>(result, 0);
  if (is_new_batch) {
    unsent_records_.assign(records.data() + sent_size, records.data() + records.size());
  } else {
    unsent_offset_ += sent_size;
  }
  errno = error_number;
  return std::min<ssize_t>(result, 0);
}

ByteSpan Session::Seal(std::span<const iovec> plaintext) {
  WALBD_CHECK(unsent_records_.empty());
  const ByteSpan records = SealBatch(plaintext);
  unsent_records_.assign(records.begin(), records.end());
  return unsent_records_;
}

size_t Session::RecordSentBytes(size_t sent_size) {
  unsent_offset_ += sent_size;
  if (unsent_offset_ < unsent_records_.size()) return 0;
  unsent_records_ = std::vector<uint8_t>();
  unsent_offset_ = 0;
  return std::exchange(batch_plaintext_size_, 0);
}

void Session::SendClosingAlert(const FileDescriptor& socket) {
  if (!closing_alert_ || !unsent_records_.empty()) return;
  const uint8_t level = *closing_alert_ == kCloseNotify ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  std::array<uint8_t, 2> alert = {level, *closing_alert_};
  std::array<uint8_t, sizeof(alert) + kRecordOverhead> record{};
  SealMessage(ContentType::kAlert, alert, record.data());
  ::send(socket.Get(), record.data(), record.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

uint8_t* Session::SealMessage(ContentType type, std::span<uint8_t> message, uint8_t* output) {
  const iovec vector{message.data(), message.size()};
  GatherReader reader({&vector, 1});
  return sender_.Seal(type, reader, message.size(), output);
}

ByteSpan Session::SealBatch(std::span<const iovec> plaintext) {
  uint8_t* const begin = GetScratch();
  uint8_t* end = begin;
  if (is_key_update_requested_ || sender_.GetRecordCount() >= options_.records_per_key) {
    std::array<uint8_t, 5> message = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
    end = SealMessage(ContentType::kHandshake, message, end);
    sender_.UpdateKey();
    is_key_update_requested_ = false;
  }
  const size_t max_content_size = options_.max_content_size;
  for (const iovec& vector : plaintext) batch_plaintext_size_ += vector.iov_len;
  batch_plaintext_size_ = std::min(batch_plaintext_size_, kMaxBatchRecordCount * max_content_size);
  GatherReader reader(plaintext);
  for (size_t offset = 0; offset == 0 || offset < batch_plaintext_size_;
       offset += max_content_size) {
    const size_t size = std::min(batch_plaintext_size_ - offset, max_content_size);
    end = sender_.Seal(ContentType::kApplicationData, reader, size, end);
  }
  return {begin, end};
}

Status Session::Receive(const FileDescriptor& socket, ReceiveBuffer& plaintext,
                        size_t required_size) {
  if (has_received_close_notify_) return MakePeerClosedError();
  // No more ciphertext is read than there is room for plaintext.
  const std::span<uint8_t> space = plaintext.PrepareSpace(required_size, kMaxRecordSize);
  uint8_t* const begin = GetScratch();
  uint8_t* const end = std::copy_n(partial_record_.data(), partial_record_.size(), begin);
  const ssize_t received_size =
      ::recv(socket.Get(), end, std::min(space.size(), kScratchSize) - partial_record_.size(),
             MSG_DONTWAIT);

  Status status;
  uint8_t* output = space.data();
  if (received_size > 0) {
    ByteSpan records(begin, end + received_size);
    status = OpenRecords(records, output);
    partial_record_ = std::vector(records.data(), records.data() + records.size());
  } else if (received_size == 0) {
    status = MakePeerClosedError();
  } else if (errno != EAGAIN && errno != EINTR) {
    status = MakeConnectionError(errno);
  }
  plaintext.Commit(output - space.data());
  return status;
}

Status Session::OpenRecords(ByteSpan& records, uint8_t*& output) {
  while (records.size() >= kRecordHeaderSize) {
    const size_t size = kRecordHeaderSize + ReadBigEndian(records.subspan(3, 2));
    if (records[0] != std::to_underlying(ContentType::kApplicationData)) {
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, "a record is not encrypted");
    }
    if (size < kRecordOverhead)
      return FailWithAlert(SSL_AD_BAD_RECORD_MAC, "a record is too small");
    if (size > kMaxRecordSize)
      return FailWithAlert(SSL_AD_RECORD_OVERFLOW, "a record is too large");
    if (records.size() < size) break;
    const std::optional<RecordCipher::Content> content =
        receiver_.Open(records.first(size), output);
    if (!content) return FailWithAlert(SSL_AD_BAD_RECORD_MAC, "a record is not authentic");
    records = records.subspan(size);
    if (content->type == ContentType::kAlert) return HandleAlert({output, content->size});
    if (content->type == ContentType::kHandshake) {
      if (Status handled = HandleHandshakeBytes({output, content->size}); !handled) return handled;
    } else if (content->type == ContentType::kApplicationData &&
               partial_handshake_message_.empty()) {
      output += content->size;
    } else {
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, "a record has an unexpected content type");
    }
  }
  return {};
}

Status Session::HandleHandshakeBytes(ByteSpan bytes) {
  if (bytes.empty()) return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, "a handshake record is empty");
  std::vector<uint8_t> buffer = std::exchange(partial_handshake_message_, {});
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
  ByteSpan unread(buffer);
  while (unread.size() >= kHandshakeHeaderSize) {
    const size_t size = kHandshakeHeaderSize + ReadBigEndian(unread.subspan(1, 3));
    if (size > kMaxHandshakeMessageSize)
      return FailWithAlert(SSL_AD_DECODE_ERROR, "a message is too large");
    if (unread.size() < size) break;
    // A KeyUpdate ends its record. Only a server sends tickets, and they are discarded.
    if (unread[0] == SSL3_MT_KEY_UPDATE && size == unread.size()) {
      return HandleKeyUpdate(unread.subspan(kHandshakeHeaderSize));
    }
    if (unread[0] != SSL3_MT_NEWSESSION_TICKET || options_.is_server) {
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE,
                           "an unexpected message follows the handshake");
    }
    unread = unread.subspan(size);
  }
  partial_handshake_message_.assign(unread.begin(), unread.end());
  return {};
}

Status Session::HandleKeyUpdate(ByteSpan body) {
  if (body.size() != 1) return FailWithAlert(SSL_AD_DECODE_ERROR, "a KeyUpdate is malformed");
  if (body[0] > SSL_KEY_UPDATE_REQUESTED) {
    return FailWithAlert(SSL_AD_ILLEGAL_PARAMETER, "a KeyUpdate has an invalid request_update");
  }
  receiver_.UpdateKey();
  is_key_update_requested_ |= body[0] == SSL_KEY_UPDATE_REQUESTED;
  return {};
}

std::unexpected<Error> Session::HandleAlert(ByteSpan alert) {
  if (alert.size() != 2) {
    return FailWithAlert(alert.empty() ? SSL_AD_UNEXPECTED_MESSAGE : SSL_AD_DECODE_ERROR,
                         "an alert is malformed");
  }
  has_received_close_notify_ = alert[1] == kCloseNotify;
  if (has_received_close_notify_ || alert[1] == SSL_AD_USER_CANCELLED) return MakePeerClosedError();
  closing_alert_.reset();
  return std::unexpected(DescribeAlert(alert[1]));
}

std::unexpected<Error> Session::FailWithAlert(uint8_t alert, std::string_view cause) {
  closing_alert_ = alert;
  return MakeError(ErrorCode::kUnavailable, "TLS failed: {}", cause);
}

}  // namespace walbd::tls
