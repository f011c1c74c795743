#pragma once

// A gRPC client on nghttp2, for calls with one request message.

#include <absl/container/flat_hash_map.h>
#include <nghttp2/nghttp2.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "io/event_loop.h"

namespace walbd {

class GrpcCall;

// One HTTP/2 connection, which all its calls share. It outlives them.
class GrpcConnection final : private StreamHandler {
 public:
  using Metadata = std::vector<std::pair<std::string, std::string>>;

  // Every call carries `metadata`.
  GrpcConnection(EventLoop& loop, std::unique_ptr<Stream> stream, std::string authority,
                 Metadata metadata);
  GrpcConnection(const GrpcConnection&) = delete;
  GrpcConnection& operator=(const GrpcConnection&) = delete;
  ~GrpcConnection() override;

  // False once the connection has failed or the server has begun to close it.
  bool IsUsable() const;
  // Resumes when the server has answered the connection preface.
  Task<Status> WaitUntilReady(Duration timeout);

 private:
  friend class GrpcCall;

  static int OnHeader(nghttp2_session* session, const nghttp2_frame* frame, const uint8_t* name,
                      size_t name_size, const uint8_t* value, size_t value_size, uint8_t flags,
                      void* self);
  static int OnData(nghttp2_session* session, uint8_t flags, int32_t stream_id, const uint8_t* data,
                    size_t size, void* self);
  static int OnStreamClosed(nghttp2_session* session, int32_t stream_id, uint32_t error_code,
                            void* self);
  static ssize_t ReadRequest(nghttp2_session* session, int32_t stream_id, uint8_t* data,
                             size_t capacity, uint32_t* flags, nghttp2_data_source* source,
                             void* self);
  static GrpcCall* FindCall(void* self, int32_t stream_id);

  Consumption OnReceive(const Buffer& data) override;
  void OnClosed(const Error& error) override;
  void SendFrames();

  EventLoop& loop_;
  std::unique_ptr<Stream> stream_;  // Null after a failure.
  const std::string authority_;
  const Metadata metadata_;
  nghttp2_session* session_ = nullptr;
  absl::flat_hash_map<int32_t, GrpcCall*> calls_;  // The unfinished ones, by stream id.
  bool is_ready_ = false;
  std::optional<Error> error_;
  Condition state_changed_;
  Timer send_timer_;
};

// Destroying a call cancels it.
class GrpcCall {
 public:
  // `method` is "/PACKAGE.SERVICE/METHOD".
  GrpcCall(GrpcConnection& connection, const std::string& method, std::string_view request);
  GrpcCall(const GrpcCall&) = delete;
  GrpcCall& operator=(const GrpcCall&) = delete;
  ~GrpcCall();

  // Resumes when more of the response has arrived, when the call ends, or after `timeout`.
  Task<> WaitForProgress(Duration timeout) { return progress_.Wait(timeout); }
  // Removes the next response message, if all of it has arrived.
  std::optional<std::string> TakeMessage();
  // Set when the call has ended.
  const std::optional<Status>& GetStatus() const { return status_; }
  // True if it has ended without reaching the server's application, as after a GOAWAY frame.
  bool IsRefused() const { return is_refused_; }

 private:
  friend class GrpcConnection;

  void Finish(Status status);
  Status GetTrailerStatus(uint32_t http2_error_code) const;

  GrpcConnection& connection_;
  int32_t stream_id_ = -1;
  std::string request_;
  size_t request_offset_ = 0;
  std::string response_;
  size_t response_offset_ = 0;
  std::optional<int> grpc_code_;
  std::string grpc_message_;
  std::optional<Status> status_;
  bool is_refused_ = false;
  Condition progress_;
};

}  // namespace walbd
