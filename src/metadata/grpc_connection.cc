#include "metadata/grpc_connection.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace walbd {
namespace {

// A message starts with a compression flag and its size, big-endian.
constexpr size_t kMessageHeaderSize = 5;
constexpr size_t kMaxResponseSize = 256 * kMiB;
constexpr int32_t kWindowSize = 16 * kMiB;

ErrorCode ConvertGrpcCode(int code) {
  constexpr int kInvalidArgument = 3;
  constexpr int kNotFound = 5;
  constexpr int kPermissionDenied = 7;
  switch (code) {
    case kInvalidArgument:
      return ErrorCode::kInvalidArgument;
    case kNotFound:
      return ErrorCode::kNotFound;
    case kPermissionDenied:
      return ErrorCode::kPermissionDenied;
    default:
      return ErrorCode::kUnavailable;
  }
}

std::string_view AsText(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

}  // namespace

GrpcConnection::GrpcConnection(EventLoop& loop, std::unique_ptr<Stream> stream,
                               std::string authority, Metadata metadata)
    : loop_(loop),
      stream_(std::move(stream)),
      authority_(std::move(authority)),
      metadata_(std::move(metadata)),
      state_changed_(loop),
      send_timer_(loop, [this] { SendFrames(); }) {
  nghttp2_session_callbacks* callbacks = nullptr;
  WALBD_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, OnHeader);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, OnData);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, OnStreamClosed);
  WALBD_CHECK(nghttp2_session_client_new(&session_, callbacks, this) == 0);
  nghttp2_session_callbacks_del(callbacks);

  const std::array<nghttp2_settings_entry, 2> settings = {
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowSize}}};
  WALBD_CHECK(nghttp2_submit_settings(session_, 0, settings.data(), settings.size()) == 0);
  WALBD_CHECK(nghttp2_session_set_local_window_size(session_, 0, 0, kWindowSize) == 0);
  stream_->SetHandler(this);
  send_timer_.Defer();
}

GrpcConnection::~GrpcConnection() { nghttp2_session_del(session_); }

bool GrpcConnection::IsUsable() const {
  return !error_ && nghttp2_session_check_request_allowed(session_) != 0;
}

Task<Status> GrpcConnection::WaitUntilReady(Duration timeout) {
  if (!is_ready_ && !error_) co_await state_changed_.Wait(timeout);
  if (error_) co_return std::unexpected(*error_);
  if (is_ready_) co_return Status();
  co_return MakeError(ErrorCode::kTimeout, "no connection within {} ms", timeout / 1ms);
}

GrpcCall* GrpcConnection::FindCall(void* self, int32_t stream_id) {
  const auto& calls = static_cast<GrpcConnection*>(self)->calls_;
  const auto call = calls.find(stream_id);
  return call == calls.end() ? nullptr : call->second;
}

int GrpcConnection::OnHeader(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                             const uint8_t* name, size_t name_size, const uint8_t* value,
                             size_t value_size, uint8_t /*flags*/, void* self) {
  GrpcCall* call = FindCall(self, frame->hd.stream_id);
  if (call == nullptr) return 0;
  const std::string text(AsText(value, value_size));
  if (AsText(name, name_size) == "grpc-message") call->grpc_message_ = text;
  if (int code = 0; AsText(name, name_size) == "grpc-status" && absl::SimpleAtoi(text, &code)) {
    call->grpc_code_ = code;
  }
  return 0;
}

int GrpcConnection::OnData(nghttp2_session* /*session*/, uint8_t /*flags*/, int32_t stream_id,
                           const uint8_t* data, size_t size, void* self) {
  GrpcCall* call = FindCall(self, stream_id);
  if (call == nullptr) return 0;
  if (call->response_.size() > kMaxResponseSize) return NGHTTP2_ERR_CALLBACK_FAILURE;
  call->response_.append(AsText(data, size));
  call->progress_.NotifyAll();
  return 0;
}

int GrpcConnection::OnStreamClosed(nghttp2_session* /*session*/, int32_t stream_id,
                                   uint32_t error_code, void* self) {
  if (GrpcCall* call = FindCall(self, stream_id)) {
    call->is_refused_ = error_code == NGHTTP2_REFUSED_STREAM;
    call->Finish(call->GetTrailerStatus(error_code));
  }
  return 0;
}

ssize_t GrpcConnection::ReadRequest(nghttp2_session* /*session*/, int32_t stream_id, uint8_t* data,
                                    size_t capacity, uint32_t* flags,
                                    nghttp2_data_source* /*source*/, void* self) {
  GrpcCall* call = FindCall(self, stream_id);
  if (call == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
  const size_t size =
      call->request_.copy(reinterpret_cast<char*>(data), capacity, call->request_offset_);
  call->request_offset_ += size;
  if (call->request_offset_ == call->request_.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<ssize_t>(size);
}

StreamHandler::Consumption GrpcConnection::OnReceive(const Buffer& data) {
  if (!std::exchange(is_ready_, true)) state_changed_.NotifyAll();
  send_timer_.Defer();
  const ssize_t result = nghttp2_session_mem_recv(session_, data.data(), data.size());
  const size_t consumed_size = data.size();
  if (result < 0) {
    OnClosed({ErrorCode::kUnavailable,
              fmt::format("HTTP/2 failed: {}", nghttp2_strerror(static_cast<int>(result)))});
  }
  return {consumed_size, 0};
}

void GrpcConnection::OnClosed(const Error& error) {
  error_ = error;
  stream_.reset();
  state_changed_.NotifyAll();
  while (!calls_.empty()) calls_.begin()->second->Finish(std::unexpected(*error_));
}

void GrpcConnection::SendFrames() {
  if (error_) return;
  const uint8_t* bytes = nullptr;
  ssize_t size = 0;
  while ((size = nghttp2_session_mem_send(session_, &bytes)) > 0) {
    std::copy_n(bytes, size, stream_->AllocateSendBytes(size));
  }
  if (size < 0 || nghttp2_session_want_read(session_) == 0) {
    OnClosed({ErrorCode::kUnavailable, "the HTTP/2 session has ended"});
  }
}

GrpcCall::GrpcCall(GrpcConnection& connection, const std::string& method, std::string_view request)
    : connection_(connection), request_(kMessageHeaderSize, '\0'), progress_(connection.loop_) {
  const uint32_t size = htonl(request.size());
  std::memcpy(&request_[1], &size, sizeof(size));
  request_.append(request);

  GrpcConnection::Metadata fields = {{":method", "POST"},
                                     {":scheme", "https"},
                                     {":path", method},
                                     {":authority", connection.authority_},
                                     {"content-type", "application/grpc"},
                                     {"te", "trailers"}};
  fields.insert(fields.end(), connection.metadata_.begin(), connection.metadata_.end());
  std::vector<nghttp2_nv> headers;
  for (auto& [name, value] : fields) {
    headers.push_back({reinterpret_cast<uint8_t*>(name.data()),
                       reinterpret_cast<uint8_t*>(value.data()), name.size(), value.size(), 0});
  }
  const nghttp2_data_provider body{.read_callback = GrpcConnection::ReadRequest};
  if (connection.IsUsable()) {
    stream_id_ = nghttp2_submit_request(connection.session_, nullptr, headers.data(),
                                        headers.size(), &body, nullptr);
  }
  if (stream_id_ < 0) {
    is_refused_ = true;
    Finish(MakeError(ErrorCode::kUnavailable, "the connection accepts no more requests"));
    return;
  }
  connection.calls_.emplace(stream_id_, this);
  connection.send_timer_.Defer();
}

GrpcCall::~GrpcCall() {
  if (connection_.calls_.erase(stream_id_) == 0) return;
  nghttp2_submit_rst_stream(connection_.session_, 0, stream_id_, NGHTTP2_CANCEL);
  connection_.send_timer_.Defer();
}

std::optional<std::string> GrpcCall::TakeMessage() {
  const std::string_view unread = std::string_view(response_).substr(response_offset_);
  uint32_t size = 0;
  if (unread.size() >= kMessageHeaderSize) std::memcpy(&size, &unread[1], sizeof(size));
  const size_t framed_size = kMessageHeaderSize + ntohl(size);
  if (unread.size() < framed_size) {
    response_.erase(0, std::exchange(response_offset_, 0));
    return std::nullopt;
  }
  response_offset_ += framed_size;
  return std::string(unread.substr(kMessageHeaderSize, ntohl(size)));
}

void GrpcCall::Finish(Status status) {
  connection_.calls_.erase(stream_id_);
  status_ = std::move(status);
  progress_.NotifyAll();
}

Status GrpcCall::GetTrailerStatus(uint32_t http2_error_code) const {
  if (grpc_code_ == 0) return {};
  if (grpc_code_) return std::unexpected(Error{ConvertGrpcCode(*grpc_code_), grpc_message_});
  return MakeError(ErrorCode::kUnavailable, "the call ended without a gRPC status ({})",
                   nghttp2_http2_strerror(http2_error_code));
}

}  // namespace walbd
