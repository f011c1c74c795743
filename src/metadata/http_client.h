#pragma once

#include <curl/curl.h>

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "io/uring_loop.h"

namespace walbd {

// Drives libcurl transfers from an event loop, and keeps their connections for reuse. It outlives
// its transfers.
class HttpClient {
 public:
  // `transfer_template` holds the options that every transfer starts with. The client owns it.
  static Result<std::unique_ptr<HttpClient>> Create(UringLoop& loop, CURL* transfer_template);
  HttpClient(UringLoop& loop, CURL* transfer_template);

  EventLoop& GetLoop() const { return loop_; }

 private:
  friend class HttpPost;

  static int OnSocketChanged(CURL* easy, curl_socket_t socket, int what, void* self, void* unused);
  static int OnTimeoutChanged(CURLM* multi, long timeout_ms, void* self);
  void OnSocketsReady();
  void RunTransfers(curl_socket_t socket, int events);

  EventLoop& loop_;
  // libcurl's sockets are in this epoll instance, which is readable when any of them is ready.
  FileDescriptor epoll_;
  std::unique_ptr<Watch> epoll_watch_;
  Timer timer_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> template_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
};

// One POST request. Destroying it aborts the transfer.
class HttpPost {
 public:
  // Without `timeout`, the response may stream forever.
  HttpPost(HttpClient& client, const std::string& url, std::string body,
           std::optional<Duration> timeout);
  HttpPost(const HttpPost&) = delete;
  HttpPost& operator=(const HttpPost&) = delete;
  ~HttpPost();

  // Resumes when more of the response has arrived, when the transfer ends, or after `timeout`.
  Task<> WaitForProgress(std::optional<Duration> timeout = std::nullopt) {
    return progress_.Wait(timeout);
  }
  // The response body so far. The caller may erase what it has consumed.
  std::string& GetResponse() { return response_; }
  bool IsFinished() const { return result_.has_value(); }
  // Once finished: kTimeout or kUnavailable unless a whole response arrived, with any status code.
  Status GetResult() const;
  // False if the server cannot have seen the request.
  bool WasRequestSent() const;

 private:
  friend class HttpClient;

  static size_t OnData(char* data, size_t size, size_t count, void* self);

  HttpClient& client_;
  const std::string body_;
  std::string response_;
  std::string error_text_;
  std::optional<CURLcode> result_;
  Condition progress_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_;
};

}  // namespace walbd
